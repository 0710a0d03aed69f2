package io.driftwood.client;

import static io.driftwood.client.Stage.FIRST_BLANK;
import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** X1: how a commit gets the references of its new objects, and what it sends. */
class BlanksTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref a = stage.lend(scope, id(1, 1));

    /** Points a at a new object of shard 2. */
    private CompletableFuture<Ref> link(int bytes) {
        return scope.async().transactOnce(tx -> {
            Ref made = tx.create(Place.onShard(2), Draft.of().bytes(new byte[bytes]));
            tx.setRef(a, 0, made);
            return completedFuture(made);
        });
    }

    private void answer(int shard, Writer outcome) {
        Sent write = stage.one(MessageType.WRITE);
        assertEquals(shard, write.group());
        stage.reply(write, outcome);
    }

    @Test
    void editsAscendByTargetAndPutsByBlankWithNoNamesLeft() {
        Ref b = stage.lend(scope, id(1, 2));
        var unused = scope.async().transactOnce(tx -> {
            Ref far = tx.declare(Place.onShard(2));
            Ref near = tx.create(Draft.of().refs(far));
            tx.define(far, Draft.of().refs(near));
            tx.setLong(b, 0, 2);
            tx.setRef(a, 0, far);
            tx.setLong(b, 0, 1);
            return completedFuture(true);
        });
        int granted = stage.grantBlanks();
        long near = id(1, FIRST_BLANK);
        long far = id(2, FIRST_BLANK + granted / 2);
        Writer expected = new Writer();
        CommitWriter.commit(expected, false);
        CommitWriter.setRef(expected, a.id(), 0, far);
        CommitWriter.setLong(expected, b.id(), 0, 2);
        CommitWriter.setLong(expected, b.id(), 0, 1);
        CommitWriter.beginPuts(expected);
        CommitWriter.put(expected, near).i64(ObjectLayout.header(0, 1, 0, 0)).i64(far);
        CommitWriter.put(expected, far).i64(ObjectLayout.header(0, 1, 0, 0)).i64(near);
        assertArrayEquals(
                expected.toArray(), stage.one(MessageType.WRITE).requests().get(0));
    }

    @Test
    void anObjectThatHasComeBackToItsShardIsSortedByWhereItIsNow() {
        Ref b = stage.lend(scope, id(1, 2));
        var unused = scope.async().transactOnce(tx -> {
            tx.setLong(a, 0, 1);
            tx.setLong(b, 0, 2);
            return completedFuture(true);
        });
        answer(1, outcome(Outcome.MOVED, a.id(), id(1, 3)));
        Writer expected = new Writer();
        CommitWriter.commit(expected, false);
        CommitWriter.setLong(expected, b.id(), 0, 2);
        CommitWriter.setLong(expected, id(1, 3), 0, 1);
        assertArrayEquals(
                expected.toArray(), stage.one(MessageType.WRITE).requests().get(0));
    }

    /** Grows shard 2's pool to a target of 32, and leaves it empty, with a refill of 64 on its way. */
    private Sent emptyAPoolThatHasGrown() {
        links(20);
        links(stage.grantBlanks() - 20);
        return writeTo(2);
    }

    private Sent writeTo(int shard) {
        return stage.take(MessageType.WRITE).stream()
                .filter(write -> write.group() == shard)
                .findAny()
                .orElseThrow();
    }

    private long commitsSent() {
        return stage.take(MessageType.WRITE).stream()
                .flatMap(write -> write.requests().stream())
                .filter(request -> !Stage.isLease(request))
                .count();
    }

    private List<CompletableFuture<Ref>> links(int count) {
        return IntStream.range(0, count).mapToObj(i -> link(8)).toList();
    }

    @Test
    void commitsThatFindABusyPoolEmptyShareItsRefills() {
        Sent refill = emptyAPoolThatHasGrown();
        links(72);
        Sent another = stage.one(MessageType.WRITE);
        assertEquals(1, another.requests().size());
        stage.reply(refill, stage.grant(refill.requests().get(0)));
        assertEquals(64, commitsSent());
        stage.reply(another, stage.grant(another.requests().get(0)));
        assertEquals(8, commitsSent());
    }

    @Test
    void aNewPoolThatIsBusyAtOnceSendsFewLeases() {
        for (int turn = 0; turn < 10; turn++) {
            links(100);
            stage.turn();
        }
        List<Sent> writes = stage.take(MessageType.WRITE);
        int leases = writes.stream().mapToInt(write -> write.requests().size()).sum();
        assertTrue(leases < 30, () -> leases + " leases");
    }

    @Test
    void commitsGoOnWaitingForASlowRefill() {
        emptyAPoolThatHasGrown();
        links(3);
        stage.take(MessageType.WRITE);
        long sent = stage.heap.requestsSent();
        stage.pass(800);
        assertEquals(sent, stage.heap.requestsSent());
    }

    /** Their own leases would queue behind it, by the thousand, and look like an overload. */
    @Test
    void theyDoSoForNearlyAllOfTheirTime() {
        emptyAPoolThatHasGrown();
        links(3);
        stage.take(MessageType.WRITE);
        long sent = stage.heap.requestsSent();
        stage.pass(4200);
        assertEquals(sent, stage.heap.requestsSent());
    }

    @Test
    void andWhileTheShardIsSilentForLongerThanARefillMayWait() {
        emptyAPoolThatHasGrown();
        stage.down.add(2);
        stage.pass(500);
        links(200);
        stage.pass(3000);
        long sent = stage.heap.requestsSent();
        stage.down.clear();
        stage.pass(200);
        long leases = stage.heap.requestsSent() - sent;
        assertTrue(leases > 0 && leases < 10, () -> leases + " leases");
    }

    @Test
    void aPoolInSteadyUseOutlastsAStallOfItsShard() {
        linkSteadily();
        stage.down.add(2);
        for (int i = 0; i < 60; i++, stage.pass(20)) {
            var linked = link(8);
            answerAllThatAreUp();
            assertTrue(linked.isDone(), "after " + 20 * i + " ms");
        }
    }

    @Test
    void amongManyShardsSoDoesABusyOne() {
        stage.openShards(40);
        for (int shard = 1; shard <= 40; shard++) {
            Place place = Place.onShard(shard);
            var unused = scope.async().transactOnce(tx -> completedFuture(tx.create(place, Draft.of())));
            answerAllThatAreUp();
        }
        for (int i = 0; i < 210; i++, stage.pass(20)) {
            if (i == 150) stage.down.add(2);
            var linked = links(8);
            answerAllThatAreUp();
            assertTrue(linked.stream().allMatch(CompletableFuture::isDone), "after " + 20 * i + " ms");
        }
    }

    /** As when it is also the home, and the transactions are waiting for their reads. */
    @Test
    void aPoolThatIsIdleWhileItsShardIsSilentKeepsItsBlanks() {
        Ref unanswered = stage.lend(scope, id(2, 1));
        linkSteadily();
        stage.down.add(2);
        var unused = scope.async().getLong(unanswered, 0);
        stage.pass(2000);
        stage.take(MessageType.WRITE);
        links(40);
        assertEquals(40, commitsSent());
    }

    /** As when a planner moves on to other shards. */
    @Test
    void aPoolThatIsNowLittleUsedKeepsFewBlanksAndStillHoldsThem() {
        for (int i = 0; i < 100; i++, stage.pass(20)) {
            links(20);
            answerAllThatAreUp();
        }
        linkSteadily();
        linkSteadily();
        Reader update = stage.take(MessageType.ROOT_UPDATE).stream()
                .filter(each -> each.group() == 2)
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .in();
        update.skip(2 * Long.BYTES + 1);
        List<Long> held = LongStream.of(update.longs()).boxed().toList();
        var next = link(8);
        answerAllThatAreUp();
        assertTrue(held.contains(result(next).id()));
        // The scope holds the 2,300 objects that have been made.
        assertTrue(held.size() < 2300 + 400, () -> held.size() + " are held");
    }

    /** Fifty times a second. */
    private void linkSteadily() {
        for (int i = 0; i < 150; i++, stage.pass(20)) {
            var unused = link(8);
            answerAllThatAreUp();
        }
    }

    private void answerAllThatAreUp() {
        for (var writes = stage.take(MessageType.WRITE); !writes.isEmpty(); writes = stage.take(MessageType.WRITE)) {
            for (Sent write : writes) {
                if (stage.down.contains(write.node())) continue;
                var outcomes = write.requests().stream().map(each -> Stage.isLease(each) ? stage.grant(each) : ok());
                stage.reply(write, outcomes.toArray(Writer[]::new));
            }
        }
    }

    @Test
    void commitsThatARefillDoesNotServeSendLeasesOfTheirOwn() {
        Sent refill = emptyAPoolThatHasGrown();
        links(3);
        stage.none(MessageType.WRITE);
        stage.reply(refill, ok());
        assertEquals(3, stage.grantBlanks());
        assertEquals(3, stage.one(MessageType.WRITE).requests().size());
    }

    @Test
    void aCommitThatWaitsForARefillIsRefusedByItsDeadline() {
        emptyAPoolThatHasGrown();
        var waiting = link(8);
        stage.pass(5020);
        failure(RefusedException.class, waiting);
    }

    @Test
    void aCommitThatWaitsForARefillEndsWithItsClient() {
        emptyAPoolThatHasGrown();
        var waiting = link(8);
        stage.none(MessageType.WRITE);
        var unused = stage.heap.closeAsync();
        stage.turn();
        assertFalse(failure(ClosedException.class, waiting).mayHaveTakenEffect());
    }

    @Test
    void theBlankOfACommitThatLostInOneWriteIsUsedAgain() {
        var lost = link(8);
        stage.grantBlanks();
        answer(1, outcome(Outcome.CONFLICT));
        failure(ConflictException.class, lost);
        var won = link(8);
        answer(1, ok());
        assertEquals(id(2, FIRST_BLANK), result(won).id());
    }

    @Test
    void aBlankThatAFirstRoundHasFilledIsNeverUsedAgain() {
        var lost = link(1000);
        stage.grantBlanks();
        answer(2, ok());
        answer(1, outcome(Outcome.CONFLICT));
        failure(ConflictException.class, lost);
        var won = link(1000);
        answer(2, ok());
        answer(1, ok());
        assertEquals(id(2, FIRST_BLANK + 1), result(won).id());
    }

    @Test
    void aSlightlyLargerCellSparesAWaitButAMuchLargerOneIsNotWasted() {
        var unused = link(100);
        stage.grantBlanks();
        answer(1, ok());
        unused = link(90);
        assertTrue(stage.take(MessageType.WRITE).stream().anyMatch(write -> write.group() == 1));
        unused = link(8);
        assertTrue(stage.one(MessageType.WRITE).requests().stream().allMatch(Stage::isLease));
    }

    @Test
    void aCommitWhoseBlanksNeverComeIsRefusedAndNeverSent() {
        var late = link(8);
        Sent lease = stage.one(MessageType.WRITE);
        stage.pass(6000);
        assertFalse(failure(RefusedException.class, late).mayHaveTakenEffect());
        stage.take(MessageType.WRITE);
        stage.reply(lease, lease.requests().stream().map(stage::grant).toArray(Writer[]::new));
        stage.none(MessageType.WRITE);
    }

    @Test
    void itWaitsHalfOfItsTimeForAFullShard() {
        var waiting = link(8);
        int ms = 0;
        for (; !waiting.isDone(); ms++, stage.pass(1)) {
            for (Sent write : stage.take(MessageType.WRITE)) {
                List<byte[]> leases = write.requests();
                stage.reply(
                        write,
                        leases.stream().map(lease -> outcome(Outcome.HEAP_FULL)).toArray(Writer[]::new));
            }
        }
        failure(HeapFullException.class, waiting);
        assertTrue(ms >= 2500 && ms < 2700, "it waited " + ms + " ms");
    }
}

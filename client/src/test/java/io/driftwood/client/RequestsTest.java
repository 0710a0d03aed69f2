package io.driftwood.client;

import static io.driftwood.client.Stage.absent;
import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.found;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** R5 to R7, and how calls follow objects. */
class RequestsTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final AsyncScope async = scope.async();
    private final Ref a = stage.lend(scope, id(1, 1));
    private final Ref b = stage.lend(scope, id(2, 1));

    @Test
    void theCallsOfATurnShareOneReadAndOneWrite() {
        var reads = List.of(async.getLong(a, 0), async.getLong(a, 1));
        var writes = List.of(async.getAndAdd(a, 0, 1), async.swapLong(a, 1, 2));
        stage.reply(stage.one(MessageType.READ), outcome(Outcome.OK, 10), outcome(Outcome.OK, 11));
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.OK, 12), outcome(Outcome.CONFLICT));
        assertEquals(List.of(10L, 11L), reads.stream().map(Stage::result).toList());
        assertEquals(12, result(writes.get(0)));
        failure(ConflictException.class, writes.get(1));
    }

    @Test
    void aWriteFollowsTheLeaderUnchangedAndCompletesOnce() {
        stage.down.add(1);
        var add = async.getAndAdd(a, 0, 1);
        Sent first = stage.one(MessageType.WRITE);
        stage.pass(200);
        stage.leaders[1] = 3;
        stage.pass(40);
        Sent again = stage.one(MessageType.WRITE);
        assertEquals(3, again.node());
        assertArrayEquals(first.body(), again.body());
        stage.reply(again, outcome(Outcome.OK, 5));
        stage.reply(first, outcome(Outcome.OK, 5));
        assertEquals(5, result(add));
    }

    /** The leader answers pings, and drops writes: at first all of them, and then all but the first of each run. */
    @Test
    void aWriteDoesNotPayForTheTriesThatTheOneBeforeItNeeded() {
        List<CompletableFuture<Long>> adds = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            adds.add(async.getAndAdd(a, 0, 1));
            stage.turn();
        }
        stage.pass(2000);
        List<Sent> run = stage.take(MessageType.WRITE);
        for (int i = 0; i < adds.size(); i++) {
            assertFalse(run.isEmpty(), "write " + i + " has been sent again");
            stage.reply(run.get(0), outcome(Outcome.OK, i));
            assertEquals(i, result(adds.get(i)));
            stage.pass(120);
            run = stage.take(MessageType.WRITE);
        }
    }

    @Test
    void theWaitForTheLoopCountsTowardsTheDeadline() {
        stage.down.add(1);
        var read = async.getLong(a, 0);
        stage.stall(1000);
        stage.turn();
        stage.pass(4100);
        failure(RefusedException.class, read);
    }

    @Test
    void aDeadlineIsKeptInTheMiddleOfALongTurn() {
        var read = async.getLong(a, 0);
        stage.turn();
        stage.stall(4900);
        for (int frames = 0; frames < 15; frames++) {
            stage.receive(2, frame(MessageType.REPLY, 2).i64(0));
            stage.stall(10);
        }
        failure(RefusedException.class, read);
    }

    @Test
    void anAnswerThatCameDuringAPauseIsStillDelivered() {
        var read = async.getLong(a, 0);
        Sent sent = stage.one(MessageType.READ);
        stage.stall(6000);
        stage.reply(sent, outcome(Outcome.OK, 5));
        assertEquals(5, result(read));
    }

    @Test
    void linksThatBreakInOneTurnAreAllSentTheirFramesAgain() {
        var adds = List.of(async.getAndAdd(a, 0, 1), async.getAndAdd(b, 0, 1));
        assertEquals(2, stage.take(MessageType.WRITE).size());
        stage.disconnect(1);
        stage.disconnect(2);
        stage.pass(15);
        for (Sent again : stage.take(MessageType.WRITE)) stage.reply(again, outcome(Outcome.OK, 5));
        assertEquals(List.of(5L, 5L), adds.stream().map(Stage::result).toList());
    }

    @Test
    void amongManyShardsANewOneIsGivenAsLongAsTheOthersTake() {
        stage.openShards(40);
        for (int shard = 4; shard < 40; shard++) {
            var made = async.allocate(Place.onShard(shard), Draft.of());
            Sent write = stage.one(MessageType.WRITE);
            stage.pass(40);
            stage.reply(write, outcome(Outcome.OK, id(shard, 1)));
            assertEquals(shard, result(made).homeShard());
        }
        for (int i = 0; i < 2; i++) {
            // The second would be held back if the shard had been taken for silent.
            assertFalse(async.allocate(Place.onShard(40), Draft.of()).isDone());
            stage.one(MessageType.WRITE);
            stage.pass(100);
        }
    }

    @Test
    void atTheDeadlineASentWriteIsUnknownAndTheRestAreRefused() {
        stage.down.add(1);
        var sent = async.getAndAdd(a, 0, 1);
        var read = async.getLong(a, 0);
        stage.pass(100);
        var unsent = async.getAndAdd(a, 0, 2);
        stage.pass(5100);
        var unknown = failure(OutcomeUnknownException.class, sent);
        failure(RefusedException.class, read);
        failure(RefusedException.class, unsent);
        stage.one(MessageType.WRITE);
        stage.one(MessageType.READ);

        stage.down.clear();
        stage.pass(120);
        stage.none(MessageType.READ);
        Sent again = stage.one(MessageType.WRITE);
        assertEquals(1, again.requests().size());
        stage.reply(again, outcome(Outcome.OK, 41));
        assertEquals(41, result(unknown.outcome(Long.class)));
    }

    @Test
    void aStuckShardDelaysNoOther() {
        stage.down.add(1);
        var stuck = LongStream.range(0, 50_000)
                .mapToObj(i -> async.setLong(a, 0, i))
                .toList();
        stage.take(MessageType.WRITE);
        var other = async.getLong(b, 0);
        stage.reply(stage.one(MessageType.READ), outcome(Outcome.OK, 3));
        assertEquals(3, result(other));
        assertFalse(stuck.get(0).isDone());
    }

    @Test
    void aHintIsUsedUntilItIsFoundFreed() {
        var first = async.getLong(a, 0);
        stage.reply(stage.one(MessageType.READ), outcome(Outcome.MOVED, a.id(), id(3, 9)));
        stage.reply(readOf(id(3, 9)), outcome(Outcome.OK, 1));
        assertEquals(1, result(first));

        var second = async.getLong(a, 0);
        stage.reply(readOf(id(3, 9)), outcome(Outcome.FREED, id(3, 9)));
        stage.reply(readOf(a.id()), outcome(Outcome.MOVED, a.id(), id(2, 5)));
        stage.reply(readOf(id(2, 5)), outcome(Outcome.OK, 2));
        assertEquals(2, result(second));
    }

    @Test
    void aBatchFindsObjectsThatHaveMigratedTogether() {
        var commit = scope.batch().setLong(a, 0, 1).setLong(b, 0, 1).commitAsync();
        for (Sent probe : stage.take(MessageType.READ)) {
            Presence presence = probe.group() == 1 ? Presence.FORWARDED : Presence.HERE;
            stage.reply(probe, ok(new Writer().code(presence).i64(id(2, 8))));
        }
        stage.reply(readOf(id(2, 8)), ok(new Writer().code(Presence.HERE).i64(id(2, 8))));
        stage.reply(stage.one(MessageType.WRITE), ok());
        assertNull(result(commit));
    }

    @Test
    void aPathGoesOnAcrossShardsInParallel() {
        var read =
                async.read(a, ReadPath.edge(0, ReadPath.edge(0)).and(1).and(2).and(3));
        Writer root = image(id(2, 2), id(1, 2), id(3, 2), 0);
        stage.reply(
                stage.one(MessageType.READ),
                ok(root, absent(id(2, 2)), found(id(1, 2), image()), absent(id(3, 2)), absent(0)));
        List<Sent> next = stage.take(MessageType.READ);
        stage.reply(next.get(1), ok(image()));
        assertFalse(read.isDone());
        stage.reply(next.get(0), ok(image(id(2, 3)), found(id(2, 3), image())));
        View view = result(read);
        assertEquals(
                id(2, 3),
                requireNonNull(requireNonNull(view.follow(0)).follow(0)).id());
        assertEquals(id(3, 2), requireNonNull(view.follow(2)).id());
        assertNull(view.follow(3));
    }

    @Test
    void everyRemoteElementIsAskedForInTheSecondRound() {
        var read = async.read(a, ReadPath.each(ReadPath.NONE.immutable()));
        Writer list = image(id(2, 2), id(3, 2), id(1, 2), id(2, 3), 0);
        Writer count = new Writer().u16(5);
        Sent first = stage.one(MessageType.READ);
        stage.take(MessageType.TERM_CHECK);
        stage.reply(
                first,
                ok(
                        list,
                        count,
                        absent(id(2, 2)),
                        absent(id(3, 2)),
                        found(id(1, 2), image()),
                        absent(id(2, 3)),
                        absent(0)));
        List<Sent> next = stage.take(MessageType.IMMUTABLE_READ);
        stage.none(MessageType.TERM_CHECK);
        stage.reply(next.get(0), ok(image()), ok(image()));
        stage.reply(next.get(1), ok(image()));
        assertEquals(
                List.of(id(2, 2), id(3, 2), id(1, 2), id(2, 3), 0L),
                result(read).followEach().map(view -> view == null ? 0 : view.id()));
    }

    @Test
    void aWrongHintCostsOneMoreRequest() {
        var read = async.read(a, ReadPath.NONE.immutable());
        stage.reply(stage.one(MessageType.IMMUTABLE_READ), outcome(Outcome.UNCONFIRMED));
        stage.reply(stage.one(MessageType.READ), ok(image()));
        assertEquals(a.id(), result(read).id());
    }

    @Test
    void aBatchCanPointAtWhatItCreatesLater() {
        Batch batch = scope.batch(Place.onShard(1));
        Ref later = batch.declare();
        Ref first = batch.allocate(Draft.of().refs(later));
        batch.allocate(later, Draft.of().refs(first));
        assertThrows(BadArgumentException.class, () -> async.read(first));
        var commit = batch.commitAsync();
        Sent write = stage.one(MessageType.WRITE);
        assertEquals(Refs.name(1), Bytes.i64(write.requests().get(0), 9));
        stage.reply(write, outcome(Outcome.OK, id(1, 5), id(1, 6)));
        assertNull(result(commit));
        assertEquals(id(1, 6), later.id());
    }

    @Test
    void aFullHeapIsTriedAgainAndThenReported() {
        var allocation = async.allocate(Place.onShard(1), Draft.of());
        int tries = 0;
        for (int ms = 0; ms < 5000 && !allocation.isDone(); ms++, stage.pass(1))
            for (Sent write : stage.take(MessageType.WRITE)) {
                stage.reply(write, outcome(Outcome.HEAP_FULL));
                tries++;
            }
        failure(HeapFullException.class, allocation);
        assertTrue(tries > 10 && tries < 100, tries + " tries");
    }

    @Test
    void anExpiredProgramIsToldSoAndWhichWritesMayHaveRun() {
        var write = async.setLong(a, 0, 1);
        var read = async.getLong(b, 0);
        stage.turn();
        stage.deliver(2, frame(MessageType.EXPIRED, 2).i32(Stage.PROGRAM));
        assertTrue(failure(ExpiredException.class, write).mayHaveTakenEffect());
        assertFalse(failure(ExpiredException.class, read).mayHaveTakenEffect());
        var later = async.setLong(a, 0, 1);
        stage.turn();
        assertFalse(failure(ExpiredException.class, later).mayHaveTakenEffect());
    }

    @Test
    void aHandleOfAClosedScopeIsAClearError() {
        Scope other = stage.heap.scope();
        Ref kept = other.keep(a);
        Batch begunEarlier = other.batch().setRef(kept, 0, b);
        scope.close();
        assertEquals(a, kept);
        assertThrows(ClosedException.class, () -> other.async().read(a));
        assertThrows(ClosedException.class, () -> other.keep(b));
        var commit = begunEarlier.commitAsync();
        stage.none(MessageType.WRITE);
        failure(ClosedException.class, commit);
    }

    @Test
    void aBlockingCallOnTheLoopFailsInsteadOfHanging() {
        assertThrows(IllegalStateException.class, () -> scope.read(a));
        stage.none(MessageType.READ);
    }

    private Sent readOf(long target) {
        Sent read = stage.one(MessageType.READ);
        assertEquals(Refs.shard(target), read.group());
        assertEquals(target, Bytes.i64(read.requests().get(0), 1));
        return read;
    }
}

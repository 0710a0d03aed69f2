package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the program tells the global mark: G2, G4, T1 and Q1 to Q4. */
class RootReportTest {
    private static final OutageBoundary WITHOUT_THREE = new OutageBoundary(5, new int[] {3}, new int[0]);

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref a = stage.lend(scope, id(1, 1));

    @Test
    void itMarksHandsAndRequestsAndAnswersOnceTheyAreAcknowledged() {
        Scope brief = stage.heap.scope();
        Ref argument = stage.lend(brief, id(2, 1));
        stage.lend(brief, id(2, 2));
        var write = scope.async().setRef(a, 0, argument);
        brief.close();
        Sent outstanding = stage.one(MessageType.WRITE);
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        stage.reply(outstanding, ok());
        assertNull(result(write));
        stage.none(MessageType.REPORTED);
        assertEquals(Set.of(a.id(), argument.id()), acknowledgeMarks());
        assertEquals(1, stage.one(MessageType.REPORTED).number());
    }

    @Test
    void itMarksWhatComesBackToARequestThatWasOutstanding() {
        var swap = scope.async().swapRef(a, 0, null);
        Sent outstanding = stage.one(MessageType.WRITE);
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        acknowledgeMarks();
        stage.reply(outstanding, outcome(Outcome.OK, id(2, 4)));
        assertTrue(swap.isDone());
        stage.none(MessageType.REPORTED);
        assertEquals(Set.of(id(2, 4)), acknowledgeMarks());
        stage.one(MessageType.REPORTED);
    }

    @Test
    void anAcknowledgementFromAnotherCycleCountsForNothing() {
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        Sent stale = stage.one(MessageType.MARK);
        ask(2, OutageBoundary.NONE, 1, 2, 3);
        stage.deliver(1, frame(MessageType.MARK_ACK, 1).raw(stale.body(), 0, 16));
        stage.none(MessageType.REPORTED);
        acknowledgeMarks();
        assertEquals(2, stage.one(MessageType.REPORTED).number());
    }

    @Test
    void aMillionHandlesGoInSlicesAndNoneSlipsBetweenScopes() {
        Scope oldest = stage.heap.scope();
        Ref slippery = stage.lend(oldest, id(3, 1));
        holdAMillion();
        stage.receive(1, roots(1, OutageBoundary.NONE, 1, 2, 3));
        assertTrue(stage.oneTurn());
        stage.heap.scope().keep(slippery);
        oldest.close();
        int turns = 1;
        while (stage.oneTurn()) turns++;
        assertTrue(turns > 100, turns + " turns");
        Set<Long> marked = acknowledgeMarks();
        assertEquals(1_000_002, marked.size());
        assertTrue(marked.contains(slippery.id()));
        stage.one(MessageType.REPORTED);
    }

    /** Promise 5. Whatever it makes before an acknowledgement comes stays alive, and the JVM must copy that in its pauses. */
    @Test
    void theirMarksDoNotPileUpAheadOfTheShard() {
        holdAMillion();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertEquals(1_000_001, acknowledgeMarks().size());
        assertTrue(bytes < 4_000_000, "a report of 8 MB of references took " + bytes + " bytes before any answer");
    }

    @Test
    void aScanThatWaitsForAShardStillShowsWhatIsLetGoMeanwhile() {
        Scope oldest = stage.heap.scope();
        Ref dropped = stage.lend(oldest, id(3, 1));
        holdAMillion();
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        oldest.close();
        stage.turn();
        stage.none(MessageType.REPORTED);
        assertTrue(acknowledgeMarks().contains(dropped.id()));
        stage.one(MessageType.REPORTED);
    }

    private void holdAMillion() {
        for (int page = 0; page < 5; page++) {
            long[] refs = LongStream.range(200_000L * page, 200_000L * (page + 1))
                    .map(i -> id(2, (int) i))
                    .toArray();
            var read = stage.heap.scope().async().read(a);
            stage.reply(stage.one(MessageType.READ), ok(image(refs)));
            assertTrue(read.isDone());
        }
    }

    @Test
    void aPoolIsReportedAndThenGivenUp() {
        Scope brief = stage.heap.scope();
        var first = createAwayFromHome(brief, 1);
        int count = stage.grantBlanks();
        answerCommit();
        var second = createAwayFromHome(brief, 2);
        answerCommit();
        assertEquals(id(2, Stage.FIRST_BLANK), result(first).get(0).id());
        assertEquals(id(2, Stage.FIRST_BLANK + 2), result(second).get(1).id());
        brief.close();
        ask(1, OutageBoundary.NONE, 2);
        assertEquals(count - 3, acknowledgeMarks().size());
        stage.pass(1600);
        ask(2, OutageBoundary.NONE, 2);
        assertEquals(Set.of(), acknowledgeMarks());
    }

    @Test
    void aPoolThatWasGivenUpTooSoonIsKeptForLongerNextTime() {
        for (int round = 0; round < 4; round++) {
            try (Scope brief = stage.heap.scope()) {
                var made = createAwayFromHome(brief, 1);
                if (round < 2) assertTrue(stage.grantBlanks() > 0);
                answerCommit();
                assertEquals(1, result(made).size());
            }
            stage.pass(5000);
        }
        stage.pass(60_000);
        ask(1, OutageBoundary.NONE, 2);
        assertEquals(Set.of(), acknowledgeMarks());
    }

    @Test
    void aTransactionThatSendsHoldsNoObjectThatALaterOneMakes() {
        // It takes a blank of the channel's shard for each object, before it knows that one goes elsewhere.
        var sent = scope.async().transactOnce(tx -> {
            tx.send(a, Draft.of().refs(tx.create(Place.preferShard(2), Draft.of())));
            return CompletableFuture.completedFuture(true);
        });
        stage.grantBlanks();
        stage.grantBlanks();
        answerCommit();
        assertTrue(result(sent));
        Scope brief = stage.heap.scope();
        var later = brief.async()
                .transactOnce(tx -> CompletableFuture.completedFuture(tx.create(Place.onShard(1), Draft.of())));
        answerCommit();
        long made = result(later).id();
        brief.close();
        ask(1, OutageBoundary.NONE, 1, 2);
        assertFalse(acknowledgeMarks().contains(made));
    }

    /** A transaction whose home is shard 1 makes some objects on shard 2, which take blanks. */
    private CompletableFuture<List<Ref>> createAwayFromHome(Scope scope, int count) {
        return scope.async().transactOnce(tx -> {
            tx.setLong(a, 0, 1);
            return CompletableFuture.completedFuture(IntStream.range(0, count)
                    .mapToObj(i -> tx.create(Place.onShard(2), Draft.of()))
                    .toList());
        });
    }

    private void answerCommit() {
        Sent write = stage.one(MessageType.WRITE);
        assertEquals(1, write.group());
        stage.reply(write, ok());
    }

    @Test
    void aPartialReportIncludesAStuckWriteWithoutWaitingAndItsAnswerBreaksTheBoundary() {
        Scope brief = stage.heap.scope();
        var write = scope.async().setRef(stage.lend(scope, id(3, 1)), 0, stage.lend(brief, id(2, 1)));
        brief.close();
        Sent stuck = stage.one(MessageType.WRITE);
        assertEquals(5, boundaryAfter(5));
        ask(6, WITHOUT_THREE, 1, 2);
        assertEquals(Set.of(a.id(), id(2, 1)), acknowledgeMarks());
        stage.one(MessageType.REPORTED);
        stage.reply(stuck, ok());
        assertTrue(write.isDone());
        assertEquals(0, boundaryAfter(6));
        assertEquals(0, boundaryAfter(7));
    }

    @Test
    void givingUpAReadKeepsTheBoundaryButClosingOnAWriteDoesNot() {
        Ref far = stage.lend(scope, id(3, 1));
        stage.down.add(3);
        var read = scope.async().getLong(far, 0);
        var write = scope.async().setRef(far, 0, a);
        assertEquals(5, boundaryAfter(5));
        stage.pass(5100);
        failure(RefusedException.class, read);
        failure(OutcomeUnknownException.class, write);
        assertEquals(5, boundaryAfter(6));
        var closed = stage.heap.closeAsync();
        assertEquals(0, stage.one(MessageType.LEAVE).number());
        stage.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
        assertNull(result(closed));
    }

    @Test
    void whatItOwesAShardThatItCannotReachGoesThroughAnotherNode() {
        Ref far = stage.lend(scope, id(3, 1));
        stage.down.add(3);
        var swap = scope.async().swapRef(far, 0, null);
        Sent stuck = stage.one(MessageType.WRITE);
        stage.pass(100);
        var later = scope.async().setRef(far, 0, a);
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        assertFalse(acknowledgeMarks().contains(far.id()));
        stage.none(MessageType.WRITE);
        stage.reachableByRelay.add(3);
        stage.pass(420);
        List<Sent> writes = stage.take(MessageType.WRITE);
        assertEquals(stuck.number(), writes.get(0).number());
        assertEquals(2, writes.stream().map(Sent::number).distinct().count());

        assertEquals(Set.of(far.id()), acknowledgeMarks());
        stage.none(MessageType.REPORTED);
        stage.reply(stuck, outcome(Outcome.OK, id(3, 4)));
        assertEquals(id(3, 4), result(swap).id());
        stage.none(MessageType.REPORTED);
        assertEquals(Set.of(id(3, 4)), acknowledgeMarks());
        stage.one(MessageType.REPORTED);
        stage.reply(writes.get(writes.size() - 1), ok());
        assertNull(result(later));
    }

    private long boundaryAfter(long cycle) {
        ask(cycle, WITHOUT_THREE, 1, 2);
        acknowledgeMarks();
        return Bytes.i64(stage.one(MessageType.REPORTED).body(), 8);
    }

    private static Writer roots(long cycle, OutageBoundary boundary, int... shards) {
        Writer roots = frame(MessageType.ROOTS, 0).i64(cycle);
        boundary.write(roots);
        return roots.ints(shards);
    }

    private void ask(long cycle, OutageBoundary boundary, int... shards) {
        stage.turn();
        stage.deliver(1, roots(cycle, boundary, shards));
    }

    private Set<Long> acknowledgeMarks() {
        Set<Long> marked = new HashSet<>();
        for (List<Sent> marks = stage.take(MessageType.MARK); !marks.isEmpty(); marks = stage.take(MessageType.MARK)) {
            for (Sent mark : marks) {
                Reader in = mark.in();
                stage.deliver(
                        mark.node(),
                        frame(MessageType.MARK_ACK, mark.group()).i64(in.i64()).i64(in.i64()));
                for (long ref : in.longs()) marked.add(ref);
            }
        }
        return marked;
    }
}

package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.ReportedMessage;
import io.driftwood.wire.message.RestartedMessage;
import io.driftwood.wire.message.RootUpdateMessage;
import io.driftwood.wire.message.RootsMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A program with two loops is one program to the cluster: T6, G2, L2, Q3, X7, F7 and F8. */
class SeveralLoopsTest {
    private static final OutageBoundary WITHOUT_THREE = new OutageBoundary(5, new int[] {3}, new int[0]);

    private final Stage stage = new Stage().addLoop();
    private final Scope onFirst = stage.heap.scope();
    private final Scope onSecond = stage.heap.scope();

    @Test
    void aReportWaitsForEveryLoopsMarks() {
        Ref a = stage.lend(onFirst, id(1, 1));
        Ref b = stage.lend(onSecond, id(2, 1));
        stage.heldLoops.add(1);
        ask(1, OutageBoundary.NONE, 1, 2, 3);
        assertEquals(Set.of(a.id()), acknowledgeMarks());
        stage.none(MessageType.REPORTED);

        stage.heldLoops.clear();
        assertEquals(Set.of(b.id()), acknowledgeMarks());
        assertEquals(0, stage.one(MessageType.REPORTED).loop());
    }

    @Test
    void aHandleThatCrossesBetweenTwoLoopsInstantsIsMarked() {
        Ref crossing = onFirst.keep(stage.lend(onSecond, id(2, 1)));
        onSecond.close();
        stage.heldLoops.add(0);
        stage.turn();
        stage.heldLoops.clear();

        // The first loop has its instant, takes the handle, and gives the set back. Only then does the second get a
        // turn.
        stage.deliver(1, roots(1, OutageBoundary.NONE, 1, 2, 3));
        assertEquals(Set.of(crossing.id()), acknowledgeMarks());
        stage.one(MessageType.REPORTED);
    }

    @Test
    void aCallHoldsItsArgumentThoughItsLoopIsLateAndTheLendersScopeHasClosed() {
        Ref lent = stage.lend(onFirst, id(2, 1));
        stage.heldLoops.add(1);
        var read = onSecond.async().getLong(lent, 0);
        onFirst.close();
        stage.pass(1000);
        assertEquals(1, update(stage.last(MessageType.ROOT_UPDATE)).heldCount());

        stage.heldLoops.clear();
        stage.reply(stage.one(MessageType.READ), outcome(Outcome.OK, 7));
        assertEquals(7, result(read));
    }

    @Test
    void aBatchIsRefusedIfAnotherLoopsScopeHasLetGoOfItsHandle() {
        Batch batch = onSecond.batch().setLong(stage.lend(onFirst, id(2, 1)), 0, 1);
        onFirst.close();
        stage.turn();
        var commit = batch.commitAsync();
        stage.none(MessageType.WRITE);
        failure(ClosedException.class, commit);
    }

    @Test
    void aReferenceThatHasCrossedIsExportedAsItsOwnLoopLetsGo() {
        Ref crossing = onFirst.keep(stage.lend(onSecond, id(2, 1)));
        onSecond.close();
        stage.pass(1000);
        Sent told = stage.last(MessageType.ROOT_UPDATE);
        assertEquals(1, told.loop());
        assertEquals(0, update(told).heldCount());
        assertEquals(1, update(told).sentCount());
        assertEquals(crossing.id(), update(told).sent(0));
    }

    @Test
    void contactByEitherLoopBreaksTheBoundary() {
        var write = onSecond.async().setLong(stage.lend(onSecond, id(3, 1)), 0, 1);
        Sent stuck = stage.one(MessageType.WRITE);
        assertEquals(5, boundaryAfter(5));
        stage.addLoop();
        assertEquals(5, boundaryAfter(6));

        stage.reply(stuck, ok());
        assertTrue(write.isDone());
        assertEquals(0, boundaryAfter(7));
    }

    @Test
    void theProgramLeavesOnlyWhenEveryLoopHasSaidWhatItLeftUnanswered() {
        var write = onSecond.async().setLong(stage.lend(onSecond, id(3, 1)), 0, 1);
        assertEquals(5, boundaryAfter(5));
        stage.heldLoops.add(1);
        var closed = stage.heap.closeAsync();
        stage.none(MessageType.LEAVE);

        stage.heldLoops.clear();
        assertEquals(0, LeaveMessage.read(stage.last(MessageType.LEAVE).in()).boundary());
        assertTrue(failure(ClosedException.class, write).mayHaveTakenEffect());
        stage.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
        assertNull(result(closed));
    }

    @Test
    void anExpiryThatOneLoopHearsOfEndsThemAll() {
        var first = onFirst.async().getRoot("a");
        var second = onSecond.async().getRoot("b");
        stage.deliver(
                stage.last(MessageType.READ), frame(MessageType.EXPIRED, 1).i32(Stage.PROGRAM));
        failure(ExpiredException.class, first);
        failure(ExpiredException.class, second);
    }

    @Test
    void whatOneLoopHasSeenOfAShardTheOtherShowsIt() {
        var first = onFirst.async().getRoot("a");
        var second = onSecond.async().getRoot("b");
        List<Sent> turnedAway = stage.take(MessageType.READ);
        Milestone afterRestart = new Milestone(9, 40);
        for (Sent frame : turnedAway) {
            stage.deliver(frame, new RestartedMessage(afterRestart, Long.MAX_VALUE).frame(new Writer(), 1));
            Sent again = stage.one(MessageType.READ);
            assertEquals(frame.loop(), again.loop());
            stage.reply(again, outcome(Outcome.OK, 0));
        }
        assertNull(result(first));
        assertNull(result(second));

        stage.addLoop();
        for (int loop = 0; loop < 3; loop++)
            assertFalse(stage.heap.scope().async().getRoot("c").isDone());
        List<Milestone> shown =
                stage.take(MessageType.READ).stream().map(Sent::seen).toList();
        assertEquals(List.of(afterRestart, afterRestart, afterRestart), shown);
    }

    @Test
    void sendsFromScopesOfBothLoopsLeaveInOneOrder() {
        Ref channel = stage.lend(onSecond, id(1, 1));
        stage.heldLoops.add(1);
        assertFalse(onSecond.async().send(channel, new byte[100]).isDone());
        assertFalse(onFirst.async().send(channel, new byte[1]).isDone());
        List<byte[]> sends = stage.take(MessageType.WRITE).stream()
                .flatMap(frame -> frame.requests().stream())
                .toList();
        assertTrue(sends.get(0).length > 100, "the first to be made is the first to leave");
    }

    /** A home that has aborted one number refuses all lower ones, so each new commit must have a higher. */
    @Test
    void commitsAreNumberedInOneOrderWhicheverLoopMakesThem() {
        long earlier = beginCommit(onSecond);
        long later = beginCommit(onFirst);
        assertTrue(later > earlier, later + " follows " + earlier);
    }

    @Test
    void aNumberOfLoopsThatMakesNoSenseIsRefused() {
        Options options = Options.seeds("n:1");
        assertThrows(BadArgumentException.class, () -> options.loops(0));
        assertThrows(BadArgumentException.class, () -> options.loops(17));
        assertThrows(BadArgumentException.class, () -> options.loops(3, 2));
    }

    /** Gives the number under which a transaction on two shards prepares. */
    private long beginCommit(Scope scope) {
        List<Ref> objects = List.of(stage.lend(scope, id(2, 1)), stage.lend(scope, id(3, 1)));
        var commit = scope.async().transact(tx -> {
            for (Ref object : objects) tx.setLong(object, 0, 1);
            return completedFuture(true);
        });
        Reader prepare = Reader.of(stage.one(MessageType.WRITE).requests().get(0));
        assertFalse(commit.isDone());
        prepare.skip(1);
        return prepare.i64();
    }

    private static RootUpdateMessage update(Sent frame) {
        return RootUpdateMessage.read(frame.in());
    }

    private long boundaryAfter(long cycle) {
        ask(cycle, WITHOUT_THREE, 1, 2);
        acknowledgeMarks();
        return ReportedMessage.read(stage.one(MessageType.REPORTED).in()).boundary();
    }

    private static Writer roots(long cycle, OutageBoundary boundary, int... shards) {
        return new RootsMessage(cycle, boundary, shards).frame(new Writer(), 0);
    }

    private void ask(long cycle, OutageBoundary boundary, int... shards) {
        stage.turn();
        stage.deliver(1, roots(cycle, boundary, shards));
    }

    private Set<Long> acknowledgeMarks() {
        Set<Long> marked = new HashSet<>();
        for (Sent mark : stage.take(MessageType.MARK)) {
            Reader in = mark.in();
            stage.deliver(
                    mark,
                    frame(MessageType.MARK_ACK, mark.group()).i64(in.i64()).i64(in.i64()));
            for (long ref : in.longs()) marked.add(ref);
        }
        return marked;
    }
}

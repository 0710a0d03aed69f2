package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import io.driftwood.wire.RootsStatus.Change;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P1. */
class RootProtectionTest {
    private static final int KEEP_MS = 60_000;
    private static final long FIRST = object(0);

    private final Rig rig = new Rig(1 << 30).onFirstProtocol();
    private final List<String> refusals = new ArrayList<>();
    private final List<RootsStatus> answers = new ArrayList<>();

    @BeforeEach
    void protectARoot() {
        rig.setRoot(FIRST);
        command(RootCommand.protect("root", KEEP_MS));
    }

    @AfterEach
    void close() {
        assertEquals(rig.leader.digest(), rig.follower.digest());
        rig.close();
    }

    private static long object(int slot) {
        return Refs.of(Rig.OTHER_SHARD, slot, 1);
    }

    private static Writer set(Writer request, String name, long ref) {
        return request.code(Op.SET_ROOT).string(name).i64(ref);
    }

    private void set(String name, long ref) {
        rig.results(set(new Writer(), name, ref));
    }

    private void command(RootCommand command) {
        rig.leader.command(command, answers::add, refusals::add);
        rig.settle();
    }

    private RootsStatus status() {
        command(RootCommand.LIST);
        return answers.getLast();
    }

    private List<Long> kept() {
        return status().kept().stream().map(each -> each.change().former()).toList();
    }

    private void pass(long ms) {
        rig.nowNs += ms * 1_000_000;
        rig.settle();
    }

    private void assertRefused(Writer request, String words) {
        Reader reply = rig.write(request);
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(reply));
        String why = Reader.of(reply.bytes()).string();
        assertTrue(why.contains(words), why);
    }

    @Test
    void aFormerTargetIsKeptForItsTimeThroughAFailoverAndThenGoesThoughTheShardIsIdle() {
        rig.setRoot(Refs.NULL);
        pass(KEEP_MS / 2);
        rig.failOver();
        pass(KEEP_MS / 2);
        assertArrayEquals(new long[] {FIRST}, rig.follower.pins());
        pass(1);
        assertArrayEquals(new long[0], rig.follower.pins());
    }

    @Test
    void aMarkFindsIt() {
        rig.setRoot(Refs.NULL);
        rig.barrierOn(1);
        rig.trace(1);
        assertEquals(List.of(FIRST), rig.acknowledgeMarks());
    }

    @Test
    void aBatchThatFailsLeavesNoTrace() {
        rig.setRoot(object(1));
        RootsStatus before = status();
        Writer batch = set(set(set(new Writer(), "root", FIRST), "root", object(2)), "root", Refs.NULL);
        assertRefused(set(batch, "", FIRST), "cannot be empty");
        assertEquals(before, status());
    }

    @Test
    void aProgramInALoopIsRefusedAndTheFirstTargetCanStillBePutBack() {
        for (int slot = 1; slot <= Limit.FORMER_TARGETS.max(); slot++) rig.setRoot(object(slot));
        assertRefused(set(new Writer(), "root", Refs.NULL), Limit.FORMER_TARGETS.reached());
        assertRefused(set(CommitRequests.commit(), "root", Refs.NULL), Limit.FORMER_TARGETS.reached());

        command(RootCommand.issueTicket("root", FIRST, 7));
        command(RootCommand.issueTicket("root", FIRST, 7));
        rig.setRoot(rig.results(new Writer().code(Op.REDEEM_TICKET).i64(7)).i64());
        assertEquals(FIRST, rig.follower.root("root"));
        assertEquals(object(Limit.FORMER_TARGETS.max()), kept().getLast());

        command(RootCommand.discard("root", object(1)));
        rig.setRoot(Refs.NULL);
        command(RootCommand.discard("root", Refs.NULL));
        assertEquals(List.of(), kept());
        assertEquals(List.of(), refusals);
    }

    @Test
    void aCommitNeedsRoomForAllThatItDisplaces() {
        for (int i = 0; kept().size() < Limit.FORMER_TARGETS_OF_ALL.max(); i++) {
            set("busy " + i, FIRST);
            command(RootCommand.protect("busy " + i, KEEP_MS));
            for (int slot = 1; slot <= 128; slot++) set("busy " + i, object(slot));
        }
        command(RootCommand.discard("busy 0", FIRST));
        Writer both = set(set(CommitRequests.commit(), "busy 1", Refs.NULL), "root", Refs.NULL);
        assertRefused(both, Limit.FORMER_TARGETS_OF_ALL.reached());
        rig.results(set(CommitRequests.commit(), "root", Refs.NULL));
    }

    @Test
    void aLongerTimeHoldsForWhatIsKeptAndUnprotectingTakesNothingAway() {
        rig.setRoot(object(1));
        command(RootCommand.protect("root", 2 * KEEP_MS));
        command(RootCommand.protect("root", 0));
        rig.setRoot(Refs.NULL);
        pass(2 * KEEP_MS);
        assertEquals(List.of(FIRST), kept());
        pass(1);
        assertEquals(List.of(), kept());
    }

    @Test
    void aCommandThatCannotBeDoneSaysWhyAndChangesNothing() {
        for (int i = 1; i <= Limit.PROTECTED_ROOTS.max(); i++) {
            set("root " + i, FIRST);
            command(RootCommand.protect("root " + i, KEEP_MS));
        }
        RootsStatus before = status();
        command(RootCommand.protect("rot", KEEP_MS));
        command(RootCommand.protect("root", -1));
        command(RootCommand.protect("root", Limit.KEEP_SECONDS.max() * 1000L + 1));
        command(RootCommand.issueTicket("root", object(5), 7));
        assertEquals(
                List.of(
                        Limit.PROTECTED_ROOTS.reached(),
                        "there is no root named 'rot'",
                        "a time can't be negative",
                        Limit.KEEP_SECONDS.exceededBy(Limit.KEEP_SECONDS.max() + 1),
                        "that object is no longer kept"),
                refusals);
        assertEquals(before, status());
    }

    @Test
    void theLatestChangeOfEachRootIsRememberedUpToABound() {
        set("quiet", FIRST);
        set("quiet", Refs.NULL);
        for (int slot = 0; slot < 2 * Limit.ROOT_CHANGES.max(); slot++) set("busy", object(slot));
        assertEquals(
                List.of("quiet removed 1", "busy replaced 1"),
                status().changes().stream()
                        .map(each -> each.name() + " " + each.verb() + " " + each.program())
                        .toList());
        for (int i = 1; i < Limit.ROOT_CHANGES.max(); i++)
            rig.results(set(set(new Writer(), "brief " + i, FIRST), "brief " + i, Refs.NULL));
        List<Change> changes = status().changes();
        assertEquals(Limit.ROOT_CHANGES.max(), changes.size());
        assertEquals("busy", changes.getFirst().name());
    }

    @Test
    void aLeaderLogsEachProgramsChangeOnceAMinuteAndItsSuccessorRepeatsTheLast() {
        var state = new ShardState(1, rig.context);
        List<String> lines = new ArrayList<>();
        var logger = new RootChangeLogger(state.roots.protection.history, 0, lines::add);
        for (int second = 0; second < 100; second++) {
            state.roots.protection.beginEntry(1000L * second);
            state.roots.set("two\nlines", object(second), second == 30 ? 8 : 7);
            logger.logNewChanges();
        }
        new RootChangeLogger(state.roots.protection.history, 100_000, lines::add).logNewChanges();
        new RootChangeLogger(state.roots.protection.history, 200_000, lines::add).logNewChanges();
        state.sessions.close();
        state.heap.close();
        String words = " has replaced the root 'two?lines', which pointed to ";
        assertEquals(
                List.of(
                        "Program 7" + words + Refs.format(object(0)),
                        "Program 8" + words + Refs.format(object(29)),
                        "Program 7" + words + Refs.format(object(60)),
                        "Program 7" + words + Refs.format(object(98))),
                lines);
    }

    @Test
    void aDiscardThatTheEarlierReleaseCannotReadIsRefusedUntilTheSwitch() {
        set("root", object(1));
        command(RootCommand.discardUntil("root", Refs.NULL, Long.MAX_VALUE));
        assertEquals(List.of(FIRST), kept());
        assertEquals(1, refusals.size());
    }

    @Test
    void aRepeatedDiscardLeavesWhatHasBeenKeptSince() {
        rig.switchTo(10);
        set("root", object(1));
        RootCommand discard = RootCommand.discardUntil(
                "root", Refs.NULL, status().kept().getFirst().change().atMs());
        command(discard);
        pass(1);
        set("root", object(2));
        command(discard);
        assertEquals(List.of(object(1)), kept());
        assertEquals(List.of(), refusals);
    }
}

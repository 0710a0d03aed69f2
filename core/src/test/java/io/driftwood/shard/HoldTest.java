package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.HeldPage;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Salvages.Hold;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.HoldingMessage;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.RelinkMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** H10: a salvage keeps what existed before it. */
class HoldTest {
    private final Rig rig = new Rig(64 << 20).onFirstProtocol();
    private int step;
    private int cycle;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void anOrphanAndWhatItPointsToOutlastRestartsAndNewerGarbageDoesNot() {
        long orphan = rig.allocate(Refs.NULL, Rig.REMOTE);
        salvage();
        assertEquals(
                1,
                HoldingMessage.read(rig.sent(MessageType.HOLDING).getLast())
                        .hold()
                        .objects());
        open();
        long pointedTo = rig.allocate();
        rig.setRef(orphan, 0, pointedTo);
        rig.allocate();
        rig.restartFollower();
        rig.failOver();
        assertEquals(List.of(Rig.REMOTE), collect());
        assertArrayEquals(new long[] {orphan, pointedTo}, rig.follower.objects());

        setHold(Hold.NONE);
        collect();
        assertArrayEquals(new long[0], rig.follower.objects());
    }

    @Test
    void newGarbageInTheSlotOfAPrunedObjectIsNotHeld() {
        long blank = rig.leaseUnsized(1)[0];
        salvage();
        open();
        assertEquals(Refs.slot(blank), Refs.slot(rig.allocate()));
        collect();
        assertArrayEquals(new long[0], rig.follower.objects());
    }

    @Test
    void aSecondSalvageHoldsAgainAndAnOlderMapDoesNot() {
        long first = rig.allocate();
        rig.setRoot(first);
        salvage();
        open();
        setHold(Hold.NONE);
        change(new Ancestry(1, 0, 0, true, new int[0], new int[] {Rig.OTHER_SHARD}).with(Hold.UNCOUNTED));
        assertFalse(rig.follower.isHolding());
        open();
        long second = rig.allocate();
        rig.setRoot(Refs.NULL);
        salvage();
        open();
        collect();
        assertArrayEquals(new long[] {first, second}, rig.follower.objects());
    }

    /** The mark finds its object marked, and so is acknowledged without a place in the log (G8). */
    @Test
    void aReleaseInTheMiddleOfACycleFreesNothingThatAnotherShardHasMarked() {
        long object = rig.allocate();
        salvage();
        open();
        rig.barrierOn(1);
        rig.trace(1);
        rig.fromOtherShard(
                MessageType.SHARD_MARK,
                new Writer().u16(Rig.OTHER_SHARD).i64(1).i64(1).u8(0).longs(new long[] {object}));
        setHold(Hold.NONE);
        rig.restartFollower();
        rig.failOver();
        rig.settle();
        rig.command(new GcCommand.Sweep(1));
        assertTrue(rig.follower.contains(object));
    }

    @Test
    void onlyAHeldObjectIsGivenATicketAndThatOutlastsTheHold() {
        long attached = rig.allocate();
        long late = rig.allocate();
        salvage();
        open();
        assertTrue(getsTicket(attached));
        assertFalse(getsTicket(rig.allocate()), "newer garbage may be half swept");
        setHold(Hold.NONE);
        assertFalse(getsTicket(late));
        collect();
        assertArrayEquals(new long[] {attached}, rig.follower.objects());
    }

    @Test
    void aCopyThatItsBirthplaceCannotRelinkIsReportedWithItsId() {
        rig.switchTo(Salvages.SINCE_PROTOCOL);
        Writer save = new Writer();
        new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.SAVE, 0).write(save);
        rig.fromOtherShard(
                MessageType.MOVE, save.i64(ObjectLayout.header(0, 0, 0, 0)).i64(Rig.REMOTE));
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        long copy = rig.leader.objects()[0];
        salvage();
        open();
        collect();
        rig.restartFollower();
        rig.failOver();
        List<HeldPage> pages = new ArrayList<>();
        rig.leader.showHeld(HeldPage.FIRST, pages::add);
        rig.settle();
        assertArrayEquals(new long[] {Rig.REMOTE, copy}, pages.getFirst().stranded());
        assertTrue(getsTicket(copy));
    }

    @Test
    void aCopyThatHasItsIdIsGivenNoTicketUnderAnother() {
        rig.switchTo(Salvages.SINCE_PROTOCOL);
        long object = rig.allocate();
        salvage();
        open();
        rig.leader.state().heap.setOrigin(Refs.slot(object), Rig.REMOTE);
        assertFalse(getsTicket(object));
        rig.leader.state().heap.setOrigin(Refs.slot(object), Refs.NULL);
        assertTrue(getsTicket(object));
    }

    /** The forwarder that a second move left would pass for its object's birthplace. */
    @Test
    void theCensusOfMigrantsWaitsUntilTheHoldHasEnded() {
        long moved = rig.allocate();
        rig.setRoot(moved);
        rig.results(new Writer().code(Op.MIGRATE).i64(moved).i64(moved).u16(Rig.OTHER_SHARD));
        rig.acknowledgeMoves();
        salvage();
        open();
        assertEquals(0, censusesInFourCycles());
        setHold(Hold.NONE);
        assertTrue(censusesInFourCycles() > 0);
    }

    private int censusesInFourCycles() {
        int count = 0;
        for (int i = 0; i < 4; i++) {
            collect();
            count += rig.sent(MessageType.CENSUS).size();
        }
        return count;
    }

    private boolean getsTicket(long ref) {
        List<Boolean> answers = new ArrayList<>();
        rig.leader.issueHeldTicket(ref, ref, () -> answers.add(true), _ -> answers.add(false));
        rig.settle();
        return answers.getFirst();
    }

    /** The other shard has lost writes. It relinks no id, and has every object that it is asked about. */
    private void salvage() {
        int era = rig.context.routes().map().ancestry().era() + 1;
        change(new Ancestry(era, 0, 0, true, new int[] {Rig.OTHER_SHARD}, new int[0]).with(Hold.UNCOUNTED));
        rig.failOver();
        for (FoundingPhase phase : List.of(
                FoundingPhase.DROP,
                FoundingPhase.SETTLE,
                FoundingPhase.RELINK,
                FoundingPhase.PRUNE,
                FoundingPhase.SURVEY)) {
            var message = new StepMessage(++step, phase);
            rig.send(message);
            rig.send(message);
            if (phase == FoundingPhase.RELINK) {
                for (Reader frame : rig.sent(MessageType.RELINK)) {
                    RelinkMessage offer = RelinkMessage.read(frame);
                    rig.send(new ProbeAckMessage(Rig.OTHER_SHARD, offer.token(), offer.ids()));
                }
            } else {
                for (Reader frame : rig.sent(MessageType.PROBE))
                    rig.send(new ProbeAckMessage(
                            Rig.OTHER_SHARD, ProbeMessage.read(frame).token(), new long[0]));
            }
            rig.send(message);
        }
    }

    private void open() {
        change(rig.context.routes().map().ancestry().opened(0));
        rig.startAnotherProgram();
    }

    private void setHold(Hold hold) {
        change(rig.context.routes().map().ancestry().with(hold));
    }

    private void change(Ancestry ancestry) {
        ClusterMap map = rig.context.routes().map();
        rig.context
                .routes()
                .update(map.withProtocol(Salvages.SINCE_PROTOCOL)
                        .withAncestry(ancestry)
                        .withVersion(map.version() + 1));
        rig.settle();
    }

    /** Returns the marks that it sent. */
    private List<Long> collect() {
        rig.barrierOn(++cycle);
        rig.trace(cycle);
        List<Long> marks = rig.acknowledgeMarks();
        rig.command(new GcCommand.Sweep(cycle));
        return marks;
    }
}

package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each of the collector's races on one shard, as a short script. The simulator looks for them across many. */
class RacesTest {
    private static final long[] NOTHING = {};
    private final Rig rig = new Rig(1 << 30);

    @AfterEach
    void close() {
        rig.close();
    }

    private void sweep(long cycle) {
        assertTrue(rig.poll().passive());
        rig.command(new GcCommand.Sweep(cycle));
    }

    @Test
    void g1AnObjectUnlinkedAfterBarrierOnSurvivesOneCycleOnly() {
        long child = rig.allocate();
        long parent = rig.allocate(child);
        rig.setRoot(parent);
        rig.barrierOn(1);
        rig.setRef(parent, 0, Refs.NULL);
        rig.trace(1);
        sweep(1);
        assertTrue(rig.follower.contains(child));
        rig.barrierOn(2);
        rig.trace(2);
        sweep(2);
        assertArrayEquals(new long[] {parent}, rig.follower.objects());
    }

    @Test
    void g1WhatATableLosesPassesThroughTheBarrier() {
        long removed = rig.allocate();
        long overwritten = rig.allocate();
        long table = rig.results(emptyTable(new Writer().code(Op.ALLOCATE))).i64();
        rig.setRoot(table);
        rig.results(setEntry(table, "b", removed));
        rig.results(setEntry(table, "c", overwritten));
        rig.barrierOn(1);
        rig.results(setEntry(table, "b", Refs.NULL));
        rig.results(emptyTable(new Writer().code(Op.SET_IMAGE).i64(table)));
        rig.trace(1);
        sweep(1);
        assertTrue(rig.follower.contains(removed) && rig.follower.contains(overwritten));
        rig.barrierOn(2);
        rig.trace(2);
        sweep(2);
        assertArrayEquals(new long[] {table}, rig.follower.objects());
    }

    private static Writer emptyTable(Writer out) {
        return out.i64(ObjectLayout.header(0, 0, 1, 2))
                .i64(0)
                .i32(1)
                .i32(2)
                .u8('a')
                .u8('z');
    }

    private static Writer setEntry(long table, String key, long value) {
        return new Writer().code(Op.SET_ENTRY).i64(table).string(key).u8(8).i64(value);
    }

    @Test
    void g5ANewLeaderSendsWhatTheLastOneQueued() {
        long holder = rig.allocate(Rig.REMOTE);
        rig.barrierOn(1);
        rig.setRef(holder, 0, Refs.NULL);
        rig.trace(1);
        rig.otherShard.frames.clear();
        rig.failOver();
        rig.settle();
        assertFalse(rig.poll().passive());
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
        assertTrue(rig.poll().passive());
    }

    @Test
    void g5WritesAfterTheLatestWorkLeaveAShardPassive() {
        long holder = rig.allocate(Rig.REMOTE);
        rig.setRoot(holder);
        rig.barrierOn(1);
        rig.trace(1);
        rig.acknowledgeMarks();
        long work = rig.poll().activityCount();
        for (int slot = 8; slot < 100; slot++) rig.setRef(holder, 0, Refs.of(Rig.OTHER_SHARD, slot, 1));
        assertTrue(rig.poll().passive());
        assertEquals(work, rig.poll().activityCount());
    }

    @Test
    void g6ALeaderThatComesAfterTheVerdictFindsAllTheMarksAgainBeforeItFreesAnything() {
        long child = rig.allocate();
        long parent = rig.allocate(child);
        rig.allocate();
        rig.setRoot(parent);
        rig.barrierOn(1);
        rig.trace(1);
        assertTrue(rig.poll().passive());
        rig.failOver();
        rig.command(new GcCommand.Sweep(1));
        assertArrayEquals(new long[] {child, parent}, rig.follower.objects());
    }

    @Test
    void g8AnObjectThatOnlyAStaleEdgeHadMarkedIsFoundByTheNextLeader() {
        long object = rig.allocate();
        // Only a migration can bring in a local reference unchecked. This one names the slot, but not the object.
        Writer save =
                new Writer().u16(Rig.OTHER_SHARD).i64(1).code(Move.Stage.SAVE).i64(0);
        save.i64(ObjectLayout.header(0, 1, 0, 0)).i64(object + 1);
        rig.leader.fromNode(MessageType.MOVE, rig.otherShard, Reader.of(save.toArray()));
        rig.barrierOn(1);
        rig.trace(1);
        Writer mark = new Writer().u16(Rig.OTHER_SHARD).i64(1).i64(1).u8(0).longs(new long[] {object});
        rig.leader.fromNode(MessageType.SHARD_MARK, rig.otherShard, Reader.of(mark.toArray()));
        rig.setRef(rig.leader.pins()[0], 0, Refs.NULL);
        rig.failOver();
        rig.settle();
        sweep(1);
        assertTrue(rig.leader.contains(object));
    }

    @Test
    void q2ANewObjectIsKeptByAnOldOneThatOnlyAnAbsentProgramMayHold() {
        OutageBoundary boundary = new OutageBoundary(1, new int[0], new int[] {9});
        int[] shards = {Rig.SHARD, Rig.OTHER_SHARD};
        long old = rig.allocate(Refs.NULL);
        rig.command(new GcCommand.BarrierOn(1, boundary, shards));
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        long linked = rig.allocate();
        long unlinked = rig.allocate();
        rig.setRef(old, 0, linked);
        rig.command(new GcCommand.BarrierOn(2, boundary, shards));
        rig.trace(2);
        sweep(2);
        assertTrue(rig.leader.contains(linked));
        assertFalse(rig.leader.contains(unlinked));
    }

    @Test
    void q9ALateCopyOfTheOpeningDoesNotBringBackABrokenBoundary() {
        OutageBoundary boundary = new OutageBoundary(1, new int[0], new int[] {1});
        var open = new GcCommand.OpenInOutage(new ExpiredPrograms(1, new int[] {1}), boundary);
        assertEquals(1, rig.command(open).boundary());
        rig.allocate();
        assertEquals(0, rig.command(open).boundary());
    }

    @Test
    void q2AStaleEdgeInOldGarbageKeepsNoNewObject() {
        OutageBoundary boundary = new OutageBoundary(1, new int[0], new int[] {9});
        int[] shards = {Rig.SHARD, Rig.OTHER_SHARD};
        long nextSlot = rig.allocate() + (1L << Refs.GENERATION_BITS);
        Writer save =
                new Writer().u16(Rig.OTHER_SHARD).i64(1).code(Move.Stage.SAVE).i64(0);
        save.i64(ObjectLayout.header(0, 1, 0, 0)).i64(nextSlot + 1);
        rig.leader.fromNode(MessageType.MOVE, rig.otherShard, Reader.of(save.toArray()));
        rig.command(new GcCommand.BarrierOn(1, boundary, shards));
        rig.otherShard.frames.clear();
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        long fresh = rig.allocate();
        assertEquals(nextSlot, fresh);
        rig.command(new GcCommand.BarrierOn(2, boundary, shards));
        rig.trace(2);
        sweep(2);
        assertFalse(rig.leader.contains(fresh));
    }

    @Test
    void t4AMoveToASilentShardIsCalledOffAndWhatItsBodyPointedToWaitsForThatShard() {
        long child = rig.allocate();
        long parent = rig.allocate(child);
        rig.setRoot(parent);
        rig.results(new Writer().code(Op.MIGRATE).i64(parent).i64(parent).u16(Rig.OTHER_SHARD));
        rig.nowNs += 4_000_000_000L;
        rig.settle();
        rig.settle();
        rig.failOver();
        rig.setRef(parent, 0, Refs.NULL);
        collectTwice(1);
        assertTrue(rig.follower.contains(child), "the other shard may have a copy that points to it");

        rig.acknowledgeMoves(); // the late SAVE first, and then the DROP
        collectTwice(3);
        assertArrayEquals(new long[] {parent}, rig.follower.objects());
        rig.setRef(parent, 0, parent);
    }

    @Test
    void t4AYoungMoveIsNotCalledOffWithAnOldOneSinceItsProgramWouldTakeThatForAFullShard() {
        long[] objects = {rig.allocate(), rig.allocate()};
        for (long object : objects) {
            rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
            passTwoSeconds();
        }
        assertEquals(List.of(Presence.HERE, Presence.MOVING), List.of(presence(objects[0]), presence(objects[1])));
        passTwoSeconds();
        assertEquals(Presence.HERE, presence(objects[1]));
    }

    private void passTwoSeconds() {
        for (int step = 0; step < 4; step++) {
            rig.nowNs += 500_000_000;
            rig.settle();
            rig.settle();
        }
    }

    private Presence presence(long object) {
        return Presence.read(rig.results(new Writer().code(Op.LOCATE).i64(object)));
    }

    @Test
    void t4AMoveThatWasCalledOffLeavesNoCopyWhicheverFrameComesFirst() {
        for (var stages :
                List.of(List.of(Move.Stage.SAVE, Move.Stage.DROP), List.of(Move.Stage.DROP, Move.Stage.SAVE))) {
            for (Move.Stage stage : stages) {
                Writer move = new Writer();
                new MoveMessage(Rig.OTHER_SHARD, 1 + stages.indexOf(Move.Stage.SAVE), stage, 1).write(move);
                if (stage == Move.Stage.SAVE) move.i64(ObjectLayout.header(0, 0, 0, 0));
                rig.fromOtherShard(MessageType.MOVE, move);
            }
            assertArrayEquals(NOTHING, rig.follower.pins());
        }
    }

    private void collectTwice(long firstCycle) {
        for (long cycle = firstCycle; cycle < firstCycle + 2; cycle++) {
            rig.barrierOn(cycle);
            rig.trace(cycle);
            sweep(cycle);
        }
    }

    @Test
    void t4AProgramThatMovesGarbageStopsNoMember() {
        long garbage = rig.allocate();
        rig.barrierOn(1);
        rig.trace(1);
        rig.results(new Writer().code(Op.MIGRATE).i64(garbage).i64(garbage).u16(Rig.OTHER_SHARD));
        sweep(1);
        assertTrue(rig.follower.contains(garbage));
    }

    @Test
    void g4AHubHearsOnceAndALongChainNeedsNoRecursion() {
        long head = Refs.NULL;
        for (int i = 0; i < 200; i++) {
            Writer request = Rig.allocation(new Writer(), head, Rig.REMOTE);
            for (int link = 0; link < 999; link++) Rig.allocation(request, Refs.name(link), Rig.REMOTE);
            Reader refs = rig.results(request);
            while (refs.hasMore()) head = refs.i64();
        }
        rig.setRoot(head);
        rig.barrierOn(1);
        rig.trace(1);
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
        sweep(1);
        assertEquals(200_000, rig.leader.stats().objects());
    }

    @Test
    void l2AClientRootLastsUntilItsRequestIsResolvedAndTheObjectDropped() {
        long held = rig.allocate();
        long sent = rig.allocate();
        long dropped = rig.allocate();
        long unresolved = rig.allocate();
        rig.updateRoots(1, new long[] {held}, sent);
        assertArrayEquals(new long[] {held, sent, unresolved}, rig.follower.objects());
        assertFalse(rig.leader.contains(dropped));
        rig.updateRoots(0, NOTHING);
        assertArrayEquals(new long[] {sent}, rig.follower.objects());
    }

    @Test
    void l4ANewLeaderFreesLocallyOnlyWhatItHasSeenBorn() {
        long old = rig.allocate();
        rig.failOver();
        rig.allocate();
        rig.updateRoots(0, NOTHING);
        assertArrayEquals(new long[] {old}, rig.leader.objects());
    }

    @Test
    void l5LocalCollectionGoesOnWhileTheMarkIsStuck() {
        long old = rig.allocate();
        rig.barrierOn(1);
        rig.allocate(Rig.REMOTE);
        rig.updateRoots(0, NOTHING);
        assertArrayEquals(new long[] {old}, rig.leader.objects());
        rig.trace(1);
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
    }

    @Test
    void t2ATicketPinsItsObjectForItsLifeAcrossAFailover() {
        long object = rig.allocate();
        rig.results(new Writer().code(Op.ISSUE_TICKET).i64(object).i64(5).i64(10_000));
        rig.nowNs += 6_000_000_000L;
        rig.settle();
        rig.failOver();
        rig.nowNs += 3_000_000_000L;
        rig.settle();
        assertArrayEquals(new long[] {object}, rig.leader.pins());
        rig.nowNs += 2_000_000_000L;
        rig.settle();
        assertArrayEquals(NOTHING, rig.follower.pins());
    }
}

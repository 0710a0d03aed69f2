package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.GcCommand;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that grows with a shard is cut into slices, and what happens between two of them is not missed. */
class SlicesTest {
    private static final long[] NOTHING = {};
    private static final long MINUTE_NS = 60_000_000_000L;

    /** A slice takes one word of roots, one client root or one pin. */
    private final Rig rig =
            new Rig(1 << 30, new CollectorSettings(1, 1000, 1000, 1000, 42, 1 << 20, 1 << 20, 4, 24, 64, 1L << 30));

    @AfterEach
    void close() {
        rig.close();
    }

    private long[] allocate(int count) {
        return LongStream.range(0, count).map(_ -> rig.allocate()).toArray();
    }

    /** Does so many slices, and no more until further notice. */
    private void slices(int count) {
        rig.collects = false;
        for (int i = 0; i < count; i++) assertTrue(rig.leader.slice());
    }

    private void finish() {
        rig.collects = true;
        rig.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aClientRootThatEndsDuringALocalCollectionWasStillARoot(int slices) {
        long[] lent = allocate(3);
        rig.nowNs += MINUTE_NS;
        slices(slices);
        rig.setRoot(rig.allocate(lent));
        rig.updateRoots(0, NOTHING);
        rig.collects = true;
        // The next pass is due at once, but would be too late to save them.
        rig.settle();
        for (long ref : lent) assertTrue(rig.follower.contains(ref));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void anEdgeThatIsCutWhileALocalCollectionTakesItsRootsIsFollowed(int slices) {
        allocate(100);
        long child = rig.allocate();
        allocate(100);
        long parent = rig.allocate(child);
        rig.setRoot(parent);
        rig.collects = false;
        rig.updateRoots(0, NOTHING);
        slices(slices);
        long young = rig.allocate(child);
        rig.setRef(parent, 0, young);
        finish();
        assertArrayEquals(new long[] {child, parent, young}, rig.follower.objects());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void soIsOneThatIsCutWhileAMarkTakesIts(int slices) {
        allocate(100);
        long child = rig.allocate();
        allocate(100);
        long parent = rig.allocate(child);
        rig.setRoot(parent);
        rig.barrierOn(1);
        rig.collects = false;
        rig.trace(1);
        slices(slices);
        long young = rig.allocate(child);
        rig.setRef(parent, 0, young);
        assertFalse(rig.poll().passive());
        finish();
        assertTrue(rig.poll().passive());
        rig.command(new GcCommand.Sweep(1));
        for (int word = 0; word < 4; word++) {
            rig.nowNs += 1_000_000;
            rig.settle();
        }
        assertArrayEquals(new long[] {child, parent, young}, rig.follower.objects());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void aPinThatMovesBehindTheMarksWalkIsNotMissed(int slices) {
        long[] objects = allocate(4);
        setRoot("m", objects[0]);
        setRoot("n", Rig.REMOTE);
        setRoot("o", objects[1]);
        for (int i = 2; i < 4; i++)
            rig.results(
                    new Writer().code(Op.ISSUE_TICKET).i64(objects[i]).i64(i).i64(1000));
        rig.barrierOn(1);
        rig.collects = false;
        rig.trace(1);
        slices(slices);
        setRoot("a", Rig.REMOTE);
        setRoot("n", Refs.NULL);
        setRoot("b", objects[2]);
        rig.results(new Writer().code(Op.REDEEM_TICKET).i64(2));
        finish();
        assertEquals(List.of(Rig.REMOTE), rig.acknowledgeMarks());
        assertTrue(rig.poll().passive());
        rig.command(new GcCommand.Sweep(1));
        assertArrayEquals(objects, rig.follower.objects());
    }

    private void setRoot(String name, long ref) {
        rig.results(new Writer().code(Op.SWAP_ROOT).string(name).i64(ref));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeObjectsAreFreedAFewAtATime(boolean locally) {
        try (Rig usual = new Rig(1 << 30)) {
            int longs = 1 << 14;
            Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, longs, 0));
            for (int i = 0; i < longs; i++) request.i64(0);
            for (int i = 0; i < 101; i++) usual.results(request);
            if (!locally) {
                usual.barrierOn(1);
                usual.trace(1);
            }
            usual.collects = false;
            if (locally) usual.updateRoots(0, NOTHING);
            else usual.command(new GcCommand.Sweep(1));
            for (int step = 0, before = 101; step < 200; step++) {
                usual.nowNs += MINUTE_NS;
                usual.leader.slice();
                usual.settle();
                int after = usual.follower.objects().length;
                assertTrue(before - after <= 2, "one slice freed " + (before - after));
                before = after;
            }
            assertEquals(0, usual.follower.objects().length);
        }
    }

    @Test
    void aCheckpointShowsAPartialCycleAsItWasWhenItBegan() {
        long old = rig.allocate(Rig.REMOTE);
        long[] others = allocate(100);
        rig.command(new GcCommand.BarrierOn(2, new OutageBoundary(1, new int[] {3}, new int[0]), new int[] {1, 2}));
        rig.setRef(old, 0, others[0]);
        long digest = rig.leader.digest();
        StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
        rig.setRef(old, 0, Refs.NULL);
        rig.barrierOn(3);
        allocate(100);
        Shard copy = rig.newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 5);
            copy.restore(Reader.of(chunk.toArray()));
        }
        assertEquals(digest, copy.digest());
        copy.close();
    }
}

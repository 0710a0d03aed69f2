package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.OutageBoundary;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** When a local collection comes round again, after one that found nothing. */
class LocalRestTest {
    private static final int MAX_REMOTE_SATB = 4;
    private static final int OBJECTS = 1000;
    private static final long REST_NS = 4_000L * OBJECTS;

    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(
                    8192, 200_000_000, 2_000_000_000L, 1000, 42, 2_000, MAX_REMOTE_SATB, 1 << 12, 24, 64, 1L << 30));
    private final long[] chain = new long[OBJECTS];
    private final long restingSinceNs;
    private long cycle;

    LocalRestTest() {
        chain[0] = rig.allocate(Rig.REMOTE);
        for (int i = 1; i < OBJECTS; i++) chain[i] = rig.allocate(chain[i - 1]);
        rig.setRoot(chain[OBJECTS - 1]);
        rig.updateRoots(0, new long[0]);
        restingSinceNs = rig.nowNs;
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void cyclesThatAreGivenUpDoNotPutItOff() {
        for (double rests : new double[] {0.3, 0.6, 0.9}) {
            moveTo(rests);
            rig.barrierOn(++cycle);
            for (int i = 0; i < MAX_REMOTE_SATB + 2; i++) rig.setRef(chain[0], 0, Rig.REMOTE + i);
            assertEquals(Phase.GAVE_UP, rig.poll().phase());
        }
        assertCollectsAt(1);
    }

    @Test
    void norDoesOneThatOnlyOpensABoundary() {
        moveTo(0.9);
        var boundary = new OutageBoundary(1, new int[] {Rig.OTHER_SHARD}, new int[0]);
        rig.command(new GcCommand.BarrierOn(1, boundary, new int[] {Rig.SHARD}));
        rig.command(new GcCommand.Trace(1, ExpiredPrograms.NONE));
        rig.command(new GcCommand.Sweep(1));
        assertCollectsAt(1);
    }

    @Test
    void itComesOneRestAfterTheLastSweep() {
        for (double rests : new double[] {0.3, 0.6, 0.9}) cycleAt(rests);
        assertCollectsAt(1.9);
    }

    @Test
    void sweepsPutItOffForFourRestsAtMost() {
        for (int i = 1; i < 8; i++) cycleAt(i / 2.0);
        assertCollectsAt(4);
    }

    private void cycleAt(double rests) {
        moveTo(rests);
        rig.barrierOn(++cycle);
        rig.trace(cycle);
        rig.command(new GcCommand.Sweep(cycle));
    }

    private void assertCollectsAt(double rests) {
        rig.setRef(chain[1], 0, 0);
        moveTo(rests - 0.01);
        assertEquals(OBJECTS, rig.follower.objects().length);
        moveTo(rests + 0.01);
        assertEquals(OBJECTS - 1, rig.follower.objects().length);
    }

    private void moveTo(double rests) {
        rig.nowNs = restingSinceNs + (long) (rests * REST_NS);
        rig.settle();
    }
}

package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole cycle passes while a local collection is tracing, and its sweep frees an object that is still grey there. */
class SweepUnderLocalTraceTest {
    private static final long[] NOTHING = {};
    private final Rig rig = new Rig(1 << 30);

    @AfterEach
    void close() {
        rig.close();
    }

    /** @param between how many objects lie between the plan and the shipment. They are swept while they are still white */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void whatOnlyASweptRootLedToAtTheSnapshotIsStillKept(int between) {
        fillWithLiveObjects(100_000);
        long shipment = rig.allocate();
        long oldPlan = rig.allocate(shipment);
        for (int i = 0; i < between; i++) oldPlan = rig.allocate(oldPlan);
        // An order on another shard points to the plan. Nothing but the plan leads to the shipment.
        rig.updateRoots(0, NOTHING, oldPlan);

        // A local collection begins, takes its roots, and starts on the many objects before the plan.
        beginLocalCollection(2);

        // A replan keeps the shipment, and drops the old plan. The order's write goes to the other shard.
        long found = oldPlan;
        for (int i = 0; i <= between; i++) found = getRef(found);
        assertEquals(shipment, found);
        long newPlan = rig.allocate(shipment);
        rig.setRoot(newPlan);

        assertOutlivesACycle(oldPlan, newPlan, shipment);
    }

    /** All on one shard, and nothing is exported. The barrier sees the plan go, but only turns it grey. */
    @Test
    void whatOnlyAnObjectThatTheBarrierShadedLedToIsStillKept() {
        fillWithLiveObjects(100_000);
        long shipment = rig.allocate();
        long oldPlan = rig.allocate(shipment);
        long order = rig.allocate(oldPlan);
        rig.setRoot(order);
        rig.updateRoots(0, NOTHING);

        // It has not taken all its roots yet.
        beginLocalCollection(1);

        long newPlan = rig.allocate(getRef(getRef(order)));
        rig.setRef(order, 0, newPlan);

        assertOutlivesACycle(oldPlan, newPlan, shipment);
    }

    /**
     * The 8,000 edges that a write takes from one are shaded later. Those of 90 such objects are too many to keep, and the
     * pass is given up. So it is for a sweep, and for an object that is too wide to be compared with its new image (G11).
     */
    @ParameterizedTest
    @CsvSource({
        "1, 250000, true",
        "4, 250000, true",
        "1, 250000, false",
        "4, 250000, false",
        "80, 8000, false",
        "90, 8000, false"
    })
    void whatOnlyAWideObjectLedToIsStillKept(int count, int width, boolean isSwept) {
        fillWithLiveObjects(100_000);
        long shipment = rig.allocate();
        long filler = rig.allocate();
        long[] wide = new long[count];
        long[] refs = new long[width];
        Arrays.fill(refs, filler);
        for (int i = 0; i < count; i++) {
            if (i == count - 1) refs[0] = shipment;
            wide[i] = rig.allocate(refs);
        }
        rig.updateRoots(0, NOTHING, wide);
        beginLocalCollection(10);

        long newPlan = rig.allocate(getRef(wide[count - 1]));
        rig.setRoot(newPlan);
        if (isSwept) {
            assertOutlivesACycle(wide[count - 1], newPlan, shipment);
        } else {
            for (long each : wide)
                rig.results(new Writer().code(Op.SET_IMAGE).i64(each).i64(ObjectLayout.header(0, 0, 0, 0)));
            assertOutlivesTheLocalTrace(newPlan, shipment);
        }
    }

    private void beginLocalCollection(int turns) {
        rig.collects = false;
        rig.allocate();
        rig.nowNs += 60_000_000_000L;
        turns(turns);
        assertTrue(rig.leader.isTracingLocally());
    }

    private long getRef(long object) {
        return rig.results(new Writer().code(Op.GET_REF).i64(object).i32(0)).i64();
    }

    private void assertOutlivesACycle(long oldPlan, long newPlan, long shipment) {
        // The mark and the sweep both come before the local trace, in every slice.
        rig.barrierOn(1);
        rig.trace(1);
        while (!rig.poll().passive()) turns(1);
        rig.command(new GcCommand.Sweep(1));
        while (rig.poll().phase() != Phase.SWEPT) turns(1);
        assertFalse(rig.leader.contains(oldPlan));
        assertTrue(rig.leader.contains(shipment), "the cycle keeps the shipment");
        assertOutlivesTheLocalTrace(newPlan, shipment);
    }

    private void assertOutlivesTheLocalTrace(long newPlan, long shipment) {
        rig.collects = true;
        rig.settle();
        assertArrayEquals(new long[] {shipment}, rig.follower.edges(newPlan));
        assertTrue(rig.follower.contains(shipment), "a named root leads to the shipment, and the program holds it");
    }

    private void fillWithLiveObjects(int count) {
        long head = Refs.NULL;
        for (int i = 0; i < count / 1000; i++) {
            Writer request = Rig.allocation(new Writer(), head);
            for (int link = 0; link < 999; link++) Rig.allocation(request, Refs.name(link));
            Reader refs = rig.results(request);
            while (refs.hasMore()) head = refs.i64();
            rig.updateRoots(0, NOTHING, head);
        }
        rig.results(new Writer().code(Op.SWAP_ROOT).string("others").i64(head));
    }

    /** Each has one slice of collection, and applies what that has logged. */
    private void turns(int count) {
        for (int i = 0; i < count; i++) {
            rig.nowNs += 100_000;
            rig.leader.slice();
            rig.settle();
        }
    }
}

package io.driftwood.gc;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/**
 * Promise 5: rewrites a wide object under the barrier, in a heap of its own, until the JVM has compiled that code. Few programs
 * ever do so, and the first would otherwise hold the loop for over 10 ms.
 */
public final class BarrierWarmup {
    private static final int WIDTH = 1 << 14;
    private static final int WRITES = 6;

    private BarrierWarmup() {}

    public static void exercise() {
        Heap heap = new Heap(1);
        CycleState state = new CycleState(heap, CollectorSettings.DEFAULT.maxRemoteSatb());
        EdgeWriter edges = new EdgeWriter(heap, new SatbBarrier(heap, state));
        int slot = Refs.slot(heap.create());
        Writer image = new Writer();
        for (int write = 1; write <= WRITES; write++) {
            state.barrierOn(new GcCommand.BarrierOn(write, OutageBoundary.NONE, new int[] {1, 2}));
            image.truncate(0).i64(ObjectLayout.header(0, WIDTH, 0, 0));
            // Local ones and remote ones, and some that stay.
            for (int field = 0; field < WIDTH; field++)
                image.i64(Refs.of(1 + field % 2, slot, field % 8 == 0 ? 1 : write));
            edges.replace(slot, image.array(), 0, image.length());
        }
        heap.close();
    }
}

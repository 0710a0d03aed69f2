package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.CycleState;
import io.driftwood.gc.EdgeWriter;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.SatbBarrier;
import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.SplittableRandom;

/**
 * Promise 5: rewrites a wide object under the barrier, in a heap of its own, until the JVM has compiled that code. Few programs
 * ever do so, and the first would otherwise hold the loop for over 10 ms.
 */
public final class BarrierWarmup {
    private static final int WIDTH = 1 << 15;
    private static final int WRITES = 16;

    private BarrierWarmup() {}

    /** The JVM throws compiled code away at a branch that it has never seen taken, so the writes vary. */
    public static void exercise() {
        Heap heap = new Heap(1);
        CycleState state = new CycleState(heap, CollectorSettings.DEFAULT.maxRemoteSatb());
        state.switchTo(VersionRange.SPOKEN.newest());
        EdgeWriter edges = new EdgeWriter(heap, new SatbBarrier(heap, state));
        for (int i = 0; i < WIDTH; i++) heap.create();
        SplittableRandom random = new SplittableRandom(1);
        Writer image = new Writer();
        for (int write = 1; write <= WRITES; write++) {
            state.barrierOn(new GcCommand.BarrierOn(write, OutageBoundary.NONE, new int[] {1, 2}));
            if (write % 2 == 0) state.beginTracing();
            int width = write % 5 == 0 ? write : WIDTH - write;
            image.truncate(0).i64(ObjectLayout.header(0, width, 0, 0));
            for (int field = 0; field < width; field++) {
                int slot = random.nextInt(4) == 0 ? field : random.nextInt(WIDTH);
                image.i64(random.nextInt(16) == 0 ? Refs.NULL : Refs.of(1 + slot % 2, slot, 1));
            }
            edges.replace(0, image.array(), 0, image.length());
        }
        heap.close();
    }
}

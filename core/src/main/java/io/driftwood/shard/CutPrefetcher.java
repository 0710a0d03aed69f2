package io.driftwood.shard;

import io.driftwood.gc.SatbBarrier;
import io.driftwood.heap.Heap;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Prefetcher}'s last step for an entry: what follows from the references that its requests will overwrite. One by one, each would
 * wait for memory three times in the barrier, and twice more on a leader, for the bundle that it leads to (X15).
 */
final class CutPrefetcher {
    private static final int MAX_CUTS = 256;

    private final Heap heap;
    private final SatbBarrier barrier;
    private final long[] holders = new long[MAX_CUTS];
    private final int[] fields = new int[MAX_CUTS];
    private final long[] cuts = new long[MAX_CUTS];
    private int count;

    CutPrefetcher(Heap heap, SatbBarrier barrier) {
        this.heap = heap;
        this.barrier = barrier;
    }

    /** Takes any bits. */
    void add(long holder, int field) {
        if (count == MAX_CUTS) return;
        holders[count] = holder;
        fields[count++] = field;
    }

    /** The holders have been fetched. */
    void fetch(@Nullable HomeCopies copies) {
        int noted = count;
        count = 0;
        if (!barrier.isOn() && (copies == null || copies.isEmpty())) return;
        int found = 0;
        for (int i = 0; i < noted; i++) {
            int slot = Refs.slot(holders[i]);
            if (!heap.find(holders[i]) || fields[i] < 0 || fields[i] >= ObjectLayout.refs(heap.header(slot))) continue;
            holders[found] = holders[i];
            cuts[found++] = heap.getRef(slot, fields[i]);
        }
        if (barrier.isOn()) barrier.fetch(holders, cuts, found);
        if (copies != null && !copies.isEmpty() && found > 0) copies.fetch(cuts, holders, found);
    }
}

package io.driftwood.shard.access;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Refs;
import java.util.Arrays;

/**
 * References that have lately been found fit to store. New objects point mostly to each other and to a few busy ones, and one look here
 * takes a quarter as long as a look at the heap (journal/applying-a-replan.md). Members differ in what they have here, but all of it is true.
 */
final class KnownRefs {
    private static final int BITS = 9;

    private final Heap heap;
    private final long[] refs = new long[1 << BITS];
    private long frees;

    KnownRefs(Heap heap) {
        this.heap = heap;
    }

    /** It must be called before the others, whenever the heap may have changed. */
    void forgetIfFreed() {
        if (frees == heap.frees()) return;
        frees = heap.frees();
        Arrays.fill(refs, Refs.NULL);
    }

    boolean has(long ref) {
        return refs[place(ref)] == ref;
    }

    void add(long ref) {
        // One from an earlier era may be only a forwarder's, which can lose it without being freed.
        if (Refs.era(ref) >= heap.era()) refs[place(ref)] = ref;
    }

    private static int place(long ref) {
        return (int) ((ref * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BITS));
    }
}

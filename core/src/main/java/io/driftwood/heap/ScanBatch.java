package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;

/**
 * The references of some objects, for a trace. It finds them all at once, so that their cache misses overlap, and then
 * remembers where they are. So it is good only until the heap next frees, moves or reshapes an object (H3).
 */
public final class ScanBatch {
    private final Heap heap;
    private final long[] addresses;
    private final int[] refCounts;
    private int size;
    private long layoutVersion;

    public ScanBatch(Heap heap, int capacity) {
        this.heap = heap;
        this.addresses = new long[capacity];
        this.refCounts = new int[capacity];
    }

    public void fetch(int[] slots, int count) {
        size = 0;
        for (int i = 0; i < count; i++) addresses[i] = slots[i];
        heap.locate(addresses, count);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            refCounts[i] = ObjectLayout.refs(Memory.getLong(addresses[i]));
            sum += Memory.getLong(addresses[i] + Pages.SLACK_BYTES); // its second cache line
        }
        heap.fetched = sum;
        size = count;
        layoutVersion = heap.layoutVersion();
    }

    public int refCount(int index) {
        return refCounts[Heap.below(size, index, "object of a batch")];
    }

    public long ref(int index, int field) {
        if (layoutVersion != heap.layoutVersion()) throw new HeapAccessException("a batch that is out of date");
        return Memory.getLong(
                addresses[index] + ObjectLayout.refOffset(Heap.below(refCount(index), field, "reference field")));
    }
}

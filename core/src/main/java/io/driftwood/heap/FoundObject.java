package io.driftwood.heap;

import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/** Finds an object once, for a reader that wants its header and then its image. It is good until the heap next changes (H3). */
public final class FoundObject {
    private final Heap heap;
    private long address = Pages.BLANK_ADDRESS;
    private long layoutVersion;

    public FoundObject(Heap heap) {
        this.heap = heap;
    }

    /** As {@link Heap#contains}. */
    public boolean find(long ref) {
        int slot = Refs.slot(ref);
        address = heap.isLocal(ref) && slot < heap.slotCount() ? heap.cells().imageIfOf(slot, Refs.generation(ref)) : 0;
        boolean isFound = address != 0 || heap.contains(ref);
        if (address == 0) address = isFound ? heap.address(slot) : Pages.BLANK_ADDRESS;
        layoutVersion = heap.layoutVersion();
        return isFound;
    }

    public long header() {
        return Memory.getLong(address());
    }

    public void copyImage(Writer out) {
        StoredImages.copy(address(), out);
    }

    private long address() {
        if (layoutVersion != heap.layoutVersion()) throw new HeapAccessException("an object that was found long ago");
        return address;
    }
}

package io.driftwood.heap;

import io.driftwood.wire.Writer;

/**
 * A copy-on-write snapshot: the heap at one instant, written out while it goes on changing. A cursor walks the slots, and a slot ahead of the
 * cursor that is about to change is copied out first. So each slot is written once, in no fixed order.
 */
public final class HeapSnapshot {

    private final Heap heap;
    private final int end;
    private final Bitmap savedEarly = new Bitmap();
    private final CopyOnWriteBuffer copies = new CopyOnWriteBuffer();
    private final long[] ahead = new long[64];
    private int cursor;

    HeapSnapshot(Heap heap) {
        this.heap = heap;
        this.end = heap.slotCount();
    }

    void save(int slot) {
        if (slot < cursor || slot >= end || savedEarly.get(slot)) return;
        savedEarly.set(slot);
        heap.writeSlot(slot, copies.next());
    }

    /** Appends whole slots, and returns whether any are left. */
    public boolean write(Writer out, int targetBytes) {
        int stop = out.length() + targetBytes;
        while (copies.bytes() > 0 && out.length() < stop) copies.moveTo(out);
        for (; cursor < end && out.length() < stop; cursor++) {
            if (cursor % ahead.length == 0) fetchAhead();
            if (!savedEarly.get(cursor)) heap.writeSlot(cursor, out);
        }
        if (cursor < end || copies.bytes() > 0) return true;
        abandon();
        return false;
    }

    void fetch(int word, long bits) {
        if (64 * word < cursor) return;
        int count = 0;
        for (; bits != 0; bits &= bits - 1) ahead[count++] = 64L * word + Long.numberOfTrailingZeros(bits);
        heap.fetchSlots(ahead, count);
    }

    private void fetchAhead() {
        int count = Math.min(ahead.length, end - cursor);
        for (int i = 0; i < count; i++) ahead[i] = cursor + (long) i;
        heap.fetchSlots(ahead, count);
    }

    public int backlogBytes() {
        return (int) Math.min(copies.bytes(), Integer.MAX_VALUE);
    }

    public void abandon() {
        copies.clear();
        heap.end(this);
    }
}

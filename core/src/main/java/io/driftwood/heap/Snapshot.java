package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/**
 * The heap at one instant, written out while it goes on changing. A cursor walks the slots, and a slot ahead of the
 * cursor that is about to change is copied out first. So each slot is written once, in no fixed order.
 */
public final class Snapshot {
    private static final int BACKLOG_CHUNK_BYTES = 64 << 10;

    private final Heap heap;
    private final int end;
    private final Bitmap savedEarly = new Bitmap();
    private final ArrayDeque<Writer> backlog = new ArrayDeque<>();
    private final long[] ahead = new long[64];
    private int backlogBytes;
    private int cursor;

    Snapshot(Heap heap) {
        this.heap = heap;
        this.end = heap.slotCount();
    }

    void save(int slot) {
        if (slot < cursor || slot >= end || savedEarly.get(slot)) return;
        savedEarly.set(slot);
        if (backlog.isEmpty() || backlog.getLast().length() >= BACKLOG_CHUNK_BYTES) backlog.add(new Writer(1024));
        Writer out = backlog.getLast();
        backlogBytes -= out.length();
        heap.writeSlot(slot, out);
        backlogBytes += out.length();
    }

    /** Appends whole slots, and returns whether any are left. */
    public boolean write(Writer out, int targetBytes) {
        int stop = out.length() + targetBytes;
        while (!backlog.isEmpty() && out.length() < stop) {
            Writer saved = backlog.remove();
            out.raw(saved.array(), 0, saved.length());
            backlogBytes -= saved.length();
        }
        for (; cursor < end && out.length() < stop; cursor++) {
            if (cursor % ahead.length == 0) fetchAhead();
            if (!savedEarly.get(cursor)) heap.writeSlot(cursor, out);
        }
        if (cursor < end || !backlog.isEmpty()) return true;
        abandon();
        return false;
    }

    private void fetchAhead() {
        int count = Math.min(ahead.length, end - cursor);
        for (int i = 0; i < count; i++) ahead[i] = cursor + (long) i;
        heap.fetchSlots(ahead, count);
    }

    public int backlogBytes() {
        return backlogBytes;
    }

    public void abandon() {
        heap.end(this);
    }
}

package io.driftwood.collector;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.heap.Memory;
import io.driftwood.wire.Image;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Follows local edges in slices, without recursion, and hands remote ones on. Both kinds of collection use one. */
final class Tracer {
    private static final int MAX_STACK = 1 << 14;

    /** Objects are fetched this many at a time, so that their cache misses overlap. */
    private static final int BATCH = 64;

    /** An object with more references than this is scanned a piece at a time. */
    private static final int PIECE = 256;

    private final Heap heap;
    private final LongConsumer remote;
    final Bitmap marked = new Bitmap();

    /** Grey objects that are not on the stack: the roots at first, and whatever overflows. None is below the cursor. */
    private final Bitmap backlog = new Bitmap();

    private int backlogCursor = -1;
    private int[] stack = new int[BATCH];
    private int depth;
    private final int[] batch = new int[BATCH];
    private final long[] addresses = new long[BATCH];

    /** Q2: old garbage is a seed of every partial cycle, and its stale edges must not keep the slots' new objects. */
    boolean scansGarbage;

    private int wideSlot = -1;
    private int wideField;

    Tracer(Heap heap, LongConsumer remote) {
        this.heap = heap;
        this.remote = remote;
    }

    /** Starts afresh, given the slots to scan, and those taken as live without a scan. */
    void begin(Bitmap grey, Bitmap black) {
        // A free slot counts as marked, as whatever is born in it will be.
        marked.copyFrom(heap.live());
        marked.invert(heap.words());
        marked.or(black);
        backlog.copyFrom(grey);
        backlog.and(heap.live());
        backlog.andNot(black);
        marked.or(backlog);
        backlogCursor = 0;
        depth = 0;
        wideSlot = -1;
    }

    boolean hasGrey() {
        return depth > 0 || wideSlot >= 0 || backlogCursor >= 0;
    }

    /** Turns an object grey, unless it is marked already. */
    void shade(int slot) {
        if (marked.get(slot)) return;
        marked.set(slot);
        push(slot);
    }

    private void push(int slot) {
        if (depth == stack.length) {
            if (depth == MAX_STACK) {
                postpone(slot);
                return;
            }
            stack = Arrays.copyOf(stack, 2 * depth);
        }
        stack[depth++] = slot;
    }

    private void postpone(int slot) {
        backlog.set(slot);
        if (backlogCursor < 0 || slot < backlogCursor) backlogCursor = slot;
    }

    /** Scans until about so many objects and references have been visited, or nothing is grey. */
    void scan(int budget) {
        while (budget > 0 && hasGrey()) budget -= wideSlot >= 0 ? scanWide(budget) : scanBatch(budget);
    }

    private int scanBatch(int budget) {
        int count = fillBatch(Math.min(BATCH, budget));
        for (int i = 0; i < count; i++) addresses[i] = batch[i];
        heap.fetchSlots(addresses, count);
        int work = count;
        for (int i = 0; i < count; i++) {
            int refs = Image.refs(Memory.getLong(addresses[i]));
            if (refs <= PIECE) {
                scanFields(addresses[i], 0, refs);
                work += refs;
            } else if (wideSlot < 0) {
                wideSlot = batch[i];
                wideField = 0;
            } else {
                postpone(batch[i]);
            }
        }
        return work;
    }

    private int fillBatch(int most) {
        int count = 0;
        while (count < most && depth > 0) batch[count++] = stack[--depth];
        // The backlog waits for an empty stack, or a wide object that was put back would be fetched again and again.
        if (count > 0) return count;
        while (count < most && backlogCursor >= 0) {
            backlogCursor = backlog.next(backlogCursor);
            if (backlogCursor < 0) break;
            backlog.clear(backlogCursor);
            batch[count++] = backlogCursor;
        }
        return count;
    }

    /** The object may have moved or changed shape since the last piece. What it lost has been through the barrier. */
    private int scanWide(int budget) {
        long address = heap.address(wideSlot);
        int refs = Image.refs(Memory.getLong(address));
        int from = wideField;
        wideField = Math.min(refs, from + Math.min(PIECE, budget));
        scanFields(address, from, wideField);
        if (wideField == refs) wideSlot = -1;
        return Math.max(1, wideField - from);
    }

    private void scanFields(long address, int from, int to) {
        for (int field = from; field < to; field++) {
            long ref = Memory.getLong(address + Image.refOffset(field));
            if (!heap.isLocal(ref)) {
                if (ref != Refs.NULL) remote.accept(ref);
            } else if (Refs.slot(ref) < heap.slotCount()) {
                // Its generation costs a cache miss. Only garbage has stale local edges, and keeping is safe.
                if (!scansGarbage || !marked.get(Refs.slot(ref)) && heap.contains(ref)) shade(Refs.slot(ref));
            }
        }
    }

    long residentBytes() {
        return marked.sizeBytes() + backlog.sizeBytes();
    }
}

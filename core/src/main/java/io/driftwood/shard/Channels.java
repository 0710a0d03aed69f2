package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Image;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;

/**
 * T2. A channel is a linked queue of ordinary objects, so a message in flight is an ordinary edge and the collector
 * needs no rule for it.
 */
final class Channels {
    private static final long HEADER = Image.header(Image.CHANNEL, 2, 2, 0);
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int LENGTH = Image.longOffset(HEADER, 0);
    private static final int CAPACITY = Image.longOffset(HEADER, 1);
    private static final int NEXT = 0;
    private static final int MESSAGE = 1;

    private final Heap heap;
    private final Mutator mutator;

    Channels(Heap heap, Mutator mutator) {
        this.heap = heap;
        this.mutator = mutator;
    }

    void open(long blank, int capacity) {
        if (capacity <= 0) throw new Failure("a channel's capacity must be positive");
        mutator.setLong(mutator.fill(blank, Image.CHANNEL, 2, 2), CAPACITY, capacity);
    }

    void send(long ref, long message) {
        int channel = channel(ref);
        if (message == Refs.NULL) throw new Failure("a message cannot be null");
        long length = heap.get(channel, LENGTH);
        if (length == heap.get(channel, CAPACITY)) throw new Failure(Outcome.CHANNEL_FULL, length);
        long cell = mutator.create();
        mutator.setRef(mutator.fill(cell, Image.CELL, 2, 0), MESSAGE, message);
        if (length == 0) mutator.setRef(channel, FIRST, cell);
        else mutator.setRef(cell(channel, LAST), NEXT, cell);
        mutator.setRef(channel, LAST, cell);
        mutator.setLong(channel, LENGTH, length + 1);
    }

    /** Null if there is no message. */
    long take(long ref) {
        int channel = channel(ref);
        long length = heap.get(channel, LENGTH);
        if (length == 0) return Refs.NULL;
        int cell = cell(channel, FIRST);
        mutator.setRef(channel, FIRST, mutator.getRef(cell, NEXT));
        if (length == 1) mutator.setRef(channel, LAST, Refs.NULL);
        // Or one exported cell (L4) would keep every later one from local collection.
        mutator.setRef(cell, NEXT, Refs.NULL);
        mutator.setLong(channel, LENGTH, length - 1);
        return mutator.getRef(cell, MESSAGE);
    }

    /** Whether there is anything to wait for: true only of a channel that is empty. */
    boolean isEmpty(long ref) {
        return heap.contains(ref) && heap.header(Refs.slot(ref)) == HEADER && heap.get(Refs.slot(ref), LENGTH) == 0;
    }

    private int channel(long ref) {
        int slot = mutator.readable(ref);
        if (heap.header(slot) != HEADER) throw new Failure(Refs.format(ref) + " is not a channel");
        return slot;
    }

    /** A channel that is garbage can have lost its cells already, and a forged reference can still name it. */
    private int cell(int channel, int field) {
        return mutator.readable(mutator.getRef(channel, field));
    }
}

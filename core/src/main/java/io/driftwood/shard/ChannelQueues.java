package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/**
 * T2. A channel is a linked queue of ordinary objects, so a message in flight is an ordinary edge and the collector
 * needs no rule for it.
 *
 * <p>Only this class can touch the queue. Its cells have a type of the runtime's, and so has a message for as long as it
 * waits, which makes every other operation refuse them, however it came by their references.
 */
final class ChannelQueues {
    // A channel's references, and its longs.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int LENGTH = 0;
    private static final int CAPACITY = 1;

    // A cell's.
    private static final int NEXT = 0;
    private static final int MESSAGE = 1;
    private static final int MESSAGE_TYPE = 0;

    private final Heap heap;
    private final Mutator mutator;

    ChannelQueues(Heap heap, Mutator mutator) {
        this.heap = heap;
        this.mutator = mutator;
    }

    void open(long blank, int capacity) {
        if (capacity <= 0) throw new RequestFailure("a channel's capacity must be positive");
        mutator.setLong(mutator.fill(blank, ObjectLayout.CHANNEL, 2, 2), CAPACITY, capacity);
    }

    void send(long ref, long message) {
        int channel = channel(ref);
        int body = body(message);
        long length = heap.getLong(channel, LENGTH);
        long capacity = heap.getLong(channel, CAPACITY);
        if (length >= capacity) throw new RequestFailure(Outcome.CHANNEL_FULL, capacity);
        long newLast = cellFor(body);
        if (length == 0) mutator.setRef(channel, FIRST, newLast);
        else mutator.setRef(part(channel, LAST), NEXT, newLast);
        mutator.setRef(channel, LAST, newLast);
        mutator.setLong(channel, LENGTH, length + 1);
    }

    /** Undoes a take. Senders may have used its room since, so this alone can pass the capacity. */
    void putBack(long ref, long message) {
        int channel = channel(ref);
        long newFirst = cellFor(body(message));
        long length = heap.getLong(channel, LENGTH);
        if (length == 0) mutator.setRef(channel, LAST, newFirst);
        else mutator.setRef(Refs.slot(newFirst), NEXT, heap.refAt(part(channel, FIRST)));
        mutator.setRef(channel, FIRST, newFirst);
        mutator.setLong(channel, LENGTH, length + 1);
    }

    private int body(long message) {
        int body = mutator.writable(message);
        if (heap.type(body) > ObjectLayout.MAX_USER_TYPE)
            throw new RequestFailure(Refs.format(message) + " cannot be a message");
        return body;
    }

    private long cellFor(int body) {
        long ref = mutator.create();
        int cell = mutator.fill(ref, ObjectLayout.CELL, 2, 1);
        mutator.setRef(cell, MESSAGE, heap.refAt(body));
        mutator.setLong(cell, MESSAGE_TYPE, heap.type(body));
        mutator.setType(body, ObjectLayout.MESSAGE);
        return ref;
    }

    /** Null if there is no message. */
    long take(long ref) {
        int channel = channel(ref);
        long length = heap.getLong(channel, LENGTH);
        if (length == 0) return Refs.NULL;
        int cell = part(channel, FIRST);
        mutator.setType(part(cell, MESSAGE), (int) heap.getLong(cell, MESSAGE_TYPE));
        mutator.setRef(channel, FIRST, heap.getRef(cell, NEXT));
        if (length == 1) mutator.setRef(channel, LAST, Refs.NULL);
        // Or one exported cell (L4) would keep every later one from local collection.
        mutator.setRef(cell, NEXT, Refs.NULL);
        mutator.setLong(channel, LENGTH, length - 1);
        return heap.getRef(cell, MESSAGE);
    }

    /** The image that programs are shown: the longs without the references. */
    void writePublicImage(int channel, Writer out) {
        out.i64(ObjectLayout.header(ObjectLayout.CHANNEL, 0, 2, 0));
        out.i64(heap.getLong(channel, LENGTH)).i64(heap.getLong(channel, CAPACITY));
    }

    int typeOfMessageIn(int cell) {
        return (int) heap.getLong(cell, MESSAGE_TYPE);
    }

    /** Whether there is anything to wait for: true only of a channel that is empty. */
    boolean isEmpty(long ref) {
        int slot = Refs.slot(ref);
        return heap.contains(ref) && heap.type(slot) == ObjectLayout.CHANNEL && heap.getLong(slot, LENGTH) == 0;
    }

    private int channel(long ref) {
        int slot = mutator.readable(ref);
        if (heap.type(slot) != ObjectLayout.CHANNEL) throw new RequestFailure(Refs.format(ref) + " is not a channel");
        return slot;
    }

    /** A channel that is garbage can have lost its parts already, and a forged reference can still name it. */
    private int part(int holder, int field) {
        return mutator.existing(heap.getRef(holder, field));
    }
}

package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.function.IntPredicate;

/**
 * T2. A channel is a linked queue of ordinary objects, so a message in flight is an ordinary edge and the collector
 * needs no rule for it.
 *
 * <p>Only this class can touch the queue. Its cells have a type of the runtime's, and so has a message for as long as it
 * waits, which makes every other operation refuse them, however it came by their references.
 *
 * <p>A message that a program took for nobody may be kept back for it, at the head of the queue. The program must take it again to
 * hand it over. So if it dies first, the message has reached no caller, and can go to another.
 */
final class ChannelQueues {
    /** No program has this id. */
    static final int ANYBODY = 0;

    static final int WORK_BYTES_PER_CELL = 8;

    /** M4: how far into a queue a message can be kept from others. */
    private static final int MAX_KEPT = 4096;

    // A channel's references, and its longs.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int LENGTH = 0;
    private static final int CAPACITY = 1;

    // A cell's.
    private static final int NEXT = 0;
    private static final int MESSAGE = 1;
    /** The message's type, and in the upper half the program that it is kept for. */
    private static final int LABEL = 0;

    private final Heap heap;
    private final Mutator mutator;
    private final IntPredicate isFenced;

    ChannelQueues(Heap heap, Mutator mutator, IntPredicate isFenced) {
        this.isFenced = isFenced;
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
        long newLast = cellFor(body, ANYBODY);
        if (length == 0) mutator.setRef(channel, FIRST, newLast);
        else mutator.setRef(part(channel, LAST), NEXT, newLast);
        mutator.setRef(channel, LAST, newLast);
        mutator.setLong(channel, LENGTH, length + 1);
    }

    /** Undoes a take. Senders may have used its room since, so this alone can pass the capacity. */
    void putBack(long ref, long message, int keeper) {
        int channel = channel(ref);
        long newFirst = cellFor(body(message), keeper);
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

    private long cellFor(int body, int keeper) {
        long ref = mutator.create();
        int cell = mutator.fill(ref, ObjectLayout.CELL, 2, 1);
        mutator.setRef(cell, MESSAGE, heap.refAt(body));
        mutator.setLong(cell, LABEL, ((long) keeper << 32) | heap.type(body));
        mutator.setType(body, ObjectLayout.MESSAGE);
        return ref;
    }

    /** Null if there is no message for this program. */
    long take(long ref, int program) {
        int channel = channel(ref);
        long length = heap.getLong(channel, LENGTH);
        int passed = countKeptFrom(ref, program);
        if (passed > 0) mutator.charge(passed * WORK_BYTES_PER_CELL);
        if (passed == length) return Refs.NULL;
        int before = channel;
        int link = FIRST;
        for (int i = 0; i < passed; i++) {
            before = part(before, link);
            link = NEXT;
        }
        int cell = part(before, link);
        mutator.setType(part(cell, MESSAGE), typeIn(cell));
        mutator.setRef(before, link, heap.getRef(cell, NEXT));
        if (passed == length - 1) mutator.setRef(channel, LAST, passed == 0 ? Refs.NULL : heap.refAt(before));
        // Or one exported cell (L4) would keep every later one from local collection.
        mutator.setRef(cell, NEXT, Refs.NULL);
        mutator.setLong(channel, LENGTH, length - 1);
        return heap.getRef(cell, MESSAGE);
    }

    void release(long ref, int program) {
        long cell = heap.getRef(channel(ref), FIRST);
        int count = 0;
        for (; count < MAX_KEPT && heap.contains(cell); count++) {
            if (keeperOf(cell) == program) mutator.setLong(Refs.slot(cell), LABEL, typeIn(Refs.slot(cell)));
            cell = next(cell);
        }
        mutator.charge(count * WORK_BYTES_PER_CELL);
    }

    /** How many messages at the head of a channel are kept for other programs. */
    int countKeptFrom(long channel, int program) {
        long cell = heap.getRef(Refs.slot(channel), FIRST);
        int count = 0;
        for (; count < MAX_KEPT && heap.contains(cell); count++) {
            int keeper = keeperOf(cell);
            if (keeper == ANYBODY || keeper == program || isFenced.test(keeper)) break;
            cell = next(cell);
        }
        return count;
    }

    private int typeIn(int cell) {
        return (int) heap.getLong(cell, LABEL);
    }

    private int keeperOf(long cell) {
        return (int) (heap.getLong(Refs.slot(cell), LABEL) >>> 32);
    }

    private long next(long cell) {
        return heap.getRef(Refs.slot(cell), NEXT);
    }

    /** The image that programs are shown: the longs without the references. */
    void writePublicImage(int channel, Writer out) {
        out.i64(ObjectLayout.header(ObjectLayout.CHANNEL, 0, 2, 0));
        out.i64(heap.getLong(channel, LENGTH)).i64(heap.getLong(channel, CAPACITY));
    }

    long length(long channel) {
        return heap.getLong(Refs.slot(channel), LENGTH);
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

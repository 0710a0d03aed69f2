package io.driftwood.shard;

import io.driftwood.collector.Collector;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Image;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Every change that a request makes to objects goes through here, so that none misses the barrier and all can be taken
 * back if a later operation of the request fails. What the barrier kept is not taken back, which only errs on the side
 * of keeping.
 */
final class Mutator {
    private static final int MAX_REWRITTEN_BYTES = Limit.REWRITTEN_BYTES.max();

    private enum Change {
        CREATED,
        PUT,
        FILLED,
        REPLACED,
        OTHER
    }

    private static final Change[] CHANGES = Change.values();
    private static final byte[] BLANK =
            new Writer().i64(Image.header(Image.BLANK, 0, 0, 0)).toArray();

    private final Heap heap;
    private final Collector collector;
    private long limitBytes;

    /** Two words for each change: {@code | offset: 29 | change: 3 | slot: 32 |} and the old value. */
    private long[] undo = new long[64];

    private int undoLength;
    private final List<Runnable> otherUndo = new ArrayList<>();
    private Writer saved = new Writer();
    private Writer scratch = new Writer();

    /** What this request has cost beyond its own bytes and its results: all that it rewrote or took back. */
    private int workBytes;

    Mutator(Heap heap, Collector collector) {
        this.heap = heap;
        this.collector = collector;
    }

    void setLimit(long bytes) {
        limitBytes = bytes;
    }

    /** The slot of an object that a program may read. */
    int readable(long ref) {
        if (!heap.contains(ref)) throw missing(ref);
        int slot = Refs.slot(ref);
        if (Image.type(heap.header(slot)) == Image.FORWARDER) throw new Failure(Outcome.MOVED, ref, getRef(slot, 0));
        return slot;
    }

    /** T4: a frozen object can still be read, because its copy is known to nobody until it is a forwarder. */
    int writable(long ref) {
        int slot = readable(ref);
        if (heap.isFrozen(slot)) throw new Failure(Outcome.FROZEN);
        return slot;
    }

    Failure missing(long ref) {
        return heap.isLocal(ref)
                ? new Failure(Outcome.FREED, ref)
                : new Failure(Refs.format(ref) + " is not an object of shard " + heap.shard());
    }

    long getRef(int slot, int field) {
        return heap.get(slot, Image.refOffset(field));
    }

    long create() {
        if (!heap.hasRoomToCreate(limitBytes)) throw new Failure(Outcome.HEAP_FULL, limitBytes);
        long ref = heap.create();
        collector.born(Refs.slot(ref));
        remember(Change.CREATED, Refs.slot(ref), 0, 0);
        return ref;
    }

    /** Gives a blank object its image. */
    void fill(int slot, byte[] image, int at, int size) {
        if (!heap.hasRoomToReplace(slot, size, limitBytes)) throw new Failure(Outcome.HEAP_FULL, limitBytes);
        heap.replace(slot, image, at, size);
        remember(Change.FILLED, slot, 0, 0);
    }

    /** Makes one of the runtime's own objects, with two references and two longs at most, all zero. */
    int fill(long blank, int type, int refs, int longs) {
        scratch.truncate(0).i64(Image.header(type, refs, longs, 0));
        for (int i = 0; i < refs + longs; i++) scratch.i64(0);
        fill(Refs.slot(blank), scratch.array(), 0, scratch.length());
        return Refs.slot(blank);
    }

    void setLong(int slot, int offset, long value) {
        remember(Change.PUT, slot, offset, heap.get(slot, offset));
        heap.put(slot, offset, value);
    }

    void setRef(int slot, int field, long ref) {
        long old = getRef(slot, field);
        if (old == ref) return;
        collector.removed(slot, old);
        setLong(slot, Image.refOffset(field), ref);
    }

    void setBlob(int slot, int blob, byte[] bytes, int at, int length) {
        int old = save(slot);
        byte[] image = saved.array();
        long header = Bytes.i64(image, old);
        int from = Image.blobOffset(image, old, blob);
        int to = Image.blobOffset(image, old, blob + 1);
        scratch.truncate(0)
                .raw(image, old, from)
                .raw(bytes, at, length)
                .raw(image, old + to, saved.length() - old - to);
        for (int later = blob; later < Image.blobs(header); later++) {
            int end = Image.endOffset(header, later);
            Bytes.putI32(scratch.array(), end, Bytes.i32(scratch.array(), end) + length - (to - from));
        }
        replaceWithScratch(slot, old);
    }

    /** Adds empty fields after the existing ones of each kind. */
    void grow(int slot, long newHeader) {
        int old = save(slot);
        byte[] image = saved.array();
        long header = Bytes.i64(image, old);
        int dataBytes = saved.length() - old - Image.dataOffset(header);
        scratch.truncate(0).i64(newHeader).raw(image, old + Image.refOffset(0), 8 * Image.refs(header));
        for (int i = Image.refs(header); i < Image.refs(newHeader); i++) scratch.i64(Refs.NULL);
        scratch.raw(image, old + Image.longOffset(header, 0), 8 * Image.longs(header));
        for (int i = Image.longs(header); i < Image.longs(newHeader); i++) scratch.i64(0);
        scratch.raw(image, old + Image.endOffset(header, 0), 4 * Image.blobs(header));
        for (int i = Image.blobs(header); i < Image.blobs(newHeader); i++) scratch.i32(dataBytes);
        scratch.raw(image, old + Image.dataOffset(header), dataBytes);
        replaceWithScratch(slot, old);
    }

    private int save(int slot) {
        int at = saved.length();
        if (workBytes > MAX_REWRITTEN_BYTES) throw new Failure(Limit.REWRITTEN_BYTES.exceededBy(workBytes));
        heap.copyImage(slot, saved);
        return at;
    }

    private void replaceWithScratch(int slot, int savedAt) {
        int size = scratch.length();
        workBytes += Math.max(size, saved.length() - savedAt);
        if (size > Image.MAX_BYTES) throw new Failure(Limit.OBJECT_BYTES.exceededBy(size));
        if (!heap.hasRoomToReplace(slot, size, limitBytes)) throw new Failure(Outcome.HEAP_FULL, limitBytes);
        heap.replace(slot, scratch.array(), 0, size);
        remember(Change.REPLACED, slot, savedAt, saved.length() - savedAt);
    }

    /** For a change to something other than an object. */
    void onRollback(Runnable takeBack) {
        otherUndo.add(takeBack);
        remember(Change.OTHER, 0, 0, 0);
    }

    private void remember(Change change, int slot, int offset, long old) {
        if (undoLength == undo.length) undo = Arrays.copyOf(undo, 2 * undoLength);
        undo[undoLength++] = (long) offset << 35 | (long) change.ordinal() << 32 | slot;
        undo[undoLength++] = old;
    }

    void rollBack() {
        workBytes += 8 * undoLength;
        while (undoLength > 0) {
            long old = undo[--undoLength];
            long change = undo[--undoLength];
            int slot = (int) change;
            int offset = (int) (change >>> 35);
            switch (CHANGES[(int) (change >>> 32) & 7]) {
                case CREATED -> heap.free(slot);
                case PUT -> heap.put(slot, offset, old);
                case FILLED -> heap.replace(slot, BLANK, 0, BLANK.length);
                case REPLACED -> heap.replace(slot, saved.array(), offset, (int) old);
                case OTHER -> otherUndo.removeLast().run();
            }
        }
    }

    /** Ends a request, making its changes final. Returns its work, in bytes. */
    int finish() {
        undoLength = 0;
        otherUndo.clear();
        int spentBytes = workBytes;
        workBytes = 0;
        if (spentBytes > 64 << 10) {
            saved = new Writer();
            scratch = new Writer();
        }
        saved.truncate(0);
        return spentBytes;
    }
}

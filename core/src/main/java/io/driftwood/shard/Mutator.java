package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.heap.UndoLog;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;

/**
 * Every change that a request makes to objects goes through here, so that all can be taken back
 * if a later operation of the request fails. What the barrier kept is not taken back, which only errs on the side
 * of keeping.
 */
final class Mutator {
    private static final int MAX_REWRITTEN_BYTES = Limit.REWRITTEN_BYTES.max();

    private static final int WORK_BYTES_PER_UNDO = 16;

    private static final int OVERDRAFT_PART = 32;
    private static final long MAX_OVERDRAFT_BYTES = 8 << 20;

    private final Heap heap;
    private final ShardCollector collector;
    private final UndoLog undo;
    private final LockTable locks;
    private long limitBytes;
    private long overdraftBytes;

    /** An object that is being rewritten, before and after. */
    private Writer before = new Writer();

    private Writer scratch = new Writer();

    /** What this request has cost beyond its own bytes and its results: all that it rewrote or took back. */
    private int workBytes;

    /** What its before-images have cost. The bound on locked bytes is their limit, so a write's is the same on any shard. */
    private int copiedBytes;

    Mutator(Heap heap, ShardCollector collector, LockTable locks) {
        this.locks = locks;
        this.heap = heap;
        this.collector = collector;
        this.undo = new UndoLog(heap);
    }

    void setLimit(long bytes) {
        limitBytes = bytes;
    }

    long limitBytes() {
        return limitBytes;
    }

    /** Lets a change pass the limit. Only by so much, since any program can ask for one, as often as it likes. */
    void withOverdraft(Runnable change) {
        overdraftBytes = Math.min(limitBytes / OVERDRAFT_PART, MAX_OVERDRAFT_BYTES);
        try {
            change.run();
        } finally {
            overdraftBytes = 0;
        }
    }

    /** The slot of an object that a program may read. T2: references can be guessed, so a channel's parts are refused. */
    int readable(long ref) {
        int slot = existing(ref);
        int type = heap.type(slot);
        checkSettled(ref, type);
        if (isReadable(type)) return slot;
        if (type == ObjectLayout.FORWARDER) throw new RequestFailure(Outcome.MOVED, ref, heap.getRef(slot, 0));
        throw new RequestFailure(Refs.format(ref) + " is part of a channel or a transaction");
    }

    /** X4, X7: a call waits while a transaction's outcome is on its way to an object. */
    void checkSettled(long ref, int type) {
        if (type == ObjectLayout.BLANK) throw new RequestFailure(Outcome.UNDELIVERED);
        locks.checkReadable(ref);
    }

    static boolean isReadable(int type) {
        return type <= ObjectLayout.MAX_USER_TYPE || type == ObjectLayout.CHANNEL;
    }

    int existing(long ref) {
        if (!heap.contains(ref)) throw missing(ref);
        return Refs.slot(ref);
    }

    /** T4: a frozen object can still be read, because its copy is known to nobody until it is a forwarder. */
    int writable(long ref) {
        int slot = readable(ref);
        if (heap.isFrozen(slot)) throw new RequestFailure(Outcome.FROZEN);
        locks.checkUnread(ref);
        return slot;
    }

    RequestFailure missing(long ref) {
        return heap.isLocal(ref)
                ? new RequestFailure(Outcome.FREED, ref)
                : new RequestFailure(Refs.format(ref) + " is not an object of shard " + heap.shard());
    }

    long create() {
        if (!heap.hasRoomToCreate(limitBytes + overdraftBytes)) throw new RequestFailure(Outcome.HEAP_FULL, limitBytes);
        long ref = undo.create();
        collector.onAllocate(Refs.slot(ref));
        return ref;
    }

    /** Gives a blank object its image. Even one that this request has just made may be filled already, by a guessed reference. */
    void fill(int slot, byte[] image, int at, int size) {
        if (heap.type(slot) != ObjectLayout.BLANK)
            throw new RequestFailure(Refs.format(heap.refAt(slot)) + " has been filled already");
        replace(slot, image, at, size);
    }

    private void replace(int slot, byte[] image, int at, int size) {
        if (!heap.hasRoomToReplace(slot, size, limitBytes + overdraftBytes))
            throw new RequestFailure(Outcome.HEAP_FULL, limitBytes);
        collector.edges().replace(undo, slot, image, at, size);
    }

    /** Makes one of the runtime's own objects, with two references and two longs at most, all zero. */
    int fill(long blank, int type, int refs, int longs) {
        scratch.truncate(0).i64(ObjectLayout.header(type, refs, longs, 0));
        for (int i = 0; i < refs + longs; i++) scratch.i64(0);
        fill(Refs.slot(blank), scratch.array(), 0, scratch.length());
        return Refs.slot(blank);
    }

    void setLong(int slot, int field, long value) {
        undo.setLong(slot, field, value);
    }

    void setType(int slot, int type) {
        undo.setType(slot, type);
    }

    void setRef(int slot, int field, long ref) {
        if (heap.getRef(slot, field) != ref) collector.edges().setRef(undo, slot, field, ref);
    }

    /** Puts a reference in place of a name, in an image that this request has just put in. To undo that is to undo this (H4). */
    void bind(int slot, int field, long ref) {
        collector.edges().setRef(slot, field, ref);
    }

    void setBlob(int slot, int blob, byte[] bytes, int at, int length) {
        ObjectLayout.writeWithBlob(beginRewrite(slot), blob, bytes, at, length, scratch);
        endRewrite(slot);
    }

    /** Adds empty fields after the existing ones of each kind. */
    void grow(int slot, long newHeader) {
        ObjectLayout.writeGrown(beginRewrite(slot), newHeader, scratch);
        endRewrite(slot);
    }

    void insertEntry(int table, int entry, byte[] key, int at, int length, long value) {
        TableLayout.writeWith(beginRewrite(table), entry, key, at, length, value, scratch);
        endRewrite(table);
    }

    void removeEntry(int table, int entry) {
        TableLayout.writeWithout(beginRewrite(table), entry, scratch);
        endRewrite(table);
    }

    void setImage(int slot, byte[] image, int at, int size) {
        beginRewrite(slot);
        scratch.raw(image, at, size);
        endRewrite(slot);
    }

    /** Makes a copy of an object, with another type. */
    long copy(int slot, int type) {
        byte[] image = beginRewrite(slot);
        Bytes.putI64(image, 0, ObjectLayout.withType(Bytes.i64(image, 0), type));
        copiedBytes += before.length();
        long copy = create();
        replace(Refs.slot(copy), image, 0, before.length());
        return copy;
    }

    /** Returns the object's image. Its next one is to be written to {@link #scratch}. */
    private byte[] beginRewrite(int slot) {
        charge(0);
        heap.copyImage(slot, before.truncate(0));
        scratch.truncate(0);
        return before.array();
    }

    private void endRewrite(int slot) {
        int size = scratch.length();
        workBytes += Math.max(size, before.length());
        if (size > ObjectLayout.MAX_BYTES) throw new RequestFailure(Limit.OBJECT_BYTES.exceededBy(size));
        replace(slot, scratch.array(), 0, size);
    }

    /** Counts more work, unless the request has had its share. */
    void charge(int bytes) {
        if (workBytes > MAX_REWRITTEN_BYTES) throw new RequestFailure(Limit.REWRITTEN_BYTES.exceededBy(workBytes));
        workBytes += bytes;
    }

    /** For a change to something other than an object. */
    void onRollback(Runnable takeBack) {
        undo.onRollback(takeBack);
    }

    void rollBack() {
        workBytes += WORK_BYTES_PER_UNDO * undo.size();
        undo.rollBack();
    }

    /** Ends a request, making its changes final. Returns its work, in bytes. */
    int finish() {
        undo.commit();
        int spentBytes = workBytes + copiedBytes;
        workBytes = 0;
        copiedBytes = 0;
        if (spentBytes > 64 << 10) {
            before = new Writer();
            scratch = new Writer();
        }
        return spentBytes;
    }
}

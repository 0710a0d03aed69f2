package io.driftwood.shard.access;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.heap.UndoLog;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Says what a request may do to an object. Every change that a batch makes goes through here too, so that all can be taken back
 * if a later operation fails. What the barrier kept is not taken back, which only errs on the side
 * of keeping.
 */
public final class Mutator {
    private static final int MAX_REWRITTEN_BYTES = Limit.REWRITTEN_BYTES.max();

    private static final int WORK_BYTES_PER_UNDO = 16;

    private static final int OVERDRAFT_PART = 32;
    private static final long MAX_OVERDRAFT_BYTES = 8 << 20;

    private final Heap heap;
    private final ShardCollector collector;
    private final UndoLog undo;
    private final LockTable locks;
    private final ClaimTable claims;
    private long limitBytes;
    private boolean isReadOnly;
    private long overdraftBytes;
    private long blanksMet;

    /** Null unless a leader is sampling this request. */
    public @Nullable Touches touches;

    /** An object that is being rewritten, before and after. */
    private Writer before = new Writer();

    private Writer scratch = new Writer();

    /** What this request has cost beyond its own bytes and its results: all that it rewrote or took back. */
    private int workBytes;

    /** How many rows of the shard's tables it has added or removed. */
    private int changedRows;

    public Mutator(Heap heap, ShardCollector collector, LockTable locks, ClaimTable claims) {
        this.locks = locks;
        this.claims = claims;
        this.heap = heap;
        this.collector = collector;
        this.undo = new UndoLog(heap);
    }

    /** For a backup that is being read. A transaction that only reads can still take its locks. */
    public void makeReadOnly() {
        isReadOnly = true;
    }

    public boolean isReadOnly() {
        return isReadOnly;
    }

    public void checkWritable() {
        if (isReadOnly) throw new RequestFailure("a backup can only be read");
    }

    public void setLimit(long bytes) {
        limitBytes = bytes;
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** How large the heap may grow just now. X5: a decision can't be refused, so its room is kept for it. */
    private long mostBytes() {
        return limitBytes + overdraftBytes - locks.reservedBytes();
    }

    public long roomBytes() {
        return mostBytes() - heap.bytes();
    }

    /** What does not grow always has room. */
    public void checkRoomFor(long bytes) {
        if (bytes > 0 && bytes > roomBytes()) throw full();
    }

    public RequestFailure full() {
        return new RequestFailure(Outcome.HEAP_FULL, limitBytes);
    }

    public long mostOverdraftBytes() {
        return Math.min(limitBytes / OVERDRAFT_PART, MAX_OVERDRAFT_BYTES);
    }

    /** Lets a change pass the limit. Only by so much, since any program can ask for one, as often as it likes. */
    public void withOverdraft(Runnable change) {
        overdraftBytes = mostOverdraftBytes();
        try {
            change.run();
        } finally {
            overdraftBytes = 0;
        }
    }

    /** The slot of an object that a program may read. T2: references can be guessed, so a channel's parts are refused. */
    public int readable(long ref) {
        int slot = readableByKey(ref);
        locks.checkReadable(ref);
        return slot;
    }

    /** X12: the same for one who reads only a long, or a key whose lock it checks. */
    public int readableByKey(long ref) {
        int slot = existing(ref);
        int type = heap.type(slot);
        checkDelivered(type);
        locks.checkReadableByKey(ref);
        if (isReadable(type)) return slot;
        if (type == ObjectLayout.FORWARDER)
            throw new RequestFailure(Outcome.MOVED, ref, ForwarderLayout.targetOf(heap, ref));
        throw new RequestFailure(Refs.format(ref) + " is part of a channel or a transaction");
    }

    /** X4, X7: a call waits while a transaction's outcome is on its way to an object. */
    public void checkSettled(long ref, int type) {
        if (touches != null) touches.read(ref);
        checkDelivered(type);
        locks.checkReadable(ref);
    }

    private void checkDelivered(int type) {
        if (type == ObjectLayout.BLANK) {
            blanksMet++;
            throw new RequestFailure(Outcome.UNDELIVERED);
        }
    }

    /** How many requests this member has refused for a blank. It is not replicated. */
    public long blanksMet() {
        return blanksMet;
    }

    public static boolean isReadable(int type) {
        return type <= ObjectLayout.MAX_USER_TYPE || type == ObjectLayout.CHANNEL;
    }

    public int existing(long ref) {
        if (!heap.find(ref)) throw missing(ref);
        if (touches != null) touches.read(ref);
        return Refs.slot(ref);
    }

    /** The slot of an object that nothing but a pending add (X10) keeps from migrating. */
    public int movable(long ref) {
        int slot = unfrozen(ref, readable(ref));
        locks.checkUnread(ref);
        locks.checkNoKeysLocked(ref);
        return slot;
    }

    /** The slot of an object whose fields a program may set. */
    public int editable(long ref, boolean ignoresClaims) {
        int slot = checkMutable(ref, movable(ref));
        if (!ignoresClaims) claims.checkUnclaimed(ref);
        return slot;
    }

    /** X12: the same for one who writes only a key, whose lock and claims it checks. */
    public int editableByKey(long ref) {
        int slot = unfrozen(ref, readableByKey(ref));
        // Whoever has read the table whole has read this key too.
        locks.checkUnread(ref);
        return checkMutable(ref, slot);
    }

    /** X10: the same for an add, which has to wait only for the readers of its own field. */
    public int addable(long ref) {
        return checkMutable(ref, unfrozen(ref, readable(ref)));
    }

    /** T4: a frozen object can still be read, because its copy is known to nobody until it is a forwarder. */
    private int unfrozen(long ref, int slot) {
        if (heap.isFrozen(slot)) throw new RequestFailure(Outcome.FROZEN);
        if (heap.type(slot) > ObjectLayout.MAX_USER_TYPE) throw new RequestFailure(Refs.format(ref) + " is a channel");
        return slot;
    }

    private int checkMutable(long ref, int slot) {
        if (touches != null) touches.write(ref);
        if (ObjectLayout.isImmutable(heap.header(slot))) throw new RequestFailure(Refs.format(ref) + " is immutable");
        return slot;
    }

    /** Returns a reference that is to be stored. Only this shard's can be checked: a forged one to another fails when it is followed. */
    public long storable(long ref) {
        boolean isValid = heap.isLocal(ref) ? heap.contains(ref) || heap.isLost(ref) : mayBeElsewhere(ref);
        if (!isValid) throw missing(ref);
        return ref;
    }

    private static boolean mayBeElsewhere(long ref) {
        return (Refs.shard(ref) != Refs.DIRECTORY && !Refs.isName(ref)) || ref == Refs.NULL;
    }

    /** The same for each reference of a valid image. */
    public void checkStorable(byte[] image, int at) {
        for (int field = 0, count = ObjectLayout.refs(Bytes.i64(image, at)); field < count; field++)
            storable(Bytes.i64(image, at + ObjectLayout.refOffset(field)));
    }

    public static RequestFailure filledAlready(long ref) {
        return new RequestFailure(Refs.format(ref) + " has been filled already");
    }

    RequestFailure missing(long ref) {
        return heap.isLocal(ref)
                ? new RequestFailure(Outcome.FREED, ref)
                : new RequestFailure(Refs.format(ref) + " is not an object of shard " + heap.shard());
    }

    public long create() {
        return create(SizeClasses.UNSIZED);
    }

    public long create(int sizeClass) {
        if (!heap.hasRoomToCreate(mostBytes())) throw full();
        long ref = undo.create(sizeClass);
        collector.onAllocate(Refs.slot(ref));
        return ref;
    }

    /** Gives a blank object its image. */
    public void fill(int slot, byte[] image, int at, int size) {
        if (heap.type(slot) != ObjectLayout.BLANK) throw filledAlready(heap.refAt(slot));
        replace(slot, image, at, size);
    }

    private void replace(int slot, byte[] image, int at, int size) {
        if (!heap.hasRoomToReplace(slot, size, mostBytes())) throw full();
        collector.edges().replace(undo, slot, image, at, size);
    }

    /** Makes one of the runtime's own objects, with two references and two longs at most, all zero. */
    public int fill(long blank, int type, int refs, int longs) {
        scratch.truncate(0).i64(ObjectLayout.header(type, refs, longs, 0));
        for (int i = 0; i < refs + longs; i++) scratch.i64(0);
        fill(Refs.slot(blank), scratch.array(), 0, scratch.length());
        return Refs.slot(blank);
    }

    public void setLong(int slot, int field, long value) {
        undo.setLong(slot, field, value);
    }

    void setType(int slot, int type) {
        undo.setType(slot, type);
    }

    public void setRef(int slot, int field, long ref) {
        if (heap.getRef(slot, field) != ref) collector.edges().setRef(undo, slot, field, ref);
    }

    /** Puts a reference in place of a name, in an image that this request has just put in. To undo that is to undo this (H4). */
    public void bind(int slot, int field, long ref) {
        collector.edges().setRef(slot, field, ref);
    }

    public void setBlob(int slot, int blob, byte[] bytes, int at, int length) {
        ObjectLayout.writeWithBlob(beginRewrite(slot), blob, bytes, at, length, scratch);
        endRewrite(slot);
    }

    /** Adds empty fields after the existing ones of each kind. */
    public void grow(int slot, long newHeader) {
        ObjectLayout.writeGrown(beginRewrite(slot), newHeader, scratch);
        endRewrite(slot);
    }

    public void insertEntry(int table, int entry, byte[] key, int at, int length, long value) {
        TableLayout.writeWith(beginRewrite(table), entry, key, at, length, value, scratch);
        endRewrite(table);
    }

    public void removeEntry(int table, int entry) {
        TableLayout.writeWithout(beginRewrite(table), entry, scratch);
        endRewrite(table);
    }

    public void setImage(int slot, byte[] image, int at, int size) {
        beginRewrite(slot);
        scratch.raw(image, at, size);
        endRewrite(slot);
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
    public void charge(int bytes) {
        if (workBytes > MAX_REWRITTEN_BYTES) throw new RequestFailure(Limit.REWRITTEN_BYTES.exceededBy(workBytes));
        workBytes += bytes;
    }

    public void countChangedRows(int rows) {
        changedRows += rows;
    }

    public int changedRows() {
        return changedRows;
    }

    /** For a change to something other than an object. */
    public void onRollback(Runnable takeBack) {
        undo.onRollback(takeBack);
    }

    public void rollBack() {
        workBytes += WORK_BYTES_PER_UNDO * undo.size();
        undo.rollBack();
    }

    /** Ends a request, making its changes final. Returns its work, in bytes. */
    public int finish() {
        undo.commit();
        int spentBytes = workBytes;
        workBytes = 0;
        changedRows = 0;
        if (spentBytes > 64 << 10) {
            before = new Writer();
            scratch = new Writer();
        }
        return spentBytes;
    }
}

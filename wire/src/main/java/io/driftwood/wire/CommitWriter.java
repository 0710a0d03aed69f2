package io.driftwood.wire;

/**
 * Writes the requests of a transaction straight into a buffer. One method begins the request, as its {@link RequestKind}
 * shows, and the others add its changes.
 *
 * <pre>
 * changes:  guard...  edit...  [PUTS put...]        the puts run to the end of the request
 * put:      blank:i64 image
 * </pre>
 *
 * <ul>
 *   <li>A guard or an edit is written as the {@link Op} of that name is, but it holds no {@link Refs#name names}.
 *   <li>Guards come in any order. All of them are judged before any edit is looked at.
 *   <li>Edits are in ascending order of target, so that all that touches one object is in one place. Those of one object
 *       take effect in the order given. SET_ROOT has no target, and may come anywhere among them.
 *   <li>The puts for this shard are in ascending order, so that a repeat shows in one comparison. Those for other
 *       shards may come anywhere among them, and are delivered (X1). No guard or edit may have a put for its target.
 * </ul>
 *
 * Where a reference is stored, it is the last eight bytes that the method writes.
 */
public final class CommitWriter {
    private CommitWriter() {}

    public static void commit(Writer out, boolean ignoresClaims) {
        out.code(RequestKind.COMMIT).bool(ignoresClaims);
    }

    public static void prepare(Writer out, long transaction, int home, int patienceMs, boolean ignoresClaims) {
        out.code(RequestKind.PREPARE).i64(transaction).u16(home).u16(patienceMs).bool(ignoresClaims);
    }

    /** @param participants in ascending order */
    public static void decide(Writer out, long transaction, int[] participants, boolean ignoresClaims) {
        out.code(RequestKind.DECIDE).i64(transaction).u16(participants.length);
        for (int participant : participants) out.u16(participant);
        out.bool(ignoresClaims);
    }

    /** A whole request. */
    public static void abort(Writer out, long transaction) {
        out.code(RequestKind.ABORT).i64(transaction);
    }

    /** A whole request. */
    public static void leaseRefs(Writer out, int sizeClass, int least, int most) {
        out.code(RequestKind.LEASE_REFS).u8(sizeClass).u16(least).u16(most);
    }

    public static void expectRef(Writer out, long target, int field, long ref) {
        out.code(Op.EXPECT_REF).i64(target).i32(field).i64(ref);
    }

    public static void expectLong(Writer out, long target, int field, long value) {
        out.code(Op.EXPECT_LONG).i64(target).i32(field).i64(value);
    }

    public static void expectWithin(Writer out, long target, int field, long least, long most) {
        out.code(Op.EXPECT_WITHIN).i64(target).i32(field).i64(least).i64(most);
    }

    public static void expectBytes(Writer out, long target, int field, byte[] value, int at, int length) {
        out.code(Op.EXPECT_BYTES).i64(target).i32(field).i32(length).raw(value, at, length);
    }

    public static void expectImage(Writer out, long target, byte[] image, int at, int size) {
        out.code(Op.EXPECT_IMAGE).i64(target).raw(image, at, size);
    }

    public static void expectType(Writer out, long target, int type) {
        out.code(Op.EXPECT_TYPE).i64(target).u16(type);
    }

    public static void expectEntry(Writer out, long table, byte[] key, long ref) {
        out.code(Op.EXPECT_ENTRY).i64(table).bytes(key).i64(ref);
    }

    public static void expectDelegated(Writer out, long root, long since) {
        out.code(Op.EXPECT_DELEGATED).i64(root).i64(since);
    }

    public static void expectLease(Writer out, long channel, long cell, int attempt) {
        out.code(Op.EXPECT_LEASE).i64(channel).i64(cell).i32(attempt);
    }

    public static void expectRoot(Writer out, byte[] name, long ref) {
        out.code(Op.EXPECT_ROOT).bytes(name).i64(ref);
    }

    public static void setRef(Writer out, long target, int field, long ref) {
        out.code(Op.SET_REF).i64(target).i32(field).i64(ref);
    }

    public static void setLong(Writer out, long target, int field, long value) {
        out.code(Op.SET_LONG).i64(target).i32(field).i64(value);
    }

    public static void setBytes(Writer out, long target, int field, byte[] value) {
        out.code(Op.SET_BYTES).i64(target).i32(field).bytes(value);
    }

    /** The caller writes the image next, to the writer that is returned. */
    public static Writer setImage(Writer out, long target) {
        return out.code(Op.SET_IMAGE).i64(target);
    }

    public static void grow(Writer out, long target, int refs, int longs, int blobs) {
        out.code(Op.GROW).i64(target).i32(refs).i32(longs).i32(blobs);
    }

    public static void addWithin(Writer out, long target, int field, long delta, long least, long most) {
        out.code(Op.ADD_WITHIN).i64(target).i32(field).i64(delta).i64(least).i64(most);
    }

    public static void setEntry(Writer out, long table, byte[] key, int capacity, long ref) {
        out.code(Op.SET_ENTRY).i64(table).bytes(key).u8(capacity).i64(ref);
    }

    public static void appendRef(Writer out, long target, int counter, long ref) {
        out.code(Op.APPEND_REF).i64(target).i32(counter).i64(ref);
    }

    /** @param message one of this request's puts, on this shard */
    public static void send(Writer out, long channel, long message) {
        out.code(Op.SEND).i64(channel).i64(message);
    }

    public static void acknowledge(Writer out, long channel, long cell, int attempt) {
        out.code(Op.ACKNOWLEDGE).i64(channel).i64(cell).i32(attempt);
    }

    public static void setRoot(Writer out, byte[] name, long ref) {
        out.code(Op.SET_ROOT).bytes(name).i64(ref);
    }

    /** Ends the edits. It may be left out if there are no puts. */
    public static void beginPuts(Writer out) {
        out.code(Op.PUTS);
    }

    /** The caller writes the image next, to the writer that is returned. */
    public static Writer put(Writer out, long blank) {
        return out.i64(blank);
    }
}

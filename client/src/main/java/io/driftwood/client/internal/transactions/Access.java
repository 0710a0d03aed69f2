package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.Request.Use;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import java.util.function.LongUnaryOperator;

/**
 * One thing that a transaction checks or changes in an existing object, a channel or a named root. A reference that it
 * stores may be the {@link Refs#name name} of one of the transaction's new objects.
 */
public sealed interface Access {
    /** NULL for a named root. */
    long object();

    /** X9: what a transaction queues for, if it loses here. */
    default long claimed() {
        return object();
    }

    default boolean writes() {
        return true;
    }

    /** A channel takes no part in what a transaction reads, queues for, or places its new objects beside. */
    default boolean isOnChannel() {
        return this instanceof Send || this instanceof Acknowledge || this instanceof ExpectLease;
    }

    /** Whether it reads or changes fields. A participant is told to lock such objects, and takes any other lock by itself (X5). */
    default boolean isOnFields() {
        return object() != Refs.NULL && !isOnChannel();
    }

    /** The reference that it stores, or NULL. */
    default long stored() {
        return Refs.NULL;
    }

    /** Whether it clears a reference, an entry or a named root, or removes a message. */
    default boolean unlinks() {
        if (this instanceof Acknowledge) return true;
        return (this instanceof SetRef || this instanceof PutEntry || this instanceof SetRoot) && stored() == Refs.NULL;
    }

    /** The least that it adds to a request. */
    default int minBytes() {
        return Long.BYTES;
    }

    /** @param resolve gives what a request is to say in place of a name */
    void addTo(Request request, LongUnaryOperator resolve);

    private static Request begin(Request request, Op op, long object) {
        request.op(op);
        request.ref(object, Use.TARGET);
        return request;
    }

    /** A name or null is not held, and cannot be exported. */
    static void store(Request request, long ref) {
        if (ref == Refs.NULL || Refs.isName(ref)) request.ops.i64(ref);
        else request.ref(ref, Use.VALUE);
    }

    static void storeImage(Request request, byte[] image, LongUnaryOperator resolve) {
        long header = Bytes.i64(image, 0);
        request.ops.i64(header);
        int count = ObjectLayout.refs(header);
        for (int field = 0; field < count; field++)
            store(request, resolve.applyAsLong(Bytes.i64(image, ObjectLayout.refOffset(field))));
        request.ops.raw(image, ObjectLayout.refOffset(count), image.length - ObjectLayout.refOffset(count));
    }

    /** The object was read, and had the image that lies in these bytes. */
    record ExpectImage(long object, byte[] bytes, int at, int size) implements Access {
        @Override
        public int minBytes() {
            return size;
        }

        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.EXPECT_IMAGE, object).ops.raw(bytes, at, size);
        }
    }

    /** Only this field of the object was read. */
    record ExpectRef(long object, int field, long value) implements Access {
        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.EXPECT_REF, object).ops.i32(field).i64(value);
        }
    }

    /** Only this entry of a table, and its tag, were read. */
    record ExpectEntry(long object, long tag, byte[] key, long value) implements Access {
        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.EXPECT_LONG, object).ops.i32(TableLayout.TAG).i64(tag);
            begin(request, Op.EXPECT_ENTRY, object).ops.bytes(key).i64(value);
        }
    }

    record ExpectType(long object, int type) implements Access {
        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.EXPECT_TYPE, object).ops.u16(type);
        }
    }

    record SetRef(long object, int field, long stored) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.SET_REF, object).ops.i32(field);
            store(request, resolve.applyAsLong(stored));
        }
    }

    record SetLong(long object, int field, long value) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.SET_LONG, object).ops.i32(field).i64(value);
        }
    }

    record SetBytes(long object, int field, byte[] value) implements Access {
        @Override
        public int minBytes() {
            return value.length;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.SET_BYTES, object).ops.i32(field).bytes(value);
        }
    }

    record PutEntry(long object, byte[] key, int capacity, long stored) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.SET_ENTRY, object).ops.bytes(key).u8(capacity);
            store(request, resolve.applyAsLong(stored));
        }
    }

    /** @param image may hold names */
    record SetImage(long object, byte[] image) implements Access {
        @Override
        public int minBytes() {
            return image.length;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            storeImage(begin(request, Op.SET_IMAGE, object), image, resolve);
        }
    }

    record Grow(long object, int refs, int longs, int blobs) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.GROW, object).ops.i32(refs).i32(longs).i32(blobs);
        }
    }

    /** @param stored the message, which is a new object on the channel's shard */
    record Send(long object, long stored) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.SEND, object).ops.i64(resolve.applyAsLong(stored));
        }
    }

    /** T2: removes a leased message from the channel, unless that lease has ended. */
    record Acknowledge(long object, long cell, int attempt) implements Access {
        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.ACKNOWLEDGE, object).ops.i64(cell).i32(attempt);
        }
    }

    /** X8: the lease has not ended, so no rival has had the message. It needs no lock, since one that has ended never holds again. */
    record ExpectLease(long object, long cell, int attempt) implements Access {
        public ExpectLease(Acknowledge lease) {
            this(lease.object(), lease.cell(), lease.attempt());
        }

        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            begin(request, Op.EXPECT_LEASE, object).ops.i64(cell).i32(attempt);
        }
    }

    record ExpectRoot(byte[] name, long value) implements Access {
        @Override
        public long claimed() {
            return Refs.claimOnRoot(name);
        }

        @Override
        public long object() {
            return Refs.NULL;
        }

        @Override
        public boolean writes() {
            return false;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            request.op(Op.EXPECT_ROOT);
            request.ops.bytes(name).i64(value);
        }
    }

    record SetRoot(byte[] name, long stored) implements Access {
        @Override
        public long claimed() {
            return Refs.claimOnRoot(name);
        }

        @Override
        public long object() {
            return Refs.NULL;
        }

        @Override
        public void addTo(Request request, LongUnaryOperator resolve) {
            request.op(Op.SWAP_ROOT);
            request.ops.bytes(name);
            store(request, resolve.applyAsLong(stored));
        }
    }
}

package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.Request.Use;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

    /** X9: what it claims of its object at the shard. */
    default ClaimedUse use() {
        return writes() ? ClaimedUse.WRITE : ClaimedUse.READ;
    }

    /** X9: a bit for each field that it touches. Fields may share a bit, which costs only a needless wait. */
    default long fields() {
        return -1L;
    }

    /** Null unless it is on one key of a table. */
    default byte @Nullable [] key() {
        return null;
    }

    private static long refBit(int field) {
        return 1L << field;
    }

    private static long longBit(int field) {
        return 1L << (field + 24);
    }

    private static long bytesBit(int field) {
        return 1L << (field + 48);
    }

    /** A channel takes no part in what a transaction reads, queues for, or places its new objects beside. */
    default boolean isOnChannel() {
        return this instanceof Send || this instanceof Acknowledge || this instanceof ExpectLease;
    }

    /** Whether it reads or changes fields.  */
    default boolean isOnFields() {
        return object() != Refs.NULL && !isOnChannel();
    }

    /** Whether a participant would lock its object against all others. It does not for an add, nor for the GROW that comes with one. */
    default boolean excludesOthers() {
        return isOnFields() && use().writes();
    }

    /** The least that it adds to a request. */
    default int minBytes() {
        return Long.BYTES;
    }

    /** @param blanks what the request is to say in place of each name */
    void addTo(Request request, long[] blanks);

    /** Notes the target of the guard or edit that is written next, to the writer that is returned. It follows the code. */
    private static Writer aimed(Request request) {
        request.noteRefAt(request.ops.length() + 1, Use.TARGET);
        return request.ops;
    }

    private static long resolve(long ref, long[] blanks) {
        return Refs.isName(ref) ? blanks[Refs.slot(ref)] : ref;
    }

    /** Notes the reference that ends the edit which has just been written. */
    private static void noteStored(Request request, long ref) {
        if (ref != Refs.NULL) request.noteRefAt(request.ops.length() - Long.BYTES, Use.VALUE);
    }

    /** What must still hold at the commit. It changes nothing. */
    sealed interface Expectation extends Access {
        @Override
        default boolean writes() {
            return false;
        }
    }

    /** The object was read, and had the image that lies in these bytes. */
    record ExpectImage(long object, byte[] bytes, int at, int size) implements Expectation {
        @Override
        public int minBytes() {
            return size;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectImage(aimed(request), object, bytes, at, size);
        }
    }

    /** Only this field of the object was read. */
    record ExpectRef(long object, int field, long value) implements Expectation {
        @Override
        public long fields() {
            return refBit(field);
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.READ_NO_LONG;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectRef(aimed(request), object, field, value);
        }
    }

    record ExpectLong(long object, int field, long value) implements Expectation {
        @Override
        public long fields() {
            return longBit(field);
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.readOf(field);
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectLong(aimed(request), object, field, value);
        }
    }

    record ExpectBytes(long object, int field, byte[] value) implements Expectation {
        @Override
        public long fields() {
            return bytesBit(field);
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.READ_NO_LONG;
        }

        @Override
        public int minBytes() {
            return value.length;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectBytes(aimed(request), object, field, value, 0, value.length);
        }
    }

    /** X10: all that a refused add has shown of its field. */
    record ExpectWithin(long object, int field, long least, long most) implements Expectation {
        @Override
        public long fields() {
            return 0;
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.addTo(field);
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectWithin(aimed(request), object, field, least, most);
        }
    }

    /** Only this entry of a table, and its tag, were read. */
    record ExpectEntry(long object, long tag, byte[] key, long value) implements Expectation {
        @Override
        public ClaimedUse use() {
            return ClaimedUse.readOfKey(TableLayout.hash(key, 0, key.length));
        }

        @Override
        public long fields() {
            return refBit(Arrays.hashCode(key));
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectLong(aimed(request), object, TableLayout.TAG, tag);
            CommitWriter.expectEntry(aimed(request), object, key, value);
        }
    }

    record ExpectType(long object, int type) implements Expectation {
        @Override
        public long fields() {
            return 0;
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.READ_NO_LONG;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectType(aimed(request), object, type);
        }
    }

    record SetRef(long object, int field, long stored) implements Access {
        @Override
        public long fields() {
            return refBit(field);
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setRef(aimed(request), object, field, resolve(stored, blanks));
            noteStored(request, stored);
        }
    }

    record SetLong(long object, int field, long value) implements Access {
        @Override
        public long fields() {
            return longBit(field);
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setLong(aimed(request), object, field, value);
        }
    }

    /** X10: the sum must be within the bounds. */
    record Add(long object, int field, long delta, long least, long most) implements Access {
        @Override
        public long fields() {
            return longBit(field);
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.addTo(field);
        }

        @Override
        public int minBytes() {
            return 3 * Long.BYTES;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.addWithin(aimed(request), object, field, delta, least, most);
        }
    }

    record SetBytes(long object, int field, byte[] value) implements Access {
        @Override
        public long fields() {
            return bytesBit(field);
        }

        @Override
        public int minBytes() {
            return value.length;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setBytes(aimed(request), object, field, value);
        }
    }

    record PutEntry(long object, byte[] key, int capacity, long stored) implements Access {
        @Override
        public ClaimedUse use() {
            return ClaimedUse.writeOfKey(TableLayout.hash(key, 0, key.length));
        }

        @Override
        public long fields() {
            return refBit(Arrays.hashCode(key));
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setEntry(aimed(request), object, key, capacity, resolve(stored, blanks));
            noteStored(request, stored);
        }
    }

    /** X13: stores a reference after those that a long counts, and counts it. */
    record Append(long object, int counter, long stored) implements Access {
        /** Appends that have come to claim their page share one turn there. */
        @Override
        public ClaimedUse use() {
            return ClaimedUse.addTo(counter);
        }

        @Override
        public long fields() {
            return longBit(counter);
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.appendRef(aimed(request), object, counter, resolve(stored, blanks));
            noteStored(request, stored);
        }
    }

    /** @param image may hold names */
    record SetImage(long object, byte[] image) implements Access {
        @Override
        public int minBytes() {
            return image.length;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setImage(aimed(request), object);
            CommitEncoder.writeImage(request, image, blanks, false);
        }
    }

    /** It comes with a write or an add, which says what the transaction queues for. */
    record Grow(long object, int refs, int longs, int blobs) implements Access {
        @Override
        public long fields() {
            return 0;
        }

        @Override
        public ClaimedUse use() {
            return ClaimedUse.READ_NO_LONG;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.grow(aimed(request), object, refs, longs, blobs);
        }
    }

    /** @param stored the message, which is a new object on the channel's shard */
    record Send(long object, long stored) implements Access {
        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.send(aimed(request), object, resolve(stored, blanks));
        }
    }

    /** T2: removes a leased message from the channel, unless that lease has ended. */
    record Acknowledge(long object, long cell, int attempt) implements Access {
        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.acknowledge(aimed(request), object, cell, attempt);
        }
    }

    /** X8: the lease has not ended, so no rival has had the message. It needs no lock, since one that has ended never holds again. */
    record ExpectLease(long object, long cell, int attempt) implements Expectation {
        public ExpectLease(Acknowledge lease) {
            this(lease.object(), lease.cell(), lease.attempt());
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectLease(aimed(request), object, cell, attempt);
        }
    }

    record ExpectRoot(byte[] name, long value) implements Expectation {
        @Override
        public long claimed() {
            return Refs.claimOnRoot(name);
        }

        @Override
        public long object() {
            return Refs.NULL;
        }

        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectRoot(request.ops, name, value);
        }
    }

    /** D4. The object only says which shard is to be asked. */
    record ExpectDelegated(long object, long root, long since) implements Expectation {
        @Override
        public void addTo(Request request, long[] blanks) {
            CommitWriter.expectDelegated(request.ops, root, since);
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
        public void addTo(Request request, long[] blanks) {
            CommitWriter.setRoot(request.ops, name, resolve(stored, blanks));
            noteStored(request, stored);
        }
    }
}

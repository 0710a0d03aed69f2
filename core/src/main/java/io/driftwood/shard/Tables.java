package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Runs the operations on a {@link TableLayout table}'s entries. Each returns false if it meets a conflict. */
final class Tables {
    private static final int MAX_IDLE_BYTES = 4096;
    private static final byte[] NO_KEY = {};

    private final Heap heap;
    private final Mutator mutator;
    private final Operands operands;
    private final Results results;
    private final IntUnaryOperator compareToBlob = this::compareToBlob;
    private final Writer stored = new Writer();

    // Of the latest search.
    private int table;
    private byte[] request = NO_KEY;
    private int keyAt;
    private int keyLength;

    Tables(Heap heap, Mutator mutator, Operands operands, Results results) {
        this.heap = heap;
        this.mutator = mutator;
        this.operands = operands;
        this.results = results;
    }

    boolean get(int slot, Reader in, PathWalker walker, FrameKind kind) {
        int entry = search(slot, in);
        if (entry == TableLayout.NOT_COVERED) return false;
        long value = value(slot, entry);
        results.plain().i64(heap.getLong(slot, TableLayout.TAG)).u8(entries(slot));
        walker.walkFrom(value, in.bool(), in, kind);
        operands.found(value);
        return true;
    }

    boolean expect(int slot, Reader in) {
        int entry = search(slot, in);
        return entry != TableLayout.NOT_COVERED && value(slot, entry) == operands.target(in);
    }

    /** A lock on the value need not be waited for, since a transaction that has prepared has already grown what it is going to. */
    boolean expectFits(int slot, Reader in) {
        int entry = search(slot, in);
        if (entry == TableLayout.NOT_COVERED) return false;
        long most = in.i64();
        long value = value(slot, entry);
        if (value == Refs.NULL) return true;
        if (!heap.contains(value)) return false;
        long header = heap.header(Refs.slot(value));
        return ObjectLayout.type(header) == ObjectLayout.type(most)
                && ObjectLayout.type(header) <= ObjectLayout.MAX_USER_TYPE
                && ObjectLayout.refs(header) <= ObjectLayout.refs(most)
                && ObjectLayout.longs(header) <= ObjectLayout.longs(most)
                && ObjectLayout.blobs(header) <= ObjectLayout.blobs(most);
    }

    boolean write(int slot, Reader in, boolean isSwap) {
        int entry = search(slot, in);
        if (entry == TableLayout.NOT_COVERED) return false;
        int capacity = in.u8();
        long value = operands.value(in);
        if (value != Refs.NULL && entries(slot) >= capacity) return false;
        if (isSwap) results.ref(value(slot, entry));
        if (value == Refs.NULL) {
            if (entry >= 0) mutator.removeEntry(slot, entry);
        } else if (entry >= 0) {
            mutator.setRef(slot, entry, value);
        } else {
            mutator.insertEntry(slot, ~entry, in.array(), keyAt, keyLength, value);
        }
        if (isSwap) results.plain().u8(entries(slot));
        return true;
    }

    /** For a watch. It may be any object. */
    boolean hasEntry(int slot, byte[] key, long value) {
        if (!TableLayout.isTable(heap.header(slot))) return false;
        int entry = search(slot, key, 0, key.length);
        return entry != TableLayout.NOT_COVERED && value(slot, entry) == value;
    }

    private int entries(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    private long value(int slot, int entry) {
        return entry < 0 ? Refs.NULL : heap.getRef(slot, entry);
    }

    /** For the key that comes next in the request. */
    private int search(int slot, Reader in) {
        if (!TableLayout.isTable(heap.header(slot)))
            throw new RequestFailure(Refs.format(heap.refAt(slot)) + " is not a table");
        int length = in.i32();
        return search(slot, in.array(), in.skip(length), length);
    }

    private int search(int slot, byte[] bytes, int at, int length) {
        table = slot;
        request = bytes;
        keyAt = at;
        keyLength = length;
        int entry = TableLayout.search(entries(slot), compareToBlob);
        request = NO_KEY;
        stored.reset(MAX_IDLE_BYTES);
        return entry;
    }

    /** M4: a byte more than the key decides the order, so a search costs no more than the request is long. */
    private int compareToBlob(int blob) {
        int from = heap.blobOffset(table, blob);
        int length = Math.min(heap.blobOffset(table, blob + 1) - from, keyLength + 1);
        heap.copy(table, from, length, stored.truncate(0));
        return Arrays.compareUnsigned(request, keyAt, keyAt + keyLength, stored.array(), 0, length);
    }
}

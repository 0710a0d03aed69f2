package io.driftwood.shard.access;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Looks up keys in the {@link TableLayout tables} of a heap. */
public final class TableSearch {
    private static final int MAX_IDLE_BYTES = 4096;
    private static final byte[] NO_KEY = {};

    private final Heap heap;
    private final IntUnaryOperator compareToBlob = this::compareToBlob;
    private final Writer stored = new Writer();

    // Of the search that is running.
    private int table;
    private byte[] request = NO_KEY;
    private int keyAt;
    private int keyLength;

    public TableSearch(Heap heap) {
        this.heap = heap;
    }

    /** As {@link TableLayout#search}, for one who reads the key that comes next in a request. */
    public int read(int slot, Reader in, EntryLocks locks) {
        long ref = heap.refAt(slot);
        Shapes.checkTable(ref, heap.header(slot));
        int length = in.i32();
        int at = in.skip(length);
        locks.checkReadable(ref, in.array(), at, length);
        return find(slot, in.array(), at, length);
    }

    /** The object must be a table. */
    public int find(int slot, byte[] key, int at, int length) {
        table = slot;
        request = key;
        keyAt = at;
        keyLength = length;
        int entry = TableLayout.search(entries(slot), compareToBlob);
        request = NO_KEY;
        return entry;
    }

    public int entries(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    /** Null for a key that was not found. */
    public long value(int slot, int entry) {
        return entry < 0 ? Refs.NULL : heap.getRef(slot, entry);
    }

    private int compareToBlob(int blob) {
        return compare(request, keyAt, keyLength, table, blob);
    }

    /** Compares a key with a byte field of any object. M4: a byte more than the key decides, so it costs no more than the key is long. */
    public int compare(byte[] key, int at, int length, int slot, int blob) {
        int from = heap.blobOffset(slot, blob);
        heap.copy(slot, from, Math.min(heap.blobOffset(slot, blob + 1) - from, length + 1), stored);
        int order = Arrays.compareUnsigned(key, at, at + length, stored.array(), 0, stored.length());
        stored.reset(MAX_IDLE_BYTES);
        return order;
    }
}

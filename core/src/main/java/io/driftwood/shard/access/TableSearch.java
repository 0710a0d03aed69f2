package io.driftwood.shard.access;

import io.driftwood.heap.Heap;
import io.driftwood.heap.KeyFinder;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;

/** Looks up keys in the {@link TableLayout tables} of a heap. */
public final class TableSearch {
    private final Heap heap;
    private final KeyFinder finder;

    public TableSearch(Heap heap) {
        this.heap = heap;
        this.finder = new KeyFinder(heap);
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
        return finder.find(slot, key, at, length);
    }

    public int entries(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    /** Null for a key that was not found. */
    public long value(int slot, int entry) {
        return entry < 0 ? Refs.NULL : heap.getRef(slot, entry);
    }

    /** For a byte field of any object. */
    public boolean isBlob(int slot, int blob, byte[] key, int at, int length) {
        return finder.isBlob(slot, blob, key, at, length);
    }
}

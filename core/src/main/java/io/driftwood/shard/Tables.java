package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.EntryLocks;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.Shapes;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.shard.access.TableSearch;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;

/** Runs the operations on a {@link TableLayout table}'s entries. Each returns false if it meets a conflict. */
final class Tables {
    private final Heap heap;
    private final Mutator mutator;
    private final LockTable locks;
    private final ClaimTable claims;
    private final Operands operands;
    private final Results results;
    private final TableSearch search;

    Tables(ShardParts parts, Operands operands, Results results) {
        this.heap = parts.heap();
        this.mutator = parts.mutator();
        this.locks = parts.locks();
        this.claims = parts.claims();
        this.operands = operands;
        this.results = results;
        this.search = new TableSearch(heap);
    }

    boolean get(int slot, Reader in, PathWalker walker, FrameKind kind) {
        int entry = search.read(slot, in, locks.entries);
        if (entry == TableLayout.NOT_COVERED) return false;
        long value = search.value(slot, entry);
        locks.checkNoAdds(heap.refAt(slot), TableLayout.TAG);
        results.plain().i64(heap.getLong(slot, TableLayout.TAG)).u8(search.entries(slot));
        walker.walkFrom(value, in.bool(), in, kind);
        operands.found(value);
        return true;
    }

    boolean expectFits(int slot, Reader in) {
        int entry = search.read(slot, in, locks.entries);
        if (entry == TableLayout.NOT_COVERED) return false;
        long most = in.i64();
        long value = search.value(slot, entry);
        if (value == Refs.NULL) return true;
        if (!heap.contains(value)) return false;
        // X7: a transaction that has prepared may be about to give the value more fields.
        locks.checkReadable(value);
        long header = heap.header(Refs.slot(value));
        return ObjectLayout.type(header) == ObjectLayout.type(most)
                && ObjectLayout.type(header) <= ObjectLayout.MAX_USER_TYPE
                && ObjectLayout.refs(header) <= ObjectLayout.refs(most)
                && ObjectLayout.longs(header) <= ObjectLayout.longs(most)
                && ObjectLayout.blobs(header) <= ObjectLayout.blobs(most);
    }

    boolean write(long table, Reader in, boolean isSwap, boolean ignoresClaims) {
        int slot = mutator.editableByKey(table);
        Shapes.checkTable(table, heap.header(slot));
        int keyLength = in.i32();
        int keyAt = in.skip(keyLength);
        if (EntryLocks.suffice(heap.imageBytes(slot), keyLength))
            locks.entries.checkWritable(table, in.array(), keyAt, keyLength);
        else mutator.editable(table, ignoresClaims);
        if (!ignoresClaims) claims.checkFreeToWriteKey(table, in.array(), keyAt, keyLength);
        int entry = search.find(slot, in.array(), keyAt, keyLength);
        if (entry == TableLayout.NOT_COVERED) return false;
        int capacity = locks.entries.capacity(table, in.u8());
        long value = operands.value(in);
        if (value != Refs.NULL && search.entries(slot) >= capacity) return false;
        if (isSwap) results.ref(search.value(slot, entry));
        if (value == Refs.NULL) {
            if (entry >= 0) mutator.removeEntry(slot, entry);
        } else if (entry >= 0) {
            mutator.setRef(slot, entry, value);
        } else {
            mutator.insertEntry(slot, ~entry, in.array(), keyAt, keyLength, value);
        }
        if (isSwap) results.plain().u8(search.entries(slot));
        return true;
    }

    /** For a watch. It may be any object. */
    boolean hasEntry(int slot, byte[] key, long value) {
        if (!TableLayout.isTable(heap.header(slot))) return false;
        int entry = search.find(slot, key, 0, key.length);
        return entry != TableLayout.NOT_COVERED && search.value(slot, entry) == value;
    }
}

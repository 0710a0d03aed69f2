package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;
import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Outcome;

/** X5, X10: the locks on objects and on their longs, as the ranks of their holders. A refusal names the highest rank that is in the way. */
final class ObjectLocks {
    // An object's row begins with the fields of the locks on its keys. Each of these is a heap of ranks.
    private static final int WRITER = EntryLocks.FIELDS;
    private static final int READERS = WRITER + 1;

    /** Those who have read every long. */
    private static final int WHOLE_READERS = WRITER + 2;

    private static final int ADDERS = WRITER + 3;

    static final int FIELDS = WRITER + 4;

    private final LongHeaps heaps;
    private final RowTable objects;
    private final Escrow longs;

    ObjectLocks(LongHeaps heaps, RowTable objects, long seed) {
        this.heaps = heaps;
        this.objects = objects;
        this.longs = new Escrow(heaps, seed);
    }

    private int holders(long object, int kind) {
        return objects.get(objects.find(object, 0), kind);
    }

    boolean hasWriter(long object) {
        return holders(object, WRITER) != EMPTY;
    }

    boolean hasAdders(long object) {
        return holders(object, ADDERS) != EMPTY;
    }

    void checkNoWriter(long object) {
        checkNone(heaps, holders(object, WRITER), object);
    }

    void checkUnread(long object) {
        checkNone(heaps, holders(object, READERS), object);
    }

    void checkUnread(long object, int field) {
        int row = objects.find(object, 0);
        if (objects.get(row, READERS) == EMPTY) return;
        checkNone(heaps, objects.get(row, WHOLE_READERS), object);
        checkNone(heaps, longs.readers(object, field), object);
    }

    void checkNoAdds(long object, int field) {
        int adders = holders(object, ADDERS);
        if (adders != EMPTY)
            checkNone(heaps, field == LockTable.ALL_LONGS ? adders : longs.adders(object, field), object);
    }

    boolean isWithinBounds(long object, int field, long value, BoundedAdd add) {
        Escrow.Verdict verdict = longs.judge(object, field, value, add);
        if (verdict == Escrow.Verdict.WAIT) checkNoAdds(object, field);
        check(verdict != Escrow.Verdict.WAIT, "X10: an add waits only for pending ones");
        return verdict == Escrow.Verdict.ADMIT;
    }

    static void checkNone(LongHeaps heaps, int holders, long object) {
        if (holders != EMPTY) throw new RequestFailure(Outcome.LOCKED, heaps.greatest(holders), object);
    }

    /** A lock's first node is among its object's holders, and the others are among those of its long. */
    void add(LockList locks, int lock, long rank) {
        int field = locks.part(lock);
        int node = heaps.takeNodes();
        int row = objects.open(locks.object(lock), 0);
        int partRow = RowTable.NONE;
        Lock kind = locks.kind(lock);
        check(kind != Lock.EXCLUSIVE || objects.get(row, WRITER) == EMPTY, "X5: an object has one writer");
        objects.push(row, heapOf(kind), heaps, node, rank);
        if (kind == Lock.SHARED && field == LockTable.ALL_LONGS)
            objects.push(row, WHOLE_READERS, heaps, node + 1, rank);
        else if (kind != Lock.EXCLUSIVE && field != LockTable.NO_LONG) partRow = longs.add(locks, lock, rank, node + 1);
        locks.setPlace(lock, node, row, partRow);
    }

    private static int heapOf(Lock kind) {
        return kind == Lock.EXCLUSIVE ? WRITER : kind == Lock.ADD ? ADDERS : READERS;
    }

    void remove(LockList locks, int lock) {
        int node = locks.nodes(lock);
        int row = locks.objectRow(lock);
        objects.pull(row, heapOf(locks.kind(lock)), heaps, node);
        if (locks.partRow(lock) != RowTable.NONE) longs.remove(locks, lock, node + 1);
        else if (locks.part(lock) == LockTable.ALL_LONGS) objects.pull(row, WHOLE_READERS, heaps, node + 1);
        objects.closeIfEmpty(row);
    }

    int fetch(int partRow) {
        return longs.fetch(partRow);
    }

    void clear() {
        longs.clear();
    }
}

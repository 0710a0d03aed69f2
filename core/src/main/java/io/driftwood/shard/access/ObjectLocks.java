package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;
import static io.driftwood.wire.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Outcome;

/** X5, X10: the locks on objects and on their longs, as the ranks of their holders. A refusal names the highest rank that is in the way. */
final class ObjectLocks {
    private final LongHeaps heaps;
    private final RowTable<Holders> objects;
    private final RowTable<Escrow> longs;
    private final Holders nobody = new Holders();
    private final Escrow nothingPending = new Escrow();

    /** Each is a heap of ranks. */
    private static final class Holders extends RowTable.Row<Holders> {
        int writer;
        int readers;

        /** Those who have read every long. */
        int wholeReaders;

        int adders;
    }

    ObjectLocks(LongHeaps heaps, long seed) {
        this.heaps = heaps;
        this.objects = new RowTable<>(seed, Holders::new);
        this.longs = new RowTable<>(seed, Escrow::new);
    }

    private Holders on(long object) {
        Holders holders = objects.find(object, 0);
        return holders == null ? nobody : holders;
    }

    private Escrow on(long object, int field) {
        Escrow escrow = longs.find(object, field);
        return escrow == null ? nothingPending : escrow;
    }

    boolean hasWriter(long object) {
        return on(object).writer != EMPTY;
    }

    boolean hasAdders(long object) {
        return on(object).adders != EMPTY;
    }

    void checkNoWriter(long object) {
        checkNone(heaps, on(object).writer, object);
    }

    void checkUnread(long object) {
        checkNone(heaps, on(object).readers, object);
    }

    void checkUnread(long object, int field) {
        Holders holders = on(object);
        if (holders.readers == EMPTY) return;
        checkNone(heaps, holders.wholeReaders, object);
        checkNone(heaps, on(object, field).readers, object);
    }

    void checkNoAdds(long object, int field) {
        checkNone(heaps, field == LockTable.ALL_LONGS ? on(object).adders : on(object, field).adders, object);
    }

    boolean isWithinBounds(long object, int field, long value, BoundedAdd add) {
        Escrow.Verdict verdict = on(object, field).judge(value, add, heaps);
        if (verdict == Escrow.Verdict.WAIT) checkNoAdds(object, field);
        check(verdict != Escrow.Verdict.WAIT, "X10: an add waits only for pending ones");
        return verdict == Escrow.Verdict.ADMIT;
    }

    static void checkNone(LongHeaps heaps, int holders, long object) {
        if (holders != EMPTY) throw new RequestFailure(Outcome.LOCKED, heaps.greatest(holders), object);
    }

    /** A lock's first node is among its object's holders, and the others are among those of its long. */
    void add(LockList locks, int lock, long rank) {
        long object = locks.object(lock);
        int field = locks.part(lock);
        int node = locks.nodes(lock);
        Holders holders = objects.open(object, 0);
        Lock kind = locks.kind(lock);
        if (kind == Lock.EXCLUSIVE) {
            check(holders.writer == EMPTY, "X5: an object has one writer");
            holders.writer = heaps.add(holders.writer, node, rank);
        } else if (kind == Lock.ADD) {
            holders.adders = heaps.add(holders.adders, node, rank);
            longs.open(object, field).add(locks, lock, rank, heaps, node + 1);
        } else {
            holders.readers = heaps.add(holders.readers, node, rank);
            if (field == LockTable.ALL_LONGS) {
                holders.wholeReaders = heaps.add(holders.wholeReaders, node + 1, rank);
            } else if (field != LockTable.NO_LONG) {
                Escrow escrow = longs.open(object, field);
                escrow.readers = heaps.add(escrow.readers, node + 1, rank);
            }
        }
    }

    void remove(LockList locks, int lock) {
        long object = locks.object(lock);
        int field = locks.part(lock);
        int node = locks.nodes(lock);
        Holders holders = requireNonNull(objects.find(object, 0));
        Lock kind = locks.kind(lock);
        if (kind == Lock.EXCLUSIVE) holders.writer = heaps.remove(holders.writer, node);
        else if (kind == Lock.ADD) holders.adders = heaps.remove(holders.adders, node);
        else holders.readers = heaps.remove(holders.readers, node);

        if (field == LockTable.ALL_LONGS) {
            holders.wholeReaders = heaps.remove(holders.wholeReaders, node + 1);
        } else if (kind != Lock.EXCLUSIVE && field != LockTable.NO_LONG) {
            Escrow escrow = requireNonNull(longs.find(object, field));
            if (kind == Lock.ADD) escrow.remove(locks.delta(lock), heaps, node + 1);
            else escrow.readers = heaps.remove(escrow.readers, node + 1);
            if ((escrow.readers | escrow.adders) == EMPTY) longs.recycle(escrow);
        }
        if ((holders.writer | holders.readers | holders.adders) == EMPTY) objects.recycle(holders);
    }

    void clear() {
        objects.clear();
        longs.clear();
    }
}

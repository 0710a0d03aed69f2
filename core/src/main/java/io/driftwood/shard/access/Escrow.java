package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;

import io.driftwood.wire.BoundedAdd;

/**
 * X10: the locks on one long, whose prepared adds go by O'Neil's escrow method. Each may yet commit or abort, in any order. So the field's
 * value is only known to lie between the <i>lowest</i> that they could make it and the <i>highest</i>, and a new add is judged
 * against both. That costs the same however many are pending.
 */
final class Escrow {
    // Heaps of their ranks.
    private static final int READERS = 0;
    private static final int ADDERS = 1;

    // The sums of the negative deltas and of the positive ones. Either may wrap, but the field plus either does not.
    private static final int FALLS = 2;
    private static final int RISES = 4;

    // Heaps of how far the lowest may fall, and of the complement of how far the highest may rise, before a pending
    // add's bounds could be broken.
    private static final int FLOORS = 6;
    private static final int CEILINGS = 7;

    private static final int FIELDS = 8;

    private final LongHeaps heaps;

    /** One for each long that is locked. */
    private final RowTable rows;

    enum Verdict {
        /** Its bounds, and those of every pending add, hold whichever commit. */
        ADMIT,
        /** Its bounds fail whichever commit. */
        REFUSE,
        /** It depends on their decisions. */
        WAIT
    }

    Escrow(LongHeaps heaps, long seed) {
        this.heaps = heaps;
        this.rows = new RowTable(seed, FIELDS);
    }

    int readers(long object, int field) {
        return rows.get(rows.find(object, field), READERS);
    }

    int adders(long object, int field) {
        return rows.get(rows.find(object, field), ADDERS);
    }

    /** @param value the field's, without the pending adds */
    Verdict judge(long object, int field, long value, BoundedAdd add) {
        int row = rows.find(object, field);
        long lowest = value + rows.getLong(row, FALLS);
        long highest = value + rows.getLong(row, RISES);
        if (add.isTooLowFrom(highest) || add.isTooHighFrom(lowest)) return Verdict.REFUSE;
        if (add.isTooLowFrom(lowest) || add.isTooHighFrom(highest)) return Verdict.WAIT;
        if (rows.get(row, ADDERS) == EMPTY) return Verdict.ADMIT;
        // A pending add has been promised its bounds, and this one may come before it in the serial order.
        long delta = add.delta();
        boolean keepsTheirs = lowest + Math.min(0, delta) >= heaps.greatest(rows.get(row, FLOORS))
                && highest + Math.max(0, delta) <= ~heaps.greatest(rows.get(row, CEILINGS));
        return keepsTheirs ? Verdict.ADMIT : Verdict.WAIT;
    }

    /** Returns its row. A reader uses the node that is given, and an adder the next two as well. */
    int add(LockList locks, int lock, long rank, int node) {
        int row = rows.open(locks.object(lock), locks.part(lock));
        if (locks.kind(lock) != Lock.ADD) {
            rows.push(row, READERS, heaps, node, rank);
            return row;
        }
        long drop = Math.min(0, locks.delta(lock));
        long lift = Math.max(0, locks.delta(lock));
        rows.addLong(row, FALLS, drop);
        rows.addLong(row, RISES, lift);
        rows.push(row, ADDERS, heaps, node, rank);
        // The lowest already counts a negative delta. A positive one lifts the add's own sum above the lowest.
        rows.push(row, FLOORS, heaps, node + 1, Math.max(locks.least(lock), Long.MIN_VALUE + lift) - lift);
        rows.push(row, CEILINGS, heaps, node + 2, ~(Math.min(locks.most(lock), Long.MAX_VALUE + drop) - drop));
        return row;
    }

    void remove(LockList locks, int lock, int node) {
        int row = locks.partRow(lock);
        if (locks.kind(lock) == Lock.ADD) {
            rows.addLong(row, FALLS, -Math.min(0, locks.delta(lock)));
            rows.addLong(row, RISES, -Math.max(0, locks.delta(lock)));
            rows.pull(row, ADDERS, heaps, node);
            rows.pull(row, FLOORS, heaps, node + 1);
            rows.pull(row, CEILINGS, heaps, node + 2);
        } else {
            rows.pull(row, READERS, heaps, node);
        }
        rows.closeIfEmpty(row);
    }

    int fetch(int row) {
        return rows.get(row, ADDERS);
    }

    void clear() {
        rows.clear();
    }
}

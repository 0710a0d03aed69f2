package io.driftwood.shard.access;

import static io.driftwood.shard.access.LongHeaps.EMPTY;

import io.driftwood.wire.BoundedAdd;

/**
 * X10: the locks on one long, whose prepared adds go by O'Neil's escrow method. Each may yet commit or abort, in any order. So the field's
 * value is only known to lie between the <i>lowest</i> that they could make it and the <i>highest</i>, and a new add is judged
 * against both. That costs the same however many are pending.
 */
final class Escrow extends RowTable.Row<Escrow> {
    // Heaps of their ranks.
    int readers;
    int adders;

    // The sums of the negative deltas and of the positive ones. Either may wrap, but the field plus either does not.
    private long falls;
    private long rises;

    // Heaps of how far the lowest may fall, and of the complement of how far the highest may rise, before a pending
    // add's bounds could be broken.
    private int floors;
    private int ceilings;

    enum Verdict {
        /** Its bounds, and those of every pending add, hold whichever commit. */
        ADMIT,
        /** Its bounds fail whichever commit. */
        REFUSE,
        /** It depends on their decisions. */
        WAIT
    }

    /** @param value the field's, without the pending adds */
    Verdict judge(long value, BoundedAdd add, LongHeaps heaps) {
        long lowest = value + falls;
        long highest = value + rises;
        if (add.isTooLowFrom(highest) || add.isTooHighFrom(lowest)) return Verdict.REFUSE;
        if (add.isTooLowFrom(lowest) || add.isTooHighFrom(highest)) return Verdict.WAIT;
        if (adders == EMPTY) return Verdict.ADMIT;
        // A pending add has been promised its bounds, and this one may come before it in the serial order.
        long delta = add.delta();
        boolean keepsTheirs = lowest + Math.min(0, delta) >= heaps.greatest(floors)
                && highest + Math.max(0, delta) <= ~heaps.greatest(ceilings);
        return keepsTheirs ? Verdict.ADMIT : Verdict.WAIT;
    }

    /** It uses three nodes, from the one that is given. */
    void add(LockList locks, int lock, long rank, LongHeaps heaps, int node) {
        long drop = Math.min(0, locks.delta(lock));
        long lift = Math.max(0, locks.delta(lock));
        falls += drop;
        rises += lift;
        adders = heaps.add(adders, node, rank);
        // The lowest already counts a negative delta. A positive one lifts the add's own sum above the lowest.
        floors = heaps.add(floors, node + 1, Math.max(locks.least(lock), Long.MIN_VALUE + lift) - lift);
        ceilings = heaps.add(ceilings, node + 2, ~(Math.min(locks.most(lock), Long.MAX_VALUE + drop) - drop));
    }

    void remove(long delta, LongHeaps heaps, int node) {
        falls -= Math.min(0, delta);
        rises -= Math.max(0, delta);
        adders = heaps.remove(adders, node);
        floors = heaps.remove(floors, node + 1);
        ceilings = heaps.remove(ceilings, node + 2);
    }
}

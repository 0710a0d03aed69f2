package io.driftwood.shard.access;

import io.driftwood.wire.BoundedAdd;

/**
 * X10: the prepared adds to one long, by O'Neil's escrow method. Each may yet commit or abort, in any order. So the field's
 * value is only known to lie between the <i>lowest</i> that they could make it and the <i>highest</i>, and a new add is judged
 * against both. That costs the same however many are pending.
 */
final class Escrow {
    // The sums of the negative deltas and of the positive ones. Either may wrap, but the field plus either does not.
    private long falls;
    private long rises;

    // For each pending add, how far the lowest may fall and the highest may rise before its bounds could be broken.
    private final SortedLongs floors = new SortedLongs();
    private final SortedLongs ceilings = new SortedLongs();

    enum Verdict {
        /** Its bounds, and those of every pending add, hold whichever commit. */
        ADMIT,
        /** Its bounds fail whichever commit. */
        REFUSE,
        /** It depends on their decisions. */
        WAIT
    }

    /** @param value the field's, without the pending adds */
    Verdict judge(long value, BoundedAdd add) {
        long lowest = value + falls;
        long highest = value + rises;
        if (add.isTooLowFrom(highest) || add.isTooHighFrom(lowest)) return Verdict.REFUSE;
        if (add.isTooLowFrom(lowest) || add.isTooHighFrom(highest)) return Verdict.WAIT;
        if (isEmpty()) return Verdict.ADMIT;
        // A pending add has been promised its bounds, and this one may come before it in the serial order.
        long delta = add.delta();
        boolean keepsTheirs =
                lowest + Math.min(0, delta) >= floors.last() && highest + Math.max(0, delta) <= ceilings.first();
        return keepsTheirs ? Verdict.ADMIT : Verdict.WAIT;
    }

    void add(BoundedAdd add) {
        falls += Math.min(0, add.delta());
        rises += Math.max(0, add.delta());
        floors.add(floor(add));
        ceilings.add(ceiling(add));
    }

    void remove(BoundedAdd add) {
        falls -= Math.min(0, add.delta());
        rises -= Math.max(0, add.delta());
        floors.remove(floor(add));
        ceilings.remove(ceiling(add));
    }

    boolean isEmpty() {
        return floors.isEmpty();
    }

    /** The lowest already counts a negative delta. A positive one lifts the add's own sum above the lowest. */
    private static long floor(BoundedAdd add) {
        long lift = Math.max(0, add.delta());
        return Math.max(add.least(), Long.MIN_VALUE + lift) - lift;
    }

    private static long ceiling(BoundedAdd add) {
        long drop = Math.min(0, add.delta());
        return Math.min(add.most(), Long.MAX_VALUE + drop) - drop;
    }
}

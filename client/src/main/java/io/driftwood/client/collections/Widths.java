package io.driftwood.client.collections;

import io.driftwood.client.collections.Range.Bound;
import java.util.List;
import java.util.stream.Stream;

/** An index keeps the type of keys that it was built with. This turns a range of wider or narrower numbers into a range of those. */
record Widths(KeyCodec<?> own, String heaps) {
    private static final List<String> WHOLE = List.of("Byte", "Short", "Integer", "Long");

    static boolean areOfOneKind(String one, String other) {
        return Stream.of(WHOLE, List.of("Float", "Double"), List.of("BigInteger", "BigDecimal"))
                .anyMatch(kind -> kind.contains(one) && kind.contains(other));
    }

    boolean differ() {
        return !own.matches(heaps);
    }

    /** Whether the index has one key for several of this program's. Its bounds then take in more than the range. */
    boolean isCoarser() {
        return differ() && heaps.equals("Float");
    }

    Scan.Bounds boundsOf(Range<?> range) {
        return differ() ? range.bounds(low -> convert(low, false), high -> convert(high, true)) : range.bounds();
    }

    private Bound convert(Bound bound, boolean isHigh) {
        Number key = (Number) own.read(bound.start(), 0);
        if (WHOLE.contains(heaps)) return amongWhole(key.longValue(), bound.isAfter());
        if (heaps.equals("Double")) return amongDoubles(key.floatValue(), bound.isAfter());
        return isCoarser() ? Bound.at(key.floatValue(), isHigh) : bound;
    }

    private Bound amongWhole(long key, boolean isAfter) {
        long least = -1L << ((Byte.SIZE << WHOLE.indexOf(heaps)) - 1);
        long nearest = Math.max(least, Math.min(~least, key));
        List<Number> widths = List.of((byte) nearest, (short) nearest, (int) nearest, nearest);
        return Bound.at(widths.get(WHOLE.indexOf(heaps)), nearest == key ? isAfter : key > nearest);
    }

    /** By halving, it finds the least double that lies above the bound once it has been rounded. */
    private static Bound amongDoubles(float key, boolean isAfter) {
        if (Float.isNaN(key)) return Bound.at(Double.NaN, isAfter);
        long low = KeyCodec.toSortable(Double.NEGATIVE_INFINITY);
        for (long high = KeyCodec.toSortable(Double.NaN); low < high; ) {
            long middle = low + ((high - low) >>> 1);
            int order = Float.compare((float) KeyCodec.fromSortable(middle), key);
            if (order > 0 || (order == 0 && !isAfter)) high = middle;
            else low = middle + 1;
        }
        return Bound.at(KeyCodec.fromSortable(low), false);
    }
}

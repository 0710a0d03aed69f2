package io.driftwood.client.collections;

import io.driftwood.wire.Writer;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Some keys of a sorted map or an index, and the direction in which to go through them. It copies its bounds, and never changes.
 *
 * <pre>{@code
 * Range.atLeast(monday).andBelow(friday).descending()
 * }</pre>
 */
public final class Range<K> {
    private final @Nullable Bound low;
    private final @Nullable Bound high;
    private final boolean isDescending;

    /**
     * @param start a key, or the bytes with which some keys begin
     * @param isAfter whether it lies just after all those, or just before
     */
    record Bound(byte[] start, boolean isAfter) {
        static Bound at(Object key, boolean isAfter) {
            Objects.requireNonNull(key, "a range's bound cannot be null");
            return new Bound(KeyCodec.encodeAlone(key), isAfter);
        }

        private byte[] inTree() {
            byte[] key = new Writer().u8(0).raw(start, 0, start.length).toArray();
            return isAfter ? Keys.afterPrefix(key) : key;
        }
    }

    private Range(@Nullable Bound low, @Nullable Bound high, boolean isDescending) {
        this.low = low;
        this.high = high;
        this.isDescending = isDescending;
    }

    public static <K> Range<K> all() {
        return new Range<>(null, null, false);
    }

    public static <K> Range<K> only(K key) {
        return atLeast(key).andAtMost(key);
    }

    /** The strings that begin with this one. */
    public static Range<String> startingWith(String prefix) {
        return withPrefix(KeyCodec.prefix(prefix));
    }

    /** The records whose first components are these: {@code Range.withFirst(Seat.class, "Hamlet", 'C')}. */
    public static <K extends Record> Range<K> withFirst(Class<K> keyType, Object... components) {
        return withPrefix(KeyCodec.prefix(keyType, components));
    }

    private static <K> Range<K> withPrefix(byte[] prefix) {
        return new Range<>(new Bound(prefix, false), new Bound(prefix, true), false);
    }

    public static <K> Range<K> atLeast(K key) {
        return new Range<>(Bound.at(key, false), null, false);
    }

    public static <K> Range<K> above(K key) {
        return new Range<>(Bound.at(key, true), null, false);
    }

    public static <K> Range<K> atMost(K key) {
        return Range.<K>all().andAtMost(key);
    }

    public static <K> Range<K> below(K key) {
        return Range.<K>all().andBelow(key);
    }

    /** Those of its keys that are at most this one. */
    public Range<K> andAtMost(K key) {
        return upTo(Bound.at(key, true));
    }

    public Range<K> andBelow(K key) {
        return upTo(Bound.at(key, false));
    }

    Range<K> from(Bound start) {
        return low != null && Keys.isBelow(start.inTree(), low.inTree())
                ? this
                : new Range<>(start, high, isDescending);
    }

    Range<K> upTo(Bound end) {
        return high != null && Keys.isBelow(high.inTree(), end.inTree()) ? this : new Range<>(low, end, isDescending);
    }

    /** The same keys, from the greatest down. */
    public Range<K> descending() {
        return new Range<>(low, high, true);
    }

    Scan.Bounds bounds() {
        return bounds(same -> same);
    }

    /** For a tree whose keys are of another type. */
    Scan.Bounds bounds(UnaryOperator<Bound> convert) {
        return new Scan.Bounds(
                low == null ? Keys.FIRST : convert.apply(low).inTree(),
                high == null ? Keys.END : convert.apply(high).inTree(),
                isDescending);
    }
}

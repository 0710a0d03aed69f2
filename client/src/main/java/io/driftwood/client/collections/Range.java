package io.driftwood.client.collections;

import io.driftwood.wire.Writer;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some keys of a sorted map or an index, and the direction in which to go through them.
 *
 * <pre>{@code
 * Range.atLeast(monday).andBelow(friday).descending()
 * }</pre>
 */
public final class Range<K> {
    private final @Nullable Bound<K> low;
    private final @Nullable Bound<K> high;
    private final boolean isDescending;

    /**
     * @param start writes a key, or the bytes with which some keys begin
     * @param isAfter whether it lies just after all those, or just before
     */
    private record Bound<K>(BiConsumer<KeyCodec<K>, Writer> start, boolean isAfter) {
        static <K> Bound<K> at(K key, boolean isAfter) {
            Objects.requireNonNull(key, "a range's bound cannot be null");
            return new Bound<>((codec, out) -> codec.write(key, out), isAfter);
        }

        byte[] encode(KeyCodec<K> codec) {
            Writer out = new Writer().u8(0);
            start.accept(codec, out);
            return isAfter ? Keys.afterPrefix(out.toArray()) : out.toArray();
        }
    }

    private Range(@Nullable Bound<K> low, @Nullable Bound<K> high, boolean isDescending) {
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
        BiConsumer<KeyCodec<K>, Writer> start = (codec, out) -> out.raw(prefix, 0, prefix.length);
        return new Range<>(new Bound<>(start, false), new Bound<>(start, true), false);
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

    /** The same, with this upper bound. */
    public Range<K> andAtMost(K key) {
        return new Range<>(low, Bound.at(key, true), isDescending);
    }

    public Range<K> andBelow(K key) {
        return new Range<>(low, Bound.at(key, false), isDescending);
    }

    /** The same keys, from the greatest down. */
    public Range<K> descending() {
        return new Range<>(low, high, true);
    }

    Scan.Bounds encode(KeyCodec<K> codec) {
        return new Scan.Bounds(
                low == null ? Keys.FIRST : low.encode(codec),
                high == null ? Keys.END : high.encode(codec),
                isDescending);
    }
}

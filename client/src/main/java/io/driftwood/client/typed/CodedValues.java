package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;

/**
 * The values of one {@link Codec}, which may give equal values different bytes. As with a record, one that was read is compared as a whole,
 * which is by its bytes. Only its own class can say whether one that the program has constructed is the same as another.
 */
final class CodedValues<T> implements Structure.Whole {
    /** The arrays that were made from values that were read. */
    private static final WeakTable<Boolean> OF_READ = new WeakTable<>();

    private final Codec<T> codec;
    private final WeakTable<Boolean> read = new WeakTable<>();

    CodedValues(Codec<T> codec) {
        this.codec = codec;
    }

    byte[] flatten(T value) {
        byte[] bytes = requireNonNull(codec.encode(value), "its codec gave null");
        if (read.get(value) != null) remember(OF_READ, bytes);
        return bytes;
    }

    T restore(byte[] bytes) {
        T value = codec.decode(bytes);
        if (value != null) remember(read, value);
        return value;
    }

    /** Of any array in a plain value. */
    static byte[] copyOf(byte[] bytes) {
        byte[] copy = bytes.clone();
        if (OF_READ.get(bytes) != null) remember(OF_READ, copy);
        return copy;
    }

    private static void remember(WeakTable<Boolean> table, Object value) {
        table.sweep();
        table.put(value, true);
    }

    @Override
    public boolean matchesValue(Object stored, Object expected, Sight sight) {
        byte[] bytes = (byte[]) expected;
        if (Arrays.equals((byte[]) stored, bytes)) return true;
        if (OF_READ.get(bytes) != null && isRepeatable(bytes)) return false;
        return Objects.deepEquals(codec.decode((byte[]) stored), codec.decode(bytes));
    }

    /** A codec that adds a salt, say, would never give the same bytes for a value that is read twice. */
    private boolean isRepeatable(byte[] bytes) {
        return Arrays.equals(codec.encode(codec.decode(bytes)), codec.encode(codec.decode(bytes)));
    }
}

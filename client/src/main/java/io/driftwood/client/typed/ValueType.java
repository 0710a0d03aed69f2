package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.wire.Limit;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A Java type that a record can hold, and its way to and from {@link PlainValues}.
 *
 * @param declaration how the heap remembers it, such as {@code Map<String,enum Status>}
 * @param absent what stands for a plain null. If that is not null, then null itself cannot be stored
 * @param leadsTo the types that it holds or points to, which must be declared along with it
 */
record ValueType(
        String declaration,
        @Nullable Object absent,
        List<Class<?>> leadsTo,
        Structure structure,
        Flattener flattener,
        UnaryOperator<Object> restorer) {

    interface Flattener {
        /** @param depth how many lists its plain value will be inside */
        @Nullable
        Object flatten(Object value, int depth);
    }

    /** For a type that holds no other. */
    static <T> ValueType simple(
            String declaration, Class<T> type, Function<T, Object> flatten, UnaryOperator<Object> restore) {
        return new ValueType(
                declaration,
                null,
                List.of(),
                Structure.Plain.VALUE,
                (value, depth) -> flatten.apply(type.cast(value)),
                restore);
    }

    ValueType with(Structure other) {
        return new ValueType(declaration, absent, leadsTo, other, flattener, restorer);
    }

    @Nullable
    Object flatten(@Nullable Object value, int depth) {
        if (depth >= Limit.VALUE_DEPTH.max()) throw new BadArgumentException(Limit.VALUE_DEPTH.reached());
        if (value != null) return flattener.flatten(value, depth);
        if (absent != null) throw new BadArgumentException("a " + declaration + " cannot be null, only empty");
        return null;
    }

    /** Null, zero or empty, as for an object that is older than its field. */
    @Nullable
    Object inOlderValue() {
        return switch (declaration) {
            case "String" -> "";
            case "byte[]" -> new byte[0];
            default -> absent;
        };
    }

    @Nullable
    Object restore(@Nullable Object plain) {
        return plain == null ? absent : restorer.apply(plain);
    }
}

package io.driftwood.client.collections;

import io.driftwood.client.Draft;
import io.driftwood.client.Lookup;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Handle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a caller wants done to one entry of a map.
 *
 * @param encoded the value's record, if that has been encoded already
 */
record EntryWrite<V>(
        byte[] key,
        Condition condition,
        Value<V> value,
        @Nullable Draft encoded) {
    static final Condition ALWAYS = new Condition(false, null);
    static final Condition IF_ABSENT = new Condition(true, null);

    record Condition(boolean applies, @Nullable Ref expected) {
        boolean holdsFor(Lookup found) {
            return !applies || Objects.equals(found.value(), expected);
        }
    }

    /**
     * A record to make an object of, or an object, or neither, which removes the entry.
     *
     * @param mayBeCopied whether a copy of the object will do, if an index can't take the object as it is stored
     */
    record Value<V>(@Nullable V record, @Nullable Handle<V> handle, boolean mayBeCopied) {
        static <V> Value<V> of(V record) {
            return new Value<>(Objects.requireNonNull(record, "a map's value cannot be null"), null, false);
        }

        static <V> Value<V> at(@Nullable Handle<V> handle) {
            return new Value<>(null, handle, false);
        }

        static <V> Value<V> like(Handle<V> handle) {
            return new Value<>(null, handle, true);
        }

        V requireRecord() {
            return Objects.requireNonNull(record);
        }

        boolean isRemoval() {
            return record == null && handle == null;
        }
    }

    /** Whether a record may take the place of a value, and so must keep what it does not know of that. */
    boolean replaces() {
        return value.record != null && !condition.applies;
    }
}

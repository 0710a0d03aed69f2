package io.driftwood.client.typed;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plain value of a nested record that is being written. It knows its record, since one that was read inherits nothing. */
final class Flattened extends AbstractList<@Nullable Object> {
    private final ReadRecords read;
    private final Object record;
    private final List<?> components;

    /** See {@link Lookalikes#addWritten}. */
    final long readAt;

    Flattened(ReadRecords read, Object record, List<?> components, long readAt) {
        this.readAt = readAt;
        this.read = read;
        this.record = record;
        this.components = components;
    }

    boolean wasRead() {
        return read.has(record);
    }

    /** Whether a plain value is, or holds, a record that was read. */
    static boolean holdsRead(@Nullable Object plain) {
        if (plain instanceof Flattened nested && nested.wasRead()) return true;
        return plain instanceof List<?> list && list.stream().anyMatch(Flattened::holdsRead);
    }

    Flattened with(List<?> others) {
        return new Flattened(read, record, others, readAt);
    }

    @Override
    public @Nullable Object get(int position) {
        return components.get(position);
    }

    @Override
    public int size() {
        return components.size();
    }
}

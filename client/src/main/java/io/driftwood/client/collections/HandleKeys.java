package io.driftwood.client.collections;

import io.driftwood.client.KeyIds;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Reader;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The ids within an index's keys. That of a new object is at first a {@link KeyIds stand-in}.
 *
 * @param parts the kinds of a key's simple parts, as far as its last handle
 */
record HandleKeys(List<String> parts) {
    private static final String HANDLE = "Handle";
    private static final HandleKeys NONE = new HandleKeys(List.of());

    /** @param kinds a {@link KeyCodec#name} */
    static HandleKeys of(String kinds) {
        if (!kinds.contains(HANDLE)) return NONE;
        List<String> parts = Widths.partsOf(kinds);
        return new HandleKeys(parts.subList(0, parts.lastIndexOf(HANDLE) + 1));
    }

    /** @param treeKey a {@link Index#treeKey} */
    Stream<Long> standInsIn(byte[] treeKey) {
        return idsIn(treeKey, 1).filter(KeyIds::isStandIn);
    }

    /** A range outlives the attempt that made it, and would then find nothing. */
    void checkKnown(Context context, Range<?> range) {
        if (parts.isEmpty()) return;
        KeyIds own = context instanceof TypedTransaction tx ? tx.raw().keyIds() : null;
        var unused = range.bounds(bound -> {
            idsIn(bound.start(), 0).forEach(id -> KeyIds.checkKnown(own, id));
            return bound;
        });
    }

    private Stream<Long> idsIn(byte[] key, int from) {
        Stream.Builder<Long> ids = Stream.builder();
        var unused = withIds(key, from, id -> {
            ids.add(id);
            return id;
        });
        return ids.build();
    }

    byte[] withIds(byte[] treeKey, LongUnaryOperator change) {
        return withIds(treeKey, 1, change);
    }

    /** A bound may have only the first parts. */
    private byte[] withIds(byte[] key, int from, LongUnaryOperator change) {
        byte[] changed = key.clone();
        Reader in = new Reader().wrap(key, from, key.length - from);
        for (int part = 0; part < parts.size() && in.hasMore(); part++) {
            int at = key.length - in.remaining();
            Object value = Widths.codecOf(parts.get(part)).reader().apply(in);
            if (parts.get(part).equals(HANDLE))
                System.arraycopy(KeyCodec.encodeAlone(change.applyAsLong((Long) value)), 0, changed, at, Long.BYTES);
        }
        return changed;
    }
}

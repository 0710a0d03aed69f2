package io.driftwood.client.collections;

import io.driftwood.client.HeapView;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link HeapMap} that keeps its keys in order. That is their natural order, but strings go by code point, enums by name,
 * byte arrays as unsigned bytes, and records by each component in turn.
 *
 * <pre>{@code
 * departures.stream(scope, Range.atLeast(now)).limit(10)
 * }</pre>
 *
 * Neighbouring keys share a shard. So keys that only ever rise are all written at one place, where a plain map spreads them.
 */
public final class HeapSortedMap<K, V> extends HeapMap<K, V> {
    private HeapSortedMap(Schema schema, Locator where, Class<K> keyType, Class<V> type, List<Index<V, ?>> indexes) {
        super(schema, where, Spread.IN_RUNS, keyType, type, indexes);
    }

    @SafeVarargs
    public static <K, V> HeapSortedMap<K, V> open(
            Schema schema, String name, Class<K> keyType, Class<V> valueType, Index<V, ?>... indexes) {
        return new HeapSortedMap<>(schema, named(name), keyType, valueType, List.of(indexes));
    }

    @SafeVarargs
    public static <K, V> HeapSortedMap<K, V> open(
            Schema schema, Ref map, Class<K> keyType, Class<V> valueType, Index<V, ?>... indexes) {
        return new HeapSortedMap<>(schema, (scope, empty) -> map, keyType, valueType, List.of(indexes));
    }

    @SafeVarargs
    public static <K, V> HeapSortedMap<K, V> create(
            Schema schema, Class<K> keyType, Class<V> valueType, Index<V, ?>... indexes) {
        return new HeapSortedMap<>(schema, Parts::make, keyType, valueType, List.of(indexes));
    }

    @Override
    HeapMap<K, V> like(Schema types, Locator where, Class<K> keyType, Class<V> valueType, List<Index<V, ?>> indexes) {
        return new HeapSortedMap<>(types, where, keyType, valueType, indexes);
    }

    @Override
    public HeapSortedMap<K, V> asOf(HeapView view) {
        return (HeapSortedMap<K, V>) super.asOf(view);
    }

    /** As {@link #stream(Context)}, for some of the keys. In a transaction, no key can enter the range unseen. */
    public Stream<HeapEntry<K, V>> stream(Context context, Range<K> range) {
        return stream(context, range.bounds());
    }
}

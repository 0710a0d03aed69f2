package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;

/** For tests in which several versions of a program share an indexed map. */
@WithDriftwood
@Timeout(120)
abstract class IndexCase {
    final Driftwood heap;
    private @Nullable Ref shared;

    IndexCase(Driftwood heap) {
        this.heap = heap;
    }

    record Program<V>(TypedScope scope, HeapMap<String, V> map) {
        void put(String key, V value) {
            map.put(scope, key, value);
        }

        void remove(String key) {
            map.remove(scope, key);
        }

        <I> List<String> find(Index<V, I> index, I key) {
            return within(index, Range.only(key));
        }

        <I> List<String> within(Index<V, I> index, Range<I> range) {
            return scope.transact(
                    tx -> map.find(tx, index, range).map(HeapEntry::key).toList());
        }

        /** As an earlier release would have left the first index's line in the header. */
        void redeclare(String index) {
            scope.raw().setBytes(map.ref(), 1, index.getBytes(UTF_8));
        }
    }

    /** Declares the type, and opens the test's map with it. */
    @SafeVarargs
    final <V> Program<V> open(Class<V> type, Index<V, ?>... indexes) {
        Schema schema = Schema.declare(heap, type);
        HeapMap<String, V> map = shared == null
                ? HeapMap.create(schema, String.class, type, indexes)
                : HeapMap.open(schema, shared, String.class, type, indexes);
        shared = map.ref();
        return new Program<>(schema.in(heap.scope(Duration.ofSeconds(60))), map);
    }
}

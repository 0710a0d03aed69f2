package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What was under way in a map is told that it expired, even once another thread has opened the map again. */
@WithDriftwood
@Timeout(180)
class ExpiryInMidStreamTest {
    private static final int KEYS = 200;

    record Invoice(long cents) {}

    private final EmbeddedCluster cluster;

    ExpiryInMidStreamTest(EmbeddedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether it has joined again within 20 s. */
    private boolean expire(Driftwood heap) {
        CompletableFuture<Boolean> rejoined = new CompletableFuture<>();
        heap.afterEachRejoin(() -> rejoined.complete(true));
        cluster.expire(heap);
        return rejoined.completeOnTimeout(false, 20, TimeUnit.SECONDS).join();
    }

    private static HeapSortedMap<Integer, Invoice> filled(Schema schema, String name) {
        var map = HeapSortedMap.open(schema, name, Integer.class, Invoice.class);
        try (TypedScope scope = schema.in(schema.heap().scope(Duration.ofSeconds(60)))) {
            scope.update(tx -> IntStream.range(0, KEYS).forEach(key -> map.put(tx, key, new Invoice(1))));
        }
        return map;
    }

    /** As another of the program's threads would. */
    private void expireAndUseAgain(Schema schema, HeapSortedMap<Integer, Invoice> map) {
        assertTrue(expire(schema.heap()));
        try (TypedScope scope = schema.scope()) {
            map.get(scope, 0);
        }
    }

    @Test
    void aWatchGoesOnIfTheExpiryComesInTheMiddleOfItsQuery(Driftwood heap) throws Exception {
        Schema schema = Schema.declare(heap, Invoice.class);
        AtomicBoolean isFirst = new AtomicBoolean(true);
        try (var map = filled(schema, "watched");
                var total = schema.watch(tx -> map.stream(tx)
                        .mapToLong(entry -> {
                            if (isFirst.getAndSet(false)) expireAndUseAgain(schema, map);
                            return entry.value().cents;
                        })
                        .sum())) {
            assertEquals(KEYS, total.next());
        }
    }

    @Test
    void aStreamIsToldThatItsProgramExpired(Driftwood heap) {
        Schema schema = Schema.declare(heap, Invoice.class);
        try (var map = filled(schema, "streamed");
                TypedScope scope = schema.scope()) {
            var entries = map.stream(scope).iterator();
            entries.next();
            expireAndUseAgain(schema, map);
            assertThrows(ExpiredException.class, () -> entries.forEachRemaining(_ -> {}));
        }
    }
}

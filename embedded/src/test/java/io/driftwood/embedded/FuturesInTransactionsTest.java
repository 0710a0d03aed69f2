package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A transaction's body has a write to a map in flight while it does something else. */
@WithDriftwood
@Timeout(120)
class FuturesInTransactionsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Immutable
    record Parcel(long weight) {}

    @Test
    void aCallThatBlocksMayOverlapManyFutures(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Parcel.class)) {
            scope.update(tx -> {
                var puts = IntStream.range(0, 2000)
                        .mapToObj(i -> map.putAsync(tx, "a" + i, new Parcel(i)))
                        .toList();
                map.put(tx, "b", new Parcel(2));
                puts.forEach(heap::await);
            });
            assertEquals(2001, map.size(scope));
        }
    }

    @Test
    void aFutureThatAnUpdatesFunctionWaitsForIsRefusedAtTheDeadline(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(1)));
                var map = HeapMap.create(schema, String.class, Parcel.class)) {
            assertThrows(
                    RefusedException.class,
                    () -> scope.update(tx -> map.update(tx, "a", old -> {
                        // On this thread, a put that was answered at once would run its last step as the lock's holder.
                        heap.await(CompletableFuture.completedFuture("b")
                                .thenComposeAsync(
                                        key -> map.putAsync(tx, key, new Parcel(2))
                                                .thenApply(_ -> true),
                                        Thread::startVirtualThread));
                        return new Parcel(1);
                    })));
        }
    }

    @Test
    void aBodyThatDoesNotWaitForItsWriteCommitsNothing(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Parcel.class)) {
            map.put(scope, "from", new Parcel(1));
            // The second step runs on the loop, so the put can't be answered before the body has ended.
            var move = heap.after(Duration.ofMillis(1))
                    .thenCompose(now -> scope.transactAsync(tx -> map.removeAsync(tx, "from")
                            .thenApply(old -> {
                                var _ = map.putAsync(tx, "to", new Parcel(1));
                                return true;
                            })));
            assertThrows(BadArgumentException.class, () -> heap.await(move));
            assertEquals(new Parcel(1), map.get(scope, "from"));
            assertNull(map.get(scope, "to"));
        }
    }

    /** Its accessor runs after a write has looked at the map, and before it looks at the index. */
    @Immutable
    record Watched(long weight, long lot) {
        static final AtomicReference<Runnable> BETWEEN = new AtomicReference<>(() -> {});

        @Override
        public long weight() {
            BETWEEN.getAndSet(() -> {}).run();
            return weight;
        }
    }

    @Test
    void aWriteThatAnotherOfItsKeyOvertakesKeepsTheIndex(Driftwood heap) {
        Schema schema = Schema.declare(heap, Watched.class);
        Index<Watched, Long> byLot = Index.of("lot", Long.class, Watched::lot);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Watched.class, byLot)) {
            scope.update(tx -> {
                map.put(tx, "a", new Watched(1, 0));
                Watched.BETWEEN.set(
                        () -> map.putAsync(tx, "a", new Watched(2, 0)).join());
                heap.await(map.putAsync(tx, "a", new Watched(3, 0)));
            });
            assertEquals(
                    List.of(new Watched(3, 0)),
                    map.find(scope, byLot, Range.all()).map(HeapEntry::value).toList());
        }
    }
}

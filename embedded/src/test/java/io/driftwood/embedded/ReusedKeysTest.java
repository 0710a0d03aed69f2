package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call uses the key that an array held when the call was made. */
@WithDriftwood
@Timeout(120)
class ReusedKeysTest {
    record Parcel(int number) {}

    private final byte[] buffer = new byte[1];

    private byte[] key(int number) {
        buffer[0] = (byte) number;
        return buffer;
    }

    @Test
    void aWatchKeepsItsKey(Driftwood heap) throws InterruptedException {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.scope();
                var map = HeapMap.create(schema, byte[].class, Parcel.class)) {
            for (int number = 1; number <= 2; number++) map.put(scope, key(number), new Parcel(number));
            Watch<@Nullable Parcel> first = map.watch(key(1));
            key(2);
            assertEquals(new Parcel(1), first.next());
        }
    }

    @Test
    void aRangeKeepsItsBounds(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.scope();
                var map = HeapSortedMap.create(schema, byte[].class, Parcel.class)) {
            for (int number = 0; number <= 4; number++) map.put(scope, key(number), new Parcel(number));
            assertEquals(
                    List.of(1, 2, 3),
                    map.stream(scope, Range.atLeast(key(1)).andAtMost(key(3)))
                            .map(each -> each.value().number)
                            .toList());
        }
    }

    @Test
    void callsThatWaitForTheMapToOpenAgainKeepTheirKeys(EmbeddedCluster cluster, Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (var map = HeapMap.open(schema, "parcels", byte[].class, Parcel.class)) {
            for (int number = 1; number <= 3; number++) map.put(schema.scope(), key(number), new Parcel(number));
            CompletableFuture<Void> hasRejoined = new CompletableFuture<>();
            heap.afterEachRejoin(() -> hasRejoined.complete(null));
            cluster.expire(heap);
            hasRejoined.join();
            TypedScope scope = schema.scope();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            onTheLoop(heap, () -> {
                        calls.add(map.getAsync(scope, key(1)));
                        calls.add(map.getAllAsync(scope, List.of(key(2)))
                                .thenApply(found -> List.copyOf(found.values())));
                        calls.add(map.removeAsync(scope, key(3)));
                        calls.add(map.putAsync(scope, key(4), new Parcel(4)));
                        calls.add(map.putIfAbsentAsync(scope, key(5), new Parcel(5)));
                        calls.add(map.putAllAsync(scope, Map.of(key(6), new Parcel(6))));
                        key(7);
                    })
                    .join();
            calls.forEach(heap::await);
            assertEquals(new Parcel(1), calls.get(0).join());
            assertEquals(List.of(new Parcel(2)), calls.get(1).join());
            assertEquals(
                    List.of(1, 2, 4, 5, 6),
                    map.keys(scope).map(key -> (int) key[0]).sorted().toList());
        }
    }

    /** A callback that is chained too late runs on its caller's thread, and then tries again. */
    private static CompletableFuture<Void> onTheLoop(Driftwood heap, Runnable calls) {
        return heap.after(Duration.ofMillis(1))
                .thenCompose(_ ->
                        heap.mayBlock() ? onTheLoop(heap, calls) : CompletableFuture.runAsync(calls, Runnable::run));
    }
}

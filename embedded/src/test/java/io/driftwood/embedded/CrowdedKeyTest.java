package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** X17 and X18, with real threads: many of one program's transactions on the same keys. */
@WithDriftwood
class CrowdedKeyTest {
    private static final int THREADS = 32;
    private static final int CALLS = 640;
    private static final Index<Count, Integer> BY_COUNT = Index.of("count", Integer.class, Count::count);

    @Immutable
    record Count(int count) {}

    private final Schema schema;

    CrowdedKeyTest(Driftwood heap) {
        schema = Schema.declare(heap, Count.class);
    }

    private void callTogether(int calls, ObjIntConsumer<TypedScope> call) {
        List<CompletableFuture<Void>> threads = IntStream.range(0, THREADS)
                .mapToObj(first -> CompletableFuture.runAsync(
                        () -> {
                            for (int number = first; number < calls; number += THREADS)
                                try (TypedScope scope = schema.in(schema.heap().scope(Duration.ofSeconds(30)))) {
                                    call.accept(scope, number);
                                }
                        },
                        task -> new Thread(task).start()))
                .toList();
        threads.forEach(CompletableFuture::join);
    }

    private static Count raised(@Nullable Count old) {
        return new Count(old == null ? 1 : old.count + 1);
    }

    @Test
    void everyUpdateOfAnIndexedKeyCountsOnce() {
        try (var map = HeapMap.open(schema, "crowded counts", String.class, Count.class, BY_COUNT);
                TypedScope scope = schema.scope()) {
            callTogether(CALLS, (own, _) -> map.update(own, "key", CrowdedKeyTest::raised));
            assertEquals(
                    List.of(new Count(CALLS)),
                    map.find(scope, BY_COUNT, Range.all())
                            .map(hit -> hit.value())
                            .toList());
        }
    }

    @Test
    void everyTransactionThatRewritesALeafCountsOnce() {
        try (var map = HeapMap.create(schema, Integer.class, Count.class);
                TypedScope scope = schema.scope()) {
            callTogether(
                    4 * THREADS,
                    (own, _) -> own.update(tx -> {
                        for (int key = 0; key < 20; key++) map.put(tx, key, raised(map.get(tx, key)));
                    }));
            for (int key = 0; key < 20; key++) assertEquals(new Count(4 * THREADS), map.get(scope, key));
        }
    }

    @Test
    void everyAddIsAtTheIndexThatItWasGiven() {
        try (var list = HeapList.create(schema, Count.class, 0, 100);
                TypedScope scope = schema.scope()) {
            long[] indexes = new long[CALLS];
            callTogether(CALLS, (own, number) -> indexes[number] = own.transact(tx -> list.add(tx, new Count(number))));
            assertEquals(CALLS, list.size(scope));
            for (int number = 0; number < CALLS; number++)
                assertEquals(number, requireNonNull(list.get(scope, indexes[number])).count);
        }
    }
}

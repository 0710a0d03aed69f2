package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.EmbeddedCluster;
import io.driftwood.embedded.WithDriftwood;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@WithDriftwood
class ConcurrentBuildsTest {
    private static final int ENTRIES = 500;

    @Immutable
    record Crate(int bay) {}

    @Test
    void aProgramThatOpensAMapDuringABuildDoesNotRepeatIt(EmbeddedCluster cluster, Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        var map = HeapMap.create(schema, Integer.class, Crate.class);
        schema.scope().update(tx -> IntStream.range(0, ENTRIES).forEach(key -> map.put(tx, key, new Crate(key))));
        var commitsOfSecond = new AtomicInteger();
        try (Driftwood other = Driftwood.connect(cluster.options().listener((kind, _, _) -> {
            if (kind == CallListener.Kind.COMMIT) commitsOfSecond.incrementAndGet();
        }))) {
            schema.scope().raw().setRoot("crates", map.ref());
            Ref same = requireNonNull(other.scope().getRoot("crates"));
            var begun = new CompletableFuture<Boolean>();
            CompletableFuture<Void> second = begun.thenRunAsync(() -> open(Schema.declare(other, Crate.class), same));
            // For longer than a builder that has died is waited for.
            BuildTurn.take(heap, map.ref(), _ -> true, () -> {
                begun.complete(true);
                second.copy().completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
                assertEquals(0, commitsOfSecond.get());
            });
            second.join();
        }
    }

    @Test
    void theTurnOfABuilderThatDiedIsTakenOver(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        TypedScope scope = schema.scope();
        var map = HeapMap.create(schema, Integer.class, Crate.class);
        map.put(scope, 1, new Crate(7));
        scope.raw().grow(map.ref(), 1, 1, 2);
        scope.raw().setBytes(map.ref(), 1, new byte[] {0, 0, 0, 1, 0, 0, 0, 9});
        Index<Crate, Integer> byBay = Index.of("bay", Integer.class, Crate::bay);
        assertEquals(
                1,
                HeapMap.open(schema, map.ref(), Integer.class, Crate.class, byBay)
                        .find(scope, byBay, 7)
                        .count());
        assertArrayEquals(new byte[] {0, 0, 0, 2, 0, 0, 0, 0}, scope.raw().getBytes(map.ref(), 2));
    }

    private static void open(Schema schema, Ref map) {
        Index<Crate, Integer> byBay = Index.of("bay", Integer.class, Crate::bay);
        HeapMap.open(schema, map, Integer.class, Crate.class, byBay).close();
    }
}

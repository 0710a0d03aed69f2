package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.testing.KnownBug;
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
    @KnownBug("many-opens-fail-build")
    void aProgramThatOpensAMapDuringABuildDoesNotRepeatIt(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        var map = HeapMap.create(schema, Integer.class, Crate.class);
        schema.scope().update(tx -> IntStream.range(0, ENTRIES).forEach(key -> map.put(tx, key, new Crate(key))));
        var keysOfSecond = new AtomicInteger();
        var begun = new CompletableFuture<Boolean>();
        CompletableFuture<Void> second =
                begun.thenRunAsync(() -> open(schema, map.ref(), keysOfSecond::incrementAndGet));
        open(schema, map.ref(), () -> {
            if (begun.complete(true))
                second.copy().completeOnTimeout(null, 30, TimeUnit.SECONDS).join();
        });
        second.join();
        assertTrue(keysOfSecond.get() < ENTRIES, keysOfSecond + " keys");
    }

    private static void open(Schema schema, Ref map, Runnable onKey) {
        Index<Crate, Integer> byBay = Index.of("bay", Integer.class, crate -> {
            onKey.run();
            return crate.bay();
        });
        HeapMap.open(schema, map, Integer.class, Crate.class, byBay).close();
    }
}

package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.ClientMemory;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

@WithDriftwood
class ClientMemoryTest {
    public record Page(String body) {}

    @Test
    void aTransactionThatLostAConflictLeavesNoCallOpen(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(1));
                Scope scope = heap.scope()) {
            Ref counter = scope.allocate(Place.anywhere(), Draft.of().longs(0));
            var attempts = new AtomicInteger();
            scope.transact(tx -> {
                long seen = tx.getLong(counter, 0);
                if (attempts.incrementAndGet() == 1) scope.getAndAdd(counter, 0, 1);
                tx.setLong(counter, 0, seen + 1);
                return true;
            });
            assertEquals(2, scope.getLong(counter, 0));
            assertEquals(0, ClientMemory.openCalls(heap));
        }
    }

    @Test
    void aPutAllThatIsLargerThanTheClientsQueuesGoesIn(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(1).deadline(Duration.ofSeconds(30)))) {
            Schema schema = Schema.declare(heap, Page.class);
            HeapMap<Integer, Page> map = HeapMap.open(schema, "pages", Integer.class, Page.class);
            Page page = new Page("x".repeat(100_000));
            Map<Integer, Page> all = new HashMap<>();
            for (int i = 0; i < 300; i++) all.put(i, page);
            ClientMemory.limit(heap, 10 << 20);
            try (TypedScope scope = schema.scope()) {
                map.putAll(scope, all);
                assertEquals(all.size(), map.size(scope));
            }
        }
    }
}

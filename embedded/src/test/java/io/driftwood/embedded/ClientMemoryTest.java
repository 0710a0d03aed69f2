package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClientMemory;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

    @Immutable
    public record Doc(int owner, byte[] body) {}

    @Test
    void putsThatHaveYetToSendTheirValuesAreCounted(EmbeddedCluster cluster) {
        Duration ample = Duration.ofSeconds(60);
        try (Driftwood heap =
                Driftwood.connect(cluster.options().loops(1).deadline(ample).lease(ample))) {
            Schema schema = Schema.declare(heap, Doc.class);
            var map = HeapMap.create(schema, Integer.class, Doc.class, Index.of("owner", Integer.class, Doc::owner));
            TypedScope scope = schema.scope();
            ClientMemory.limit(heap, 1 << 20);
            List<CompletableFuture<?>> puts = new ArrayList<>();
            var made = new CompletableFuture<Boolean>();
            ClientMemory.stall(heap, made);
            for (int i = 0; i < 100; i++) puts.add(map.putAsync(scope, i, new Doc(i, new byte[20_000])));
            long held = puts.stream().filter(put -> !put.isDone()).count();
            made.complete(true);
            assertTrue(held >= 12 && held <= 15, held + " were held");
            assertInstanceOf(RefusedException.class, puts.getLast().exceptionNow());
            long stored = puts.stream()
                    .filter(put -> put.handle((_, failure) -> failure == null).join())
                    .count();
            assertEquals(held, stored);
            assertEquals(stored, map.size(scope));
            for (int i = 0; i < 100; i++)
                map.putAsync(scope, i, new Doc(i, new byte[20_000])).join();
            assertEquals(100, map.size(scope));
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

    @Immutable
    record Document(long pages, byte[] text) {}

    @Test
    void aTransactionKeepsNoImmutableValueThatItHasRead(EmbeddedCluster cluster) throws Exception {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMinutes(1)))) {
            Schema schema = Schema.declare(heap, Document.class);
            var documents = HeapMap.open(schema, "documents", Integer.class, Document.class);
            documents.load(
                    IntStream.range(0, Summer.DOCUMENTS)
                            .mapToObj(key -> Map.entry(key, new Document(1, new byte[4000]))),
                    saved -> {});
            SmallJvm.run(48, Summer.class, cluster.seeds().getFirst());
            heap.scope().setRoot("documents", null);
        }
    }

    static final class Summer {
        static final int DOCUMENTS = 12_000;

        private Summer() {}

        public static void main(String[] seeds) {
            try (Driftwood heap = Driftwood.connect(
                    Options.seeds(seeds).connectTimeout(Duration.ofMinutes(1)).deadline(Duration.ofMinutes(1)))) {
                Schema schema = Schema.declare(heap, Document.class);
                var documents = HeapMap.open(schema, "documents", Integer.class, Document.class);
                long pages = schema.scope()
                        .transact(tx -> documents.stream(tx)
                                .mapToLong(entry -> entry.value().pages())
                                .sum());
                assertEquals(DOCUMENTS, pages);
            }
        }
    }
}

package io.driftwood.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

@Slow
class PutAllDeadlineTest {
    private static final Duration DEADLINE = Duration.ofSeconds(3);
    private static final Index<Parcel, Long> BY_LOT = Index.of("lot", Long.class, Parcel::lot);

    @Immutable
    record Parcel(long lot, String notes) {}

    /** The entries take fourteen transactions, and the nodes stand still for half a second after each. */
    @Test
    void aPutAllInAMapWithAnIndexEndsByItsDeadline() {
        var isSlow = new AtomicBoolean();
        try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 64);
                Driftwood heap = Driftwood.connect(cluster.options().listener((kind, _, _) -> {
                    if (kind == CallListener.Kind.TRANSACTION && isSlow.get()) standStill(cluster);
                }))) {
            Schema schema = Schema.declare(heap, Parcel.class);
            Map<Long, Parcel> parcels = new TreeMap<>();
            for (long key = 0; key < 2000; key++) parcels.put(key, new Parcel(key % 7, "x".repeat(1800)));
            try (TypedScope scope = schema.in(heap.scope(DEADLINE));
                    var map = HeapMap.open(schema, "parcels", Long.class, Parcel.class, BY_LOT)) {
                isSlow.set(true);
                long startNs = System.nanoTime();
                var _ = map.putAllAsync(scope, parcels).handle((_, _) -> true).join();
                Duration took = Duration.ofNanos(System.nanoTime() - startNs);
                isSlow.set(false);
                assertTrue(took.compareTo(DEADLINE.plusMillis(500)) < 0, took::toString);
            }
        }
    }

    /** No step takes as long as the deadline, and no machine could make them all in that time. */
    @Test
    void theStepsOfOtherBulkCallsShareOneDeadlineToo() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 64);
                Driftwood heap = Driftwood.connect(cluster.options())) {
            Schema schema = Schema.declare(heap, Parcel.class);
            int count = 500_000;
            Parcel parcel = new Parcel(1, "");
            Map<Long, Parcel> parcels = new TreeMap<>();
            for (long key = 0; key < count; key++) parcels.put(key, parcel);
            try (TypedScope patient = schema.scope();
                    TypedScope scope = schema.in(heap.scope(Duration.ofMillis(100)));
                    var map = HeapMap.open(schema, "parcels", Long.class, Parcel.class);
                    var list = HeapList.create(schema, Parcel.class, count, 64)) {
                var elements = Collections.nCopies(count, patient.allocate(Parcel.class, parcel));
                for (Executable call : List.<Executable>of(
                        () -> map.getAll(scope, parcels.keySet()),
                        () -> map.putAll(scope, parcels),
                        () -> list.setAll(scope, 0, elements))) {
                    var failure = assertThrows(DriftwoodException.class, call);
                    assertTrue(failure instanceof RefusedException || failure.mayHaveTakenEffect(), failure::toString);
                }
            }
        }
    }

    private static void standStill(EmbeddedCluster cluster) {
        cluster.nodes().forEach(EmbeddedNode::pause);
        CompletableFuture.delayedExecutor(500, MILLISECONDS)
                .execute(() -> cluster.nodes().forEach(EmbeddedNode::resume));
    }
}

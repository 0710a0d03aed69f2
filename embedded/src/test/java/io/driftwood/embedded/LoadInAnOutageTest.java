package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.CallListener;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood(nodes = 3)
@Timeout(120)
class LoadInAnOutageTest {
    record Row(int number) {}

    @Test
    void aLoadWaitsForOneDeadlineOnly(EmbeddedCluster cluster) {
        AtomicInteger transactions = new AtomicInteger();
        try (Driftwood heap = Driftwood.connect(cluster.options().listener((kind, _, _) -> {
            if (kind == CallListener.Kind.TRANSACTION) transactions.incrementAndGet();
        }))) {
            var map = HeapSortedMap.create(Schema.declare(heap, Row.class), Integer.class, Row.class);
            cluster.node(2).kill();
            cluster.node(3).kill();
            transactions.set(0);
            assertThrows(
                    RefusedException.class,
                    () -> map.load(IntStream.range(0, 4).mapToObj(key -> Map.entry(key, new Row(key))), _ -> {}));
            // The listener is told on the loop, perhaps after the caller.
            heap.after(Duration.ZERO).join();
            assertEquals(1, transactions.get());
        }
    }

    @Test
    void butAChunkThatLosesItsFirstRaceTooLateForAnotherIsHalved() {
        @Immutable
        record Fixed(int number) {}

        try (EmbeddedCluster own = EmbeddedCluster.start()) {
            Driftwood heap = own.connect();
            RefusedException outrun = assertThrows(
                    RefusedException.class,
                    () -> heap.scope(Duration.ofMillis(20)).transact(_ -> {
                        throw new ConflictException("a rival");
                    }));
            // An index's function is the only code of the application that runs in a chunk's transaction.
            AtomicInteger calls = new AtomicInteger();
            Index<Fixed, Integer> losing = Index.of("next", Integer.class, row -> {
                if (calls.incrementAndGet() == 1) throw outrun;
                return row.number + 1;
            });
            var map = HeapSortedMap.create(Schema.declare(heap, Fixed.class), Integer.class, Fixed.class, losing);
            assertEquals(4, map.load(IntStream.range(0, 4).mapToObj(key -> Map.entry(key, new Fixed(key))), _ -> {}));
        }
    }
}

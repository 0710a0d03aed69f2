package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.CallListener;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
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

    /** Where it replaces a value, its accessor is the only code of the application that runs in a chunk's transaction. */
    @Immutable
    record Fixed(int number) {
        static volatile Runnable onAccess = () -> {};

        @Override
        public int number() {
            onAccess.run();
            return number;
        }
    }

    @Test
    void butAChunkThatLosesItsFirstRaceTooLateForAnotherIsHalved() {
        try (EmbeddedCluster own = EmbeddedCluster.start()) {
            Driftwood heap = own.connect();
            RefusedException outrun = assertThrows(
                    RefusedException.class,
                    () -> heap.scope(Duration.ofMillis(20)).transact(_ -> {
                        throw new ConflictException("a rival");
                    }));
            Index<Fixed, Integer> index = Index.of("number", Integer.class, Fixed::number);
            var map = HeapSortedMap.create(Schema.declare(heap, Fixed.class), Integer.class, Fixed.class, index);
            Map<Integer, Fixed> rows = Map.of(0, new Fixed(0), 1, new Fixed(1), 2, new Fixed(2), 3, new Fixed(3));
            map.load(rows.entrySet().stream(), _ -> {});
            AtomicInteger calls = new AtomicInteger();
            Fixed.onAccess = () -> {
                if (!heap.mayBlock() && calls.incrementAndGet() == 1) throw outrun;
            };
            assertEquals(4, map.load(rows.entrySet().stream(), _ -> {}));
            assertTrue(calls.get() > 1);
        }
    }

    /** An overload refuses at once, so with no rest the halves are all used up before anything can have drained. */
    @Test
    void aLoadOutlastsABriefOverload() {
        try (EmbeddedCluster own = EmbeddedCluster.start()) {
            Driftwood heap = own.connect();
            Index<Fixed, Integer> index = Index.of("number", Integer.class, Fixed::number);
            var map = HeapSortedMap.create(Schema.declare(heap, Fixed.class), Integer.class, Fixed.class, index);
            Map<Integer, Fixed> rows = IntStream.range(0, 16).boxed().collect(toMap(key -> key, Fixed::new));
            map.load(rows.entrySet().stream(), _ -> {});
            AtomicReference<Long> sinceNs = new AtomicReference<>();
            Fixed.onAccess = () -> {
                if (heap.mayBlock()) return;
                sinceNs.compareAndSet(null, System.nanoTime());
                if (System.nanoTime() - requireNonNull(sinceNs.get()) < 500_000_000)
                    throw new OverloadedException("for a moment");
            };
            assertEquals(16, map.load(rows.entrySet().stream(), _ -> {}));
            assertNotNull(sinceNs.get());
        }
    }

    @AfterEach
    void leaveAccessorsAlone() {
        Fixed.onAccess = () -> {};
    }
}

package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A transaction that has streamed a map's entries writes them without reading each one again. */
@WithDriftwood
class RewritingAStreamTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int SEATS = 150;

    record Seat(long passenger) {}

    /** Ends a transaction. The listener hears of that after all of its reads. */
    private static final class Mark extends RuntimeException {}

    @Test
    void itsReadsAreForEachLeafAndNotForEachEntry(EmbeddedCluster cluster) throws InterruptedException {
        var reads = new AtomicInteger();
        var readsBetweenMarks = new LinkedBlockingQueue<Integer>();
        CallListener listener = (kind, _, failure) -> {
            if (kind == CallListener.Kind.READ) reads.incrementAndGet();
            if (failure instanceof Mark) readsBetweenMarks.add(reads.getAndSet(0));
        };
        try (Driftwood heap =
                Driftwood.connect(cluster.options().deadline(PATIENCE).listener(listener))) {
            Schema schema = Schema.declare(heap, Seat.class);
            try (TypedScope scope = schema.scope();
                    var seats = filled(schema, scope)) {
                assertThrows(
                        Mark.class,
                        () -> scope.transact(_ -> {
                            throw new Mark();
                        }));
                scope.transact(tx -> shift(seats, tx, () -> {}));
                assertThrows(
                        Mark.class,
                        () -> scope.transact(_ -> {
                            throw new Mark();
                        }));
                readsBetweenMarks.take();
                int count = readsBetweenMarks.take();
                assertTrue(count < SEATS / 3, count + " reads");
                for (long seat = 0; seat < SEATS; seat++)
                    assertEquals(new Seat(seat), seats.get(scope, (seat + 1) % SEATS));
            }
        }
    }

    @Test
    void whatAnotherWritesMeanwhileIsNotLost(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(PATIENCE))) {
            Schema schema = Schema.declare(heap, Seat.class);
            try (TypedScope scope = schema.scope();
                    var seats = filled(schema, scope)) {
                var attempts = new AtomicInteger();
                scope.transact(tx -> shift(seats, tx, () -> {
                    if (attempts.incrementAndGet() == 1)
                        CompletableFuture.runAsync(
                                        () -> seats.put(scope, 7L, new Seat(777)), Thread::startVirtualThread)
                                .join();
                }));
                assertEquals(new Seat(777), seats.get(scope, 8L));
            }
        }
    }

    private static HeapMap<Long, Seat> filled(Schema schema, TypedScope scope) {
        HeapMap<Long, Seat> seats = HeapMap.create(schema, Long.class, Seat.class);
        scope.transact(tx -> LongStream.range(0, SEATS)
                .mapToObj(seat -> seats.put(tx, seat, new Seat(seat)))
                .toList());
        return seats;
    }

    private static boolean shift(HeapMap<Long, Seat> seats, TypedTransaction tx, Runnable afterReading) {
        var all = seats.stream(tx).toList();
        afterReading.run();
        all.forEach(seat -> seats.put(tx, (seat.key() + 1) % SEATS, seat.value()));
        return true;
    }
}

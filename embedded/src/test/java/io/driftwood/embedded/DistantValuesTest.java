package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A ticket is voided in the transaction that replaces it, so no reader should find a void one, on whatever shard it is. */
@WithDriftwood
@Timeout(120)
class DistantValuesTest {
    private static final int REPLACEMENTS = 200;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    record Ticket(boolean isVoid) {
        static final Field<Ticket, Boolean> IS_VOID = Field.of(Ticket::isVoid);
    }

    @Test
    void aMapNeverGivesAValueAsItWasAfterItLeft(Driftwood heap) throws Exception {
        Schema schema = Schema.declare(heap, Ticket.class);
        try (var map = HeapMap.create(schema, String.class, Ticket.class)) {
            race(schema, (tx, next) -> map.put(tx, "A1", next), scope -> requireNonNull(map.get(scope, "A1")));
        }
    }

    @Test
    void norDoesAList(Driftwood heap) throws Exception {
        Schema schema = Schema.declare(heap, Ticket.class);
        try (var list = HeapList.create(schema, Ticket.class, 1, 4)) {
            race(schema, (tx, next) -> list.set(tx, 0, next), scope -> requireNonNull(list.get(scope, 0)));
        }
    }

    private static void race(
            Schema schema, BiConsumer<TypedTransaction, Handle<Ticket>> store, Function<TypedScope, Ticket> read)
            throws Exception {
        try (TypedScope scope = schema.in(schema.heap().scope(PATIENCE))) {
            Handle<Ticket> first = scope.allocate(Ticket.class, new Ticket(false));
            scope.update(tx -> store.accept(tx, first));
            Future<?> writer = start(() -> {
                Handle<Ticket> latest = first;
                for (int i = 0; i < REPLACEMENTS; i++) {
                    Handle<Ticket> old = latest;
                    Handle<Ticket> next = scope.allocate(Place.onNode(1 + i % 3), Ticket.class, new Ticket(false));
                    scope.update(tx -> {
                        store.accept(tx, next);
                        tx.set(old, Ticket.IS_VOID, true);
                    });
                    latest = next;
                }
            });
            while (!writer.isDone()) assertFalse(read.apply(scope).isVoid);
            writer.get();
        }
    }

    private static Future<?> start(Runnable work) {
        FutureTask<Boolean> task = new FutureTask<>(work, true);
        Thread.startVirtualThread(task);
        return task;
    }
}

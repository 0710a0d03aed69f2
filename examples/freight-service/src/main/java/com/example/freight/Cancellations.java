package com.example.freight;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Instant;
import java.util.UUID;

/** The ids that have been cancelled. A request can arrive at any time after its caller has given up on it, so these are kept. */
final class Cancellations implements AutoCloseable {
    @Immutable
    record Cancellation(Instant at) {}

    private final HeapMap<UUID, Cancellation> byId;

    Cancellations(Driftwood heap) {
        byId = HeapMap.open(Schema.declare(heap, Cancellation.class), "cancellations", UUID.class, Cancellation.class);
    }

    void add(TypedTransaction tx, UUID id) {
        byId.putIfAbsent(tx, id, new Cancellation(Instant.now()));
    }

    boolean contains(TypedTransaction tx, UUID id) {
        return byId.containsKey(tx, id);
    }

    @Override
    public void close() {
        byId.close();
    }
}

package io.driftwood.freight.service;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Every read for which the service needs less than a transaction gives. A survey only informs a choice, so the commit need not
 * depend on it. A requirement must hold at the commit, but its value need not be fetched. Both are made with ordinary reads,
 * which are fetched and validated.
 */
record Lookahead(Driftwood heap, HeapMap<String, CustomerOrder> orders) {
    List<Voyage> surveyVoyages(TypedTransaction tx, List<Handle<Voyage>> voyages) {
        return tx.getAll(voyages);
    }

    Map<String, CustomerOrder> surveyOrders(TypedTransaction tx, List<String> ids) {
        return orders.getAll(tx, ids);
    }

    /** It reads only the one field, so that it does not conflict with other orders' bookings. */
    void requireSailing(TypedTransaction tx, List<Handle<Voyage>> voyages) {
        List<CompletableFuture<Boolean>> reads = voyages.stream()
                .map(voyage -> tx.getAsync(voyage, Voyage.CANCELLED))
                .toList();
        if (reads.stream().map(heap::await).toList().contains(true))
            throw new DeclinedException("a voyage is cancelled");
    }
}

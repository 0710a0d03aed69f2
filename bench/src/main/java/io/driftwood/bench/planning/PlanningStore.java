package io.driftwood.bench.planning;

import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.Voyage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A system that holds the planning service's data. */
public interface PlanningStore {
    /**
     * Moves an order to three of these voyages, atomically. If there are more than three, it takes the emptiest that will sail.
     * The future fails only for a wrong answer or a broken system.
     */
    CompletableFuture<Ending> replan(String order, List<Integer> voyages);

    /** Waits until a choice among these voyages would see every booking that has been confirmed. */
    default void awaitBookings(List<Integer> voyages) {}

    /** Sends what has been gathered. A replan that is made in another's callback is sent without this. */
    default void flush() {}

    /** So far. Many may share a packet. */
    long requests();

    /** The processor time that its servers have used so far. */
    double serverCpuS();

    /** How a call ended, and the orders that it stored if it committed. */
    record Ending(Verdict verdict, int attempts, List<OrderTerms> stored) {}

    enum Verdict {
        COMMITTED,
        /** The answer was no, as when a voyage is cancelled or full. */
        DECLINED,
        /** There was no answer by the deadline. Nothing has changed. */
        MISSED
    }

    /** What the audit reads, while nothing changes. It calls from many threads. */
    interface Contents {
        long orderCount();

        /** Null if the order or a part of its plan is missing. */
        @Nullable
        Planned order(String id);

        Voyage voyage(int number);

        List<OrderTerms> ofCustomer(String customer);

        List<OrderTerms> ofPort(String port);

        List<OrderTerms> dueIn(long from, long below);

        List<OrderTerms> onVoyage(int number);
    }

    /** An order, and what its plan and its hold say. */
    record Planned(OrderTerms terms, String planOrder, long planVersion, List<Integer> legs, int heldSlots) {
        static Planned asExpected(OrderTerms terms) {
            return new Planned(terms, terms.id(), terms.version(), terms.voyages(), terms.slots());
        }
    }
}

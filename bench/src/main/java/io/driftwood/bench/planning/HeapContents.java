package io.driftwood.bench.planning;

import io.driftwood.bench.planning.PlanningStore.Planned;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Retry;
import io.driftwood.freight.service.CustomerOrder;
import io.driftwood.freight.service.Itinerary;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Reservation;
import io.driftwood.freight.service.Voyage;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the service has stored in Driftwood. */
public record HeapContents(PlanningService service) implements PlanningStore.Contents {
    private static final Fetch<CustomerOrder> WHOLE = Fetch.of(CustomerOrder.PLAN, Fetch.of(Itinerary.HOLD));

    /** Well within what one transaction may scan. */
    private static final int MAX_STRICT_SEARCH = 2000;

    @Override
    public long orderCount() {
        return read(service.orders()::size);
    }

    @Override
    public @Nullable Planned order(String id) {
        try (TypedScope scope = service.scope()) {
            Snapshot<CustomerOrder> order = service.orders().read(scope, id, WHOLE);
            if (order == null) return null;
            Snapshot<Itinerary> plan = order.follow(CustomerOrder.PLAN);
            if (plan == null) return null;
            Snapshot<Reservation> hold = plan.follow(Itinerary.HOLD);
            if (hold == null) return null;
            // A leg that points to another voyage than the one it names is left out, which fails the audit.
            List<Integer> legs = plan.value().legs().stream()
                    .filter(leg -> leg.voyage().equals(service.voyage(leg.number())))
                    .map(Itinerary.Passage::number)
                    .toList();
            return new Planned(
                    order.value().terms(),
                    plan.value().order(),
                    plan.value().version(),
                    legs,
                    hold.value().slots());
        }
    }

    @Override
    public Voyage voyage(int number) {
        return read(scope -> scope.get(service.voyage(number)));
    }

    @Override
    public List<OrderTerms> ofCustomer(String customer) {
        return read(scope -> find(scope, CustomerOrder.BY_CUSTOMER, Range.only(customer)));
    }

    @Override
    public List<OrderTerms> ofPort(String port) {
        return read(scope -> find(scope, CustomerOrder.BY_PORT, Range.only(port)));
    }

    @Override
    public List<OrderTerms> dueIn(long from, long below) {
        return read(
                scope -> find(scope, CustomerOrder.BY_DUE, Range.atLeast(from).andBelow(below)));
    }

    /** Replans change these keys. A plain search may pass over an entry that one has left behind, and a transaction's may not. */
    @Override
    public List<OrderTerms> onVoyage(int number) {
        Function<Context, List<OrderTerms>> search = in -> find(in, CustomerOrder.BY_VOYAGE, Range.only(number));
        boolean isLarge = voyage(number).booked() > MAX_STRICT_SEARCH;
        return read(scope -> isLarge ? search.apply(scope) : scope.transact(search::apply));
    }

    private <I> List<OrderTerms> find(Context in, Index<CustomerOrder, I> index, Range<I> range) {
        return service.orders()
                .find(in, index, range)
                .map(entry -> entry.value().terms())
                .toList();
    }

    private <T> T read(Function<TypedScope, T> reading) {
        return Retry.get(() -> {
            try (TypedScope scope = service.scope()) {
                return reading.apply(scope);
            }
        });
    }
}

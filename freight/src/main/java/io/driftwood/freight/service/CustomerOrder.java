package io.driftwood.freight.service;

import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import java.util.List;

/** An order as it is stored. {@link OrderTerms} describes the components. */
@Immutable
public record CustomerOrder(
        String id,
        String customer,
        String port,
        long due,
        int slots,
        long version,
        List<Integer> voyages,
        Handle<Itinerary> plan) {
    public static final Field<CustomerOrder, Handle<Itinerary>> PLAN = Field.of(CustomerOrder::plan);

    public static final Index<CustomerOrder, String> BY_CUSTOMER =
            Index.of("customer", String.class, CustomerOrder::customer);
    public static final Index<CustomerOrder, String> BY_PORT = Index.of("port", String.class, CustomerOrder::port);
    public static final Index<CustomerOrder, Long> BY_DUE = Index.of("due", Long.class, CustomerOrder::due);
    public static final Index<CustomerOrder, Integer> BY_VOYAGE =
            Index.ofEach("voyage", Integer.class, CustomerOrder::voyages);

    public CustomerOrder(OrderTerms terms, Handle<Itinerary> plan) {
        this(
                terms.id(),
                terms.customer(),
                terms.port(),
                terms.due(),
                terms.slots(),
                terms.version(),
                terms.voyages(),
                plan);
    }

    public OrderTerms terms() {
        return new OrderTerms(id, customer, port, due, slots, version, voyages);
    }
}

package io.driftwood.freight.service;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.freight.service.Itinerary.Passage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Moves orders between voyages. Each such method is a transaction's body, and returns what it has stored. It throws {@link
 * DeclinedException} if it finds no move to make. Its commit throws {@code ExpectationException} if a voyage is cancelled, and {@code
 * OutOfBoundsException} if one is full. What only informs a choice is peeked at, so that the commit does not depend on it.
 */
public final class PlanningService implements AutoCloseable {
    public static final int LEGS = 3;

    private static final int LOADERS = 256;
    private static final Fetch<CustomerOrder> WITH_PLAN = Fetch.of(CustomerOrder.PLAN);

    private final Schema schema;
    private final TypedScope lasting;
    private final Timetable timetable;
    private final HeapMap<String, CustomerOrder> orders;

    /** Both lists are by the voyages' numbers. */
    @Immutable
    record Timetable(List<Handle<Voyage>> voyages, List<Long> capacities) {}

    /** Opens what {@link #load} has stored under this name. The first to do so builds the indexes. */
    public PlanningService(Driftwood heap, String name) {
        schema = declare(heap);
        lasting = schema.scope();
        timetable = lasting.get(Objects.requireNonNull(lasting.getRoot(name + "/voyages", Timetable.class), name));
        orders = HeapMap.open(
                schema,
                name + "/orders",
                String.class,
                CustomerOrder.class,
                CustomerOrder.BY_CUSTOMER,
                CustomerOrder.BY_PORT,
                CustomerOrder.BY_DUE,
                CustomerOrder.BY_VOYAGE);
    }

    /** Before the service is first opened. It then uses these in place of key-only ones. */
    public static void buildCoveringIndexes(Driftwood heap, String name) {
        HeapMap.open(
                        declare(heap),
                        name + "/orders",
                        String.class,
                        CustomerOrder.class,
                        CustomerOrder.BY_CUSTOMER.covering(),
                        CustomerOrder.BY_PORT.covering(),
                        CustomerOrder.BY_DUE.covering(),
                        CustomerOrder.BY_VOYAGE.covering())
                .close();
    }

    private static Schema declare(Driftwood heap) {
        return Schema.declare(heap, CustomerOrder.class, Timetable.class);
    }

    /** @param voyages which already count the bookings of these orders */
    public static void load(
            Driftwood heap, String name, List<Voyage> voyages, int orderCount, IntFunction<OrderTerms> order) {
        Schema schema = declare(heap);
        try (TypedScope lasting = schema.scope();
                var orders = HeapMap.open(schema, name + "/orders", String.class, CustomerOrder.class)) {
            var made = new AtomicReferenceArray<Handle<Voyage>>(voyages.size());
            Parallel.forEach(
                    voyages.size(),
                    LOADERS,
                    i -> made.set((int) i, Retry.get(() -> lasting.allocate(Voyage.class, voyages.get((int) i)))));
            Timetable timetable = new Timetable(
                    IntStream.range(0, made.length()).mapToObj(made::get).toList(),
                    voyages.stream().map(Voyage::capacity).toList());
            lasting.setRoot(name + "/voyages", lasting.allocate(Timetable.class, timetable));
            Parallel.forEach(
                    orderCount,
                    LOADERS,
                    i -> Retry.run(() -> {
                        try (TypedScope scope = schema.scope()) {
                            scope.update(tx -> store(tx, orders, timetable, order.apply((int) i)));
                        }
                    }));
        }
    }

    /** Moves an order to these voyages. */
    public OrderTerms replan(TypedTransaction tx, String id, List<Integer> voyages) {
        Snapshot<CustomerOrder> stored = orders.read(tx, id, WITH_PLAN);
        if (stored == null) throw new WrongAnswerException("order " + id + " is missing");
        OrderTerms old = stored.value().terms();
        Itinerary plan =
                Objects.requireNonNull(stored.follow(CustomerOrder.PLAN)).value();
        if (!plan.order().equals(id) || plan.version() != old.version())
            throw new WrongAnswerException("order " + id + " has another's plan");

        for (int voyage : voyages) tx.expect(voyage(voyage), Voyage.CANCELLED, false);
        for (Passage leg : plan.legs()) {
            if (!voyages.contains(leg.number())) book(tx, leg.number(), -old.slots());
        }
        for (int voyage : voyages) {
            if (!old.voyages().contains(voyage)) book(tx, voyage, old.slots());
        }
        OrderTerms moved = old.movedTo(voyages);
        store(tx, orders, timetable, moved);
        return moved;
    }

    /** Moves an order to the emptiest of these voyages, going by counts that may lack the latest bookings. */
    public OrderTerms replanAmong(TypedTransaction tx, String id, List<Integer> candidates) {
        return replan(tx, id, emptiestFirst(tx, candidates).subList(0, LEGS));
    }

    /**
     * Looks at some orders and their voyages, thinks, and then moves the first few to the emptiest of those voyages. It
     * declines if one of those few is not as it was when it looked.
     */
    public List<OrderTerms> optimise(TypedTransaction tx, List<String> ids, int moves, Runnable think) {
        Map<String, CustomerOrder> seen = orders.getAll(tx.peek(), ids);
        List<Integer> emptiest = emptiestFirst(
                tx,
                seen.values().stream()
                        .flatMap(order -> order.voyages().stream())
                        .distinct()
                        .toList());
        think.run();
        List<OrderTerms> moved = new ArrayList<>();
        for (String id : ids.subList(0, moves)) {
            int first = LEGS * moved.size() % (emptiest.size() - LEGS + 1);
            moved.add(replan(tx, id, emptiest.subList(first, first + LEGS)));
            if (moved.getLast().version()
                    != Objects.requireNonNull(seen.get(id)).version() + 1)
                throw new DeclinedException("order " + id + " has been replanned meanwhile");
        }
        return moved;
    }

    private List<Integer> emptiestFirst(TypedTransaction tx, List<Integer> voyages) {
        List<Integer> sailing = tx.peek().estimateAll(handles(voyages)).stream()
                .filter(voyage -> !voyage.cancelled())
                .sorted(Comparator.comparingLong(Voyage::room).reversed())
                .map(Voyage::number)
                .toList();
        if (sailing.size() < LEGS) throw new DeclinedException("too few of the voyages will sail");
        return sailing;
    }

    private void book(TypedTransaction tx, int voyage, long slots) {
        tx.add(voyage(voyage), Voyage.BOOKED, slots, 0, timetable.capacities().get(voyage));
    }

    private static void store(
            TypedTransaction tx, HeapMap<String, CustomerOrder> orders, Timetable timetable, OrderTerms terms) {
        List<Passage> legs = terms.voyages().stream()
                .map(number -> new Passage(number, timetable.voyages().get(number)))
                .toList();
        Handle<Reservation> hold = tx.create(new Reservation(terms.slots(), false));
        Handle<Itinerary> plan = tx.create(new Itinerary(terms.id(), terms.version(), legs, hold));
        orders.put(tx, terms.id(), new CustomerOrder(terms, plan));
    }

    private List<Handle<Voyage>> handles(List<Integer> voyages) {
        return voyages.stream().map(this::voyage).toList();
    }

    public Handle<Voyage> voyage(int number) {
        return timetable.voyages().get(number);
    }

    public HeapMap<String, CustomerOrder> orders() {
        return orders;
    }

    public TypedScope scope() {
        return schema.scope();
    }

    @Override
    public void close() {
        orders.close();
        lasting.close();
    }
}

package io.driftwood.bench.planning;

import io.driftwood.bench.planning.PlanningStore.Contents;
import io.driftwood.bench.planning.PlanningStore.Planned;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.Voyage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Notes every acknowledged commit, and at the end compares all that is stored with what those must have left. Its expectations
 * come from the seed and the acknowledgements alone, so data that is wrong but agrees with itself fails too.
 */
public final class PlanningAudit {
    private static final int READERS = 256;
    private static final int SEARCHERS = 16;
    private static final int MINUTES_IN_A_SEARCH = 60;

    private final PlanningData data;
    private final Map<String, History> histories = new ConcurrentHashMap<>();

    /** Two commits that both built on one version leave more commits than versions. */
    private record History(long commits, long version, List<Integer> voyages) {
        History and(History other) {
            History later = other.version > version ? other : this;
            return new History(commits + other.commits, later.version, later.voyages);
        }
    }

    public PlanningAudit(PlanningData data) {
        this.data = data;
    }

    public void acknowledged(OrderTerms stored) {
        histories.merge(stored.id(), new History(1, stored.version(), stored.voyages()), History::and);
    }

    /** Returns what is wrong. No call may be in flight. */
    public List<String> check(Contents contents) {
        Queue<String> wrong = new ConcurrentLinkedQueue<>();
        histories.forEach((id, history) -> {
            if (history.commits != history.version)
                wrong.add("order %s had %d commits for %d versions".formatted(id, history.commits, history.version));
        });
        List<OrderTerms> orders =
                IntStream.range(0, data.orders()).mapToObj(this::expected).toList();
        long count = contents.orderCount();
        if (count != orders.size()) wrong.add("there are " + count + " orders, and not " + orders.size());
        Parallel.forEach(orders.size(), READERS, number -> {
            Planned expected = Planned.asExpected(orders.get((int) number));
            Planned found = contents.order(expected.terms().id());
            if (!expected.equals(found)) wrong.add("an order is " + found + ", and not " + expected);
        });
        checkBookings(orders, contents, wrong);

        var indexes = new IndexAudit(orders, wrong);
        indexes.check(
                "customer",
                PlanningData.CUSTOMERS,
                PlanningData::customer,
                order -> List.of(order.customer()),
                contents::ofCustomer);
        indexes.check("port", PlanningData.PORTS, PlanningData::port, order -> List.of(order.port()), contents::ofPort);
        indexes.check(
                "due time",
                PlanningData.DUE_MINUTES / MINUTES_IN_A_SEARCH,
                hour -> (long) hour * MINUTES_IN_A_SEARCH,
                order -> List.of(order.due() - order.due() % MINUTES_IN_A_SEARCH),
                from -> contents.dueIn(from, from + MINUTES_IN_A_SEARCH));
        indexes.check("voyage", data.voyages().size(), number -> number, OrderTerms::voyages, contents::onVoyage);
        return List.copyOf(wrong);
    }

    private OrderTerms expected(int number) {
        OrderTerms first = data.order(number);
        History history = histories.get(first.id());
        if (history == null) return first;
        return new OrderTerms(
                first.id(),
                first.customer(),
                first.port(),
                first.due(),
                first.slots(),
                history.version,
                history.voyages);
    }

    private void checkBookings(List<OrderTerms> orders, Contents contents, Queue<String> wrong) {
        long[] booked = new long[data.voyages().size()];
        for (OrderTerms order : orders) {
            for (int voyage : order.voyages()) booked[voyage] += order.slots();
        }
        Parallel.forEach(booked.length, READERS, turn -> {
            int number = (int) turn;
            Voyage first = data.voyages().get(number);
            Voyage expected = new Voyage(number, first.capacity(), booked[number], first.cancelled());
            Voyage found = contents.voyage(number);
            if (!found.equals(expected)) wrong.add("a voyage is " + found + ", and not " + expected);
            if (booked[number] > first.capacity()) wrong.add("voyage " + number + " is overbooked");
            if (booked[number] > 0 && first.cancelled()) wrong.add("voyage " + number + " is cancelled, but booked");
        });
    }

    private record IndexAudit(List<OrderTerms> orders, Queue<String> wrong) {
        /** A search for each possible key must give the latest version of each order that has it, once, and nothing else. */
        <K> void check(
                String name,
                int keyCount,
                IntFunction<K> keyAt,
                Function<OrderTerms, List<K>> keysOf,
                Function<K, List<OrderTerms>> search) {
            Map<K, List<OrderTerms>> byKey = new HashMap<>();
            for (OrderTerms order : orders) {
                for (K key : keysOf.apply(order))
                    byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(order);
            }
            Parallel.forEach(keyCount, SEARCHERS, turn -> {
                K key = keyAt.apply((int) turn);
                List<OrderTerms> expected = byKey.getOrDefault(key, List.of());
                List<OrderTerms> found = search.apply(key);
                if (found.size() != expected.size() || !new HashSet<>(found).containsAll(expected))
                    wrong.add("the index by %s gives %d orders for %s, which are not the %d that have it"
                            .formatted(name, found.size(), key, expected.size()));
            });
        }
    }
}

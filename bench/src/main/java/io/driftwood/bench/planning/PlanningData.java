package io.driftwood.bench.planning;

import io.driftwood.freight.Checksum;
import io.driftwood.freight.Zipf;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Voyage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The orders and voyages that a run begins with, which follow from its seed, and how its requests choose among them. */
public final class PlanningData {
    public static final int CUSTOMERS = 2000;
    public static final int PORTS = 50;
    public static final int DUE_MINUTES = 30 * 24 * 60;

    /** Of each thousand voyages one is cancelled and one has no room, so that a system which skips a check fails the audit. */
    public static final int CANCELLED_VOYAGE = 7;

    public static final int FULL_VOYAGE = 8;

    private static final int MAX_SLOTS = 3;
    private static final int SPARE_SLOTS = 30;

    private final long seed;
    private final int orders;
    private final Zipf busyOrders;
    private final Zipf busyVoyages;
    private final List<Voyage> voyages;

    /** The exponents are Zipf's, and 0 is uniform. */
    public PlanningData(long seed, int orders, int voyageCount, double orderExponent, double voyageExponent) {
        this.seed = seed;
        this.orders = orders;
        busyOrders = new Zipf(orders, orderExponent);
        busyVoyages = new Zipf(voyageCount, voyageExponent);
        long[] booked = new long[voyageCount];
        for (int number = 0; number < orders; number++) {
            OrderTerms order = order(number);
            for (int voyage : order.voyages()) booked[voyage] += order.slots();
        }
        voyages = IntStream.range(0, voyageCount)
                .mapToObj(number -> new Voyage(
                        number,
                        number % 1000 == FULL_VOYAGE ? 0 : 2 * booked[number] + SPARE_SLOTS,
                        booked[number],
                        number % 1000 == CANCELLED_VOYAGE))
                .toList();
    }

    public int orders() {
        return orders;
    }

    public List<Voyage> voyages() {
        return voyages;
    }

    public OrderTerms order(int number) {
        RandomGenerator random = new SplittableRandom(Checksum.mix(seed, number));
        return new OrderTerms(
                id(number),
                customer(random.nextInt(CUSTOMERS)),
                port(random.nextInt(PORTS)),
                random.nextLong(DUE_MINUTES),
                1 + random.nextInt(MAX_SLOTS),
                0,
                drawVoyages(random)
                        .filter(voyage -> voyage % 1000 != CANCELLED_VOYAGE && voyage % 1000 != FULL_VOYAGE)
                        .limit(PlanningService.LEGS)
                        .toList());
    }

    public static String id(long number) {
        return "LF-" + number;
    }

    static String customer(int number) {
        return "customer-" + number;
    }

    static String port(int number) {
        return "port-" + number;
    }

    String drawOrder(RandomGenerator random) {
        return id(busyOrders.next(random));
    }

    /** They all differ. */
    Stream<Integer> drawVoyages(RandomGenerator random) {
        return Stream.iterate((int) busyVoyages.next(random), _ -> (int) busyVoyages.next(random))
                .distinct();
    }
}

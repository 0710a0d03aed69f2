package io.driftwood.freight;

import io.driftwood.client.typed.Handle;
import java.util.List;
import java.util.random.RandomGenerator;

/** A plan that is about to be made. Where a real planner would think, this one draws lots. */
final class PlanDraft {
    private static final int MINUTES_PER_DAY = 24 * 60;

    final long orderNumber;
    final long id;
    final long version;
    final long history;
    private final OrderBook book;
    private final long seed;
    private final RandomGenerator random;

    /** The six new objects. */
    record Parts(
            Handle<Shipment> shipment,
            Handle<Route> route,
            Handle<Leg> pickup,
            Handle<Leg> haul,
            Handle<Leg> delivery,
            Handle<Hold> hold) {
        static Parts declare(PlanBuilder builder) {
            return new Parts(
                    builder.declare(Shipment.class, PlanPart.SHIPMENT),
                    builder.declare(Route.class, PlanPart.ROUTE),
                    builder.declare(Leg.class, PlanPart.PICKUP),
                    builder.declare(Leg.class, PlanPart.HAUL),
                    builder.declare(Leg.class, PlanPart.DELIVERY),
                    builder.declare(Hold.class, PlanPart.HOLD));
        }

        Handle<?> any(RandomGenerator random) {
            List<Handle<?>> all = List.of(shipment, route, pickup, haul, delivery, hold);
            return all.get(random.nextInt(all.size()));
        }
    }

    private PlanDraft(OrderBook book, long orderNumber, long id, long version, long history, RandomGenerator random) {
        this.book = book;
        this.seed = book.workload().seed();
        this.orderNumber = orderNumber;
        this.id = id;
        this.version = version;
        this.history = history;
        this.random = random;
    }

    static PlanDraft first(OrderBook book, long orderNumber, RandomGenerator random) {
        return new PlanDraft(book, orderNumber, ~orderNumber, 0, 0, random);
    }

    static PlanDraft after(OrderBook book, FreightPlan old, long id, RandomGenerator random) {
        long number = old.order().value().number();
        long history = old.shipment().value().history() + fingerprint(number, old.version() + 1, id);
        return new PlanDraft(book, number, id, old.version() + 1, history, random);
    }

    static long fingerprint(long orderNumber, long version, long plan) {
        return Checksum.of(orderNumber, version, plan, 0, 0, 0, 0);
    }

    Parts draw(PlanBuilder builder, Handle<Order> order) {
        Parts parts = Parts.declare(builder);
        builder.define(parts.shipment, shipment(order, parts));
        builder.define(parts.route, route(parts));
        builder.define(parts.pickup, leg(parts.route, 0));
        builder.define(parts.haul, leg(parts.route, 1));
        builder.define(parts.delivery, leg(parts.route, 2));
        builder.define(parts.hold, hold(parts.shipment));
        return parts;
    }

    Order order(Handle<Shipment> shipment) {
        long customer = random.nextLong();
        long origin = book.pickTerminal(random);
        long destination = book.pickTerminal(random);
        long grams = random.nextInt(1, 20_000_000);
        long due = random.nextInt(30 * MINUTES_PER_DAY);
        long checksum = Checksum.of(seed, orderNumber, customer, origin, destination, grams, due);
        return new Order(shipment, orderNumber, customer, origin, destination, grams, due, checksum);
    }

    private Shipment shipment(Handle<Order> order, Parts parts) {
        long cents = random.nextInt(1_000_000);
        long checksum = Checksum.of(seed, id, version, history, cents, 0, 0);
        return new Shipment(order, parts.route, parts.hold, id, version, history, cents, checksum);
    }

    private Route route(Parts parts) {
        long metres = random.nextInt(20_000_000);
        long minutes = random.nextInt(3 * MINUTES_PER_DAY);
        long checksum = Checksum.of(seed, id, metres, minutes, 0, 0, 0);
        return new Route(parts.shipment, parts.pickup, parts.haul, parts.delivery, id, metres, minutes, checksum);
    }

    private Leg leg(Handle<Route> route, int stage) {
        int terminal = book.pickTerminal(random);
        long departs = (long) stage * MINUTES_PER_DAY + random.nextInt(MINUTES_PER_DAY / 2);
        long arrives = departs + random.nextInt(MINUTES_PER_DAY / 2);
        long checksum = Checksum.of(seed, id, stage, terminal, departs, arrives, 0);
        return new Leg(route, book.terminal(terminal), id, stage, terminal, departs, arrives, checksum);
    }

    private Hold hold(Handle<Shipment> shipment) {
        long vessel = random.nextLong();
        long bay = random.nextInt(100);
        long grams = random.nextInt(1, 20_000_000);
        long cents = random.nextInt(100_000);
        long expires = random.nextInt(MINUTES_PER_DAY);
        long checksum = Checksum.of(seed, id, vessel, bay, grams, cents, expires);
        return new Hold(shipment, id, vessel, bay, grams, cents, expires, checksum);
    }
}

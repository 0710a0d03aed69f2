package io.driftwood.freight;

import io.driftwood.client.Place;
import io.driftwood.client.typed.Handle;
import java.util.random.RandomGenerator;

/** A plan that is about to be made. Where a real planner would think, this one draws lots. */
final class PlanDraft {
    private static final int MINUTES_PER_DAY = 24 * 60;

    final long orderNumber;
    final long id;
    private final OrderBook book;
    private final long seed;
    private final ShardPicker.Layout layout;
    private final RandomGenerator random;
    private long replacedPlan;
    private long version;
    private long history;

    /** It is the order's first plan, unless it is told to {@link #follow} another. */
    PlanDraft(OrderBook book, long orderNumber, long id, ShardPicker picker, RandomGenerator random) {
        this.book = book;
        this.seed = book.workload().seed();
        this.orderNumber = orderNumber;
        this.id = id;
        this.layout = picker.choose(book.shardOf(orderNumber), random);
        this.random = random;
    }

    /** Makes it the next version after the plan that was read. */
    void follow(FreightPlan old) {
        replacedPlan = old.id();
        version = old.version() + 1;
        history = old.shipment().value().history() + fingerprint();
    }

    long replacedPlan() {
        return replacedPlan;
    }

    long version() {
        return version;
    }

    long fingerprint() {
        return fingerprint(orderNumber, version, id);
    }

    static long fingerprint(long orderNumber, long version, long plan) {
        return Checksum.of(orderNumber, version, plan, 0, 0, 0, 0);
    }

    Place place(PlanPart part) {
        return Place.onShard(layout.shard(part));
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

    Shipment shipment(Handle<Order> order, Handle<Route> route, Handle<Hold> hold) {
        long cents = random.nextInt(1_000_000);
        long checksum = Checksum.of(seed, id, version, history, cents, 0, 0);
        return new Shipment(order, route, hold, id, version, history, cents, checksum);
    }

    Route route(Handle<Shipment> shipment, Handle<Leg> pickup, Handle<Leg> haul, Handle<Leg> delivery) {
        long metres = random.nextInt(20_000_000);
        long minutes = random.nextInt(3 * MINUTES_PER_DAY);
        long checksum = Checksum.of(seed, id, metres, minutes, 0, 0, 0);
        return new Route(shipment, pickup, haul, delivery, id, metres, minutes, checksum);
    }

    Leg leg(Handle<Route> route, int stage) {
        int terminal = book.pickTerminal(random);
        long departs = (long) stage * MINUTES_PER_DAY + random.nextInt(MINUTES_PER_DAY / 2);
        long arrives = departs + random.nextInt(MINUTES_PER_DAY / 2);
        long checksum = Checksum.of(seed, id, stage, terminal, departs, arrives, 0);
        return new Leg(route, book.terminal(terminal), id, stage, terminal, departs, arrives, checksum);
    }

    Hold hold(Handle<Shipment> shipment) {
        long vessel = random.nextLong();
        long bay = random.nextInt(100);
        long grams = random.nextInt(1, 20_000_000);
        long cents = random.nextInt(100_000);
        long expires = random.nextInt(MINUTES_PER_DAY);
        long checksum = Checksum.of(seed, id, vessel, bay, grams, cents, expires);
        return new Hold(shipment, id, vessel, bay, grams, cents, expires, checksum);
    }
}

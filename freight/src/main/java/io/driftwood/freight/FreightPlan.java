package io.driftwood.freight;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An order and its plan, as they were read. Every checksum and every link has been checked. */
public record FreightPlan(
        Snapshot<Order> order,
        Snapshot<Shipment> shipment,
        Snapshot<Route> route,
        List<Snapshot<Leg>> legs,
        Snapshot<Hold> hold) {

    /** Everything but the terminals. */
    static final Fetch<Order> WHOLE = Fetch.of(
            Order.SHIPMENT,
            Fetch.of(Shipment.HOLD)
                    .and(Shipment.ROUTE, Fetch.of(Route.PICKUP).and(Route.HAUL).and(Route.DELIVERY)));

    /** Unique to this plan. Those that the loader made are negative. */
    public long id() {
        return shipment.value().plan();
    }

    /** How many times the order has been replanned. */
    public long version() {
        return shipment.value().version();
    }

    static FreightPlan checked(OrderBook book, long number, Snapshot<Order> order) {
        Snapshot<Shipment> shipment = follow(number, order, Order.SHIPMENT);
        Snapshot<Route> route = follow(number, shipment, Shipment.ROUTE);
        List<Snapshot<Leg>> legs = List.of(
                follow(number, route, Route.PICKUP),
                follow(number, route, Route.HAUL),
                follow(number, route, Route.DELIVERY));
        FreightPlan plan = new FreightPlan(order, shipment, route, legs, follow(number, shipment, Shipment.HOLD));
        plan.check(book, number);
        return plan;
    }

    /** Its snapshots lead nowhere. */
    FreightPlan withOriginals(TypedScope scope, Driftwood heap) {
        var shipmentRead = original(scope, shipment);
        var routeRead = original(scope, route);
        var legReads = legs.stream().map(leg -> original(scope, leg)).toList();
        var holdRead = original(scope, hold);
        return new FreightPlan(
                order,
                same(shipment, heap.await(shipmentRead)),
                same(route, heap.await(routeRead)),
                IntStream.range(0, legs.size())
                        .mapToObj(stage -> same(legs.get(stage), heap.await(legReads.get(stage))))
                        .toList(),
                same(hold, heap.await(holdRead)));
    }

    private static <T> CompletableFuture<Snapshot<T>> original(TypedScope scope, Snapshot<T> part) {
        return scope.readAsync(part.handle(), Fetch.alone());
    }

    private <T> Snapshot<T> same(Snapshot<T> shown, Snapshot<T> original) {
        require(order.value().number(), shown, shown.value().equals(original.value()));
        return original;
    }

    static <T, U> Snapshot<U> follow(long number, Snapshot<T> parent, Field<T, Handle<U>> field) {
        Snapshot<U> child = parent.follow(field);
        if (child == null) throw new WrongAnswerException(number, field + " is null in " + parent);
        return child;
    }

    private void check(OrderBook book, long number) {
        long seed = book.workload().seed();
        Order o = order.value();
        require(number, order, o.checksum() == o.expectedChecksum(seed) && o.number() == number);
        Shipment s = shipment.value();
        require(
                number,
                shipment,
                s.checksum() == s.expectedChecksum(seed) && order.handle().equals(s.order()));
        Route r = route.value();
        require(
                number,
                route,
                r.checksum() == r.expectedChecksum(seed)
                        && r.plan() == id()
                        && shipment.handle().equals(r.shipment()));
        Hold h = hold.value();
        require(
                number,
                hold,
                h.checksum() == h.expectedChecksum(seed)
                        && h.plan() == id()
                        && shipment.handle().equals(h.shipment()));
        for (int stage = 0; stage < legs.size(); stage++) {
            Snapshot<Leg> leg = legs.get(stage);
            Leg l = leg.value();
            require(number, leg, l.checksum() == l.expectedChecksum(seed) && l.plan() == id() && l.stage() == stage);
            require(
                    number,
                    leg,
                    route.handle().equals(l.route())
                            && book.terminal(l.terminalNumber()).equals(l.terminal()));
        }
    }

    private static void require(long number, Snapshot<?> object, boolean sound) {
        if (!sound) throw new WrongAnswerException(number, "this is damaged, or is not part of its plan: " + object);
    }
}

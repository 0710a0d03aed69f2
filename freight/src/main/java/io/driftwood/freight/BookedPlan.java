package io.driftwood.freight;

import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Snapshot;
import java.util.List;

/** An order of some {@link Bookings} and its plan, as they were read. It has the shape of a {@link FreightPlan}, but its legs outlive it. */
public final class BookedPlan {
    static final Fetch<BookedOrder> WHOLE = Fetch.of(
            BookedOrder.SHIPMENT,
            Fetch.of(BookedShipment.BOOKING)
                    .and(
                            BookedShipment.ROUTE,
                            Fetch.of(BookedRoute.PICKUP).and(BookedRoute.HAUL).and(BookedRoute.DELIVERY)));

    final Snapshot<BookedOrder> order;
    final Snapshot<BookedShipment> shipment;
    final Snapshot<BookedRoute> route;
    final List<Snapshot<KeptLeg>> legs;
    final Snapshot<Booking> booking;

    record BookedOrder(Handle<BookedShipment> shipment, long number) {
        static final Field<BookedOrder, Handle<BookedShipment>> SHIPMENT = Field.of(BookedOrder::shipment);
    }

    /** @param version how many plans the order had before this one */
    @Immutable
    record BookedShipment(
            Handle<BookedOrder> order, Handle<BookedRoute> route, Handle<Booking> booking, long plan, long version) {
        static final Field<BookedShipment, Handle<BookedRoute>> ROUTE = Field.of(BookedShipment::route);
        static final Field<BookedShipment, Handle<Booking>> BOOKING = Field.of(BookedShipment::booking);
    }

    /** @param minutes of its three legs together */
    @Immutable
    record BookedRoute(
            Handle<BookedShipment> shipment,
            Handle<KeptLeg> pickup,
            Handle<KeptLeg> haul,
            Handle<KeptLeg> delivery,
            long minutes) {
        static final Field<BookedRoute, Handle<KeptLeg>> PICKUP = Field.of(BookedRoute::pickup);
        static final Field<BookedRoute, Handle<KeptLeg>> HAUL = Field.of(BookedRoute::haul);
        static final Field<BookedRoute, Handle<KeptLeg>> DELIVERY = Field.of(BookedRoute::delivery);
    }

    /** A replan that keeps it points it at the new route. */
    record KeptLeg(Handle<BookedRoute> route, int stage, long minutes) {
        static final Field<KeptLeg, Handle<BookedRoute>> ROUTE = Field.of(KeptLeg::route);
    }

    @Immutable
    record Booking(Handle<BookedShipment> shipment, Handle<Vessel> vessel, int vesselNumber, long slots) {}

    /** @throws WrongAnswerException unless every link goes both ways. In a transaction that counts only if the reads validate */
    BookedPlan(long number, Snapshot<BookedOrder> order) {
        this.order = order;
        shipment = FreightPlan.follow(number, order, BookedOrder.SHIPMENT);
        route = FreightPlan.follow(number, shipment, BookedShipment.ROUTE);
        booking = FreightPlan.follow(number, shipment, BookedShipment.BOOKING);
        legs = List.of(
                FreightPlan.follow(number, route, BookedRoute.PICKUP),
                FreightPlan.follow(number, route, BookedRoute.HAUL),
                FreightPlan.follow(number, route, BookedRoute.DELIVERY));
        if (order.value().number() != number || !isLinked())
            throw new WrongAnswerException(number, "the objects of plan " + id() + " do not belong together");
    }

    private boolean isLinked() {
        long minutes = 0;
        for (int stage = 0; stage < legs.size(); stage++) {
            KeptLeg leg = legs.get(stage).value();
            if (!route.handle().equals(leg.route()) || leg.stage() != stage) return false;
            minutes += leg.minutes();
        }
        return minutes == route.value().minutes()
                && order.handle().equals(shipment.value().order())
                && shipment.handle().equals(route.value().shipment())
                && shipment.handle().equals(booking.value().shipment());
    }

    /** 0 for the plan that the order was loaded with. */
    public long id() {
        return shipment.value().plan();
    }

    /** How many times the order has been replanned. */
    public long version() {
        return shipment.value().version();
    }

    public int vessel() {
        return booking.value().vesselNumber();
    }

    public long slots() {
        return booking.value().slots();
    }

    /** The order, and the six objects of its plan. */
    public List<Handle<?>> objects() {
        return List.of(
                order.handle(),
                shipment.handle(),
                route.handle(),
                legs.get(0).handle(),
                legs.get(1).handle(),
                legs.get(2).handle(),
                booking.handle());
    }
}

package io.driftwood.freight;

import io.driftwood.client.Place;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.BookedPlan.BookedOrder;
import io.driftwood.freight.BookedPlan.BookedRoute;
import io.driftwood.freight.BookedPlan.BookedShipment;
import io.driftwood.freight.BookedPlan.Booking;
import io.driftwood.freight.BookedPlan.KeptLeg;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A replan as a real planner makes it. The benchmark, the simulator and torture all run this one.
 *
 * <ol>
 *   <li>Its caller reads the order and its plan.
 *   <li>It keeps each leg with a chance of a half, and links that both ways to the new route. The rest of the plan is new.
 *   <li>It gives the old vessel its slots back, and takes some on another. Those are adds, so replans of different orders never conflict,
 *       however popular a vessel is. If there is no room, the transaction fails with an {@link io.driftwood.client.OutOfBoundsException}.
 * </ol>
 */
public final class BookingReplan {
    private static final int MAX_LEG_MINUTES = 24 * 60;

    private final Bookings book;
    private final TypedTransaction tx;
    private final ShardPicker.Layout layout;
    private final RandomGenerator random;

    private BookingReplan(
            Bookings book, TypedTransaction tx, int orderShard, ShardPicker picker, RandomGenerator random) {
        this.book = book;
        this.tx = tx;
        this.layout = picker.choose(orderShard, random);
        this.random = random;
    }

    /**
     * Replaces a plan that the transaction has read, and returns what the new one books.
     *
     * @param plan the new one's id
     */
    public static Bookings.Room replace(
            Bookings book, TypedTransaction tx, BookedPlan old, long plan, ShardPicker picker, RandomGenerator random) {
        Bookings.Room room = book.pickRoom(random);
        while (room.vessel() == old.vessel()) room = book.pickRoom(random);
        Handle<BookedOrder> order = old.order.handle();
        var replan = new BookingReplan(book, tx, old.order.shard(), picker, random);
        tx.set(order, BookedOrder.SHIPMENT, replan.define(order, old, plan, room));
        tx.add(old.booking.value().vessel(), Vessel.BOOKED, -old.slots());
        tx.add(book.vessel(room.vessel()), Vessel.BOOKED, room.slots(), 0, book.capacity(room.vessel()));
        return room;
    }

    /** A new order, with a first plan whose room is counted in its vessel already. */
    static Handle<BookedOrder> first(
            Bookings book, TypedTransaction tx, long number, int shard, ShardPicker picker, RandomGenerator random) {
        Handle<BookedOrder> order = tx.declare(BookedOrder.class, Place.onShard(shard));
        var replan = new BookingReplan(book, tx, shard, picker, random);
        tx.define(order, new BookedOrder(replan.define(order, null, 0, book.firstRoom(number)), number));
        return order;
    }

    private Handle<BookedShipment> define(
            Handle<BookedOrder> order, @Nullable BookedPlan old, long plan, Bookings.Room room) {
        Handle<BookedShipment> shipment = tx.declare(BookedShipment.class, place(PlanPart.SHIPMENT));
        Handle<BookedRoute> route = tx.declare(BookedRoute.class, place(PlanPart.ROUTE));
        List<Handle<KeptLeg>> legs = new ArrayList<>(3);
        long minutes = 0;
        for (PlanPart part : List.of(PlanPart.PICKUP, PlanPart.HAUL, PlanPart.DELIVERY)) {
            if (old != null && random.nextBoolean()) {
                Snapshot<KeptLeg> kept = old.legs.get(legs.size());
                tx.set(kept.handle(), KeptLeg.ROUTE, route);
                minutes += kept.value().minutes();
                legs.add(kept.handle());
            } else {
                KeptLeg leg = new KeptLeg(route, legs.size(), random.nextInt(MAX_LEG_MINUTES));
                minutes += leg.minutes();
                legs.add(tx.create(leg, place(part)));
            }
        }
        tx.define(route, new BookedRoute(shipment, legs.get(0), legs.get(1), legs.get(2), minutes));
        Handle<Booking> booking = tx.create(
                new Booking(shipment, book.vessel(room.vessel()), room.vessel(), room.slots()), place(PlanPart.HOLD));
        tx.define(shipment, new BookedShipment(order, route, booking, plan, old == null ? 0 : old.version() + 1));
        return shipment;
    }

    private Place place(PlanPart part) {
        return Place.onShard(layout.shard(part));
    }
}

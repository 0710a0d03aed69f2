package io.driftwood.freight;

import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All that a replan asks of the heap. The manual quotes it. */
final class ReplanTransaction {
    private ReplanTransaction() {}

    /** Fails with a conflict, and changes nothing, if another replan of the order commits first. */
    static List<Handle<?>> replan(TypedScope scope, OrderBook book, PlanDraft draft) {
        return scope.transactOnce(tx -> replace(tx, book.read(tx, draft.orderNumber), draft));
    }

    /** The same with futures. */
    static CompletableFuture<List<Handle<?>>> replanAsync(TypedScope scope, OrderBook book, PlanDraft draft) {
        return scope.transactOnceAsync(
                tx -> book.readAsync(tx, draft.orderNumber).thenApply(old -> replace(tx, old, draft)));
    }

    private static List<Handle<?>> replace(TypedTransaction tx, FreightPlan old, PlanDraft draft) {
        draft.follow(old);
        Handle<Order> order = old.order().handle();
        Handle<Shipment> shipment = tx.declare(Shipment.class, draft.place(PlanPart.SHIPMENT));
        tx.set(order, Order.SHIPMENT, shipment); // the old plan is now garbage
        return definePlan(tx, draft, order, shipment);
    }

    /** Six objects on any nodes, each linked both ways to its parent. */
    static List<Handle<?>> definePlan(
            TypedTransaction tx, PlanDraft draft, Handle<Order> order, Handle<Shipment> shipment) {
        Handle<Route> route = tx.declare(Route.class, draft.place(PlanPart.ROUTE));
        Handle<Leg> pickup = tx.create(draft.leg(route, 0), draft.place(PlanPart.PICKUP));
        Handle<Leg> haul = tx.create(draft.leg(route, 1), draft.place(PlanPart.HAUL));
        Handle<Leg> delivery = tx.create(draft.leg(route, 2), draft.place(PlanPart.DELIVERY));
        Handle<Hold> hold = tx.create(draft.hold(shipment), draft.place(PlanPart.HOLD));
        tx.define(route, draft.route(shipment, pickup, haul, delivery));
        tx.define(shipment, draft.shipment(order, route, hold));
        return List.of(shipment, route, pickup, haul, delivery, hold);
    }
}

package io.driftwood.freight;

import java.util.List;

/** The objects of a plan, each after the one that it hangs from. Each is linked both ways to that one. */
enum PlanPart {
    ORDER(0),
    SHIPMENT(0),
    ROUTE(1),
    PICKUP(2),
    HAUL(2),
    DELIVERY(2),
    HOLD(1);

    static final List<PlanPart> ALL = List.of(values());

    private final int parent;

    PlanPart(int parent) {
        this.parent = parent;
    }

    PlanPart parent() {
        return ALL.get(parent);
    }
}

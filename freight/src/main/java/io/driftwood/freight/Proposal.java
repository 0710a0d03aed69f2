package io.driftwood.freight;

import io.driftwood.client.typed.Handle;

/**
 * A new plan that awaits its compare-and-set. It is also the message by which one planner hands that to another, and
 * while it waits in the channel, nothing else keeps the plan alive.
 *
 * @param tag the sender's own, as is {@code startNs}: they pass through unread
 */
public record Proposal(
        Handle<Order> order,
        Handle<Shipment> replaces,
        Handle<Shipment> shipment,
        long orderNumber,
        long plan,
        long version,
        int tag,
        long startNs) {
    long fingerprint() {
        return PlanDraft.fingerprint(orderNumber, version, plan);
    }
}

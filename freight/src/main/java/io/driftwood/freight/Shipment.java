package io.driftwood.freight;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;

/**
 * The head of a plan.
 *
 * @param plan unique to these six objects
 * @param version how many plans the order had before this one
 * @param history the sum of their fingerprints and this one's: see {@link AckedWrites}
 */
@Immutable
public record Shipment(
        Handle<Order> order,
        Handle<Route> route,
        Handle<Hold> hold,
        long plan,
        long version,
        long history,
        long cents,
        long checksum) {
    static final Field<Shipment, Handle<Route>> ROUTE = Field.of(Shipment::route);
    static final Field<Shipment, Handle<Hold>> HOLD = Field.of(Shipment::hold);

    long expectedChecksum(long seed) {
        return Checksum.of(seed, plan, version, history, cents, 0, 0);
    }
}

package io.driftwood.freight;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;

/** The way that a shipment goes. */
@Immutable
public record Route(
        Handle<Shipment> shipment,
        Handle<Leg> pickup,
        Handle<Leg> haul,
        Handle<Leg> delivery,
        long plan,
        long metres,
        long minutes,
        long checksum) {
    static final Field<Route, Handle<Leg>> PICKUP = Field.of(Route::pickup);
    static final Field<Route, Handle<Leg>> HAUL = Field.of(Route::haul);
    static final Field<Route, Handle<Leg>> DELIVERY = Field.of(Route::delivery);

    long expectedChecksum(long seed) {
        return Checksum.of(seed, plan, metres, minutes, 0, 0, 0);
    }
}

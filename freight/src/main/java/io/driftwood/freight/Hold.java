package io.driftwood.freight;

import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;

/** Room set aside for a shipment on a vessel. */
@Immutable
public record Hold(
        Handle<Shipment> shipment,
        long plan,
        long vessel,
        long bay,
        long grams,
        long cents,
        long expires,
        long checksum) {
    long expectedChecksum(long seed) {
        return Checksum.of(seed, plan, vessel, bay, grams, cents, expires);
    }
}

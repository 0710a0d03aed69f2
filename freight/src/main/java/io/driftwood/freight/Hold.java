package io.driftwood.freight;

import io.driftwood.client.typed.Handle;

/** Room set aside for a shipment on a vessel. */
public record Hold(
        Handle<Shipment> shipment, long plan, long vessel, long bay, long grams, long cents, long expires, long seal) {
    long expectedSeal(long seed) {
        return Seal.of(seed, plan, vessel, bay, grams, cents, expires);
    }
}

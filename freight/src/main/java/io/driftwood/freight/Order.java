package io.driftwood.freight;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;

/** A customer's wish to have some freight moved. Its shipment is its current plan, and the only field that changes. */
public record Order(
        Handle<Shipment> shipment,
        long number,
        long customer,
        long origin,
        long destination,
        long grams,
        long due,
        long checksum) {
    static final Field<Order, Handle<Shipment>> SHIPMENT = Field.of(Order::shipment);

    long expectedChecksum(long seed) {
        return Checksum.of(seed, number, customer, origin, destination, grams, due);
    }
}

package io.driftwood.freight;

import io.driftwood.client.typed.Field;

/** A ship that plans book slots on. The most popular one is in a third of all replans. */
public record Vessel(long capacity, long booked) {
    public static final Field<Vessel, Long> CAPACITY = Field.of(Vessel::capacity);
    public static final Field<Vessel, Long> BOOKED = Field.of(Vessel::booked);
}

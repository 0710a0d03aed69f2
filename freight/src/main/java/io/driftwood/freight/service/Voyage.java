package io.driftwood.freight.service;

import io.driftwood.client.typed.Field;

/** One sailing of a ship. Its capacity never changes, and both counts are in slots. */
public record Voyage(int number, long capacity, long booked, boolean cancelled) {
    public static final Field<Voyage, Long> BOOKED = Field.of(Voyage::booked);
    public static final Field<Voyage, Boolean> CANCELLED = Field.of(Voyage::cancelled);

    long room() {
        return capacity - booked;
    }
}

package com.example.freight;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;

/**
 * A booking that has been accepted. A map with an index has immutable values, so a change makes a new one, and the old one is
 * freed by itself.
 *
 * @param latest null until it is first scanned
 */
@Immutable
record Shipment(
        UUID id,
        Booking booking,
        List<Leg> legs,
        BigDecimal price,
        Status status,
        @JsonIgnore Handle<Event> latest) {

    static final Field<Shipment, Handle<Event>> LATEST = Field.of(Shipment::latest);
    static final Index<Shipment, String> BY_TERMINAL = Index.on("terminal", String.class, "legs[].from|legs[].to");

    enum Status {
        BOOKED,
        LOADED,
        UNLOADED,
        DELIVERED
    }

    record Leg(String from, String to) {}

    Shipment after(Scan scan, Handle<Event> event) {
        return new Shipment(id, booking, legs, price, scan.status(), event);
    }
}

package io.driftwood.freight.service;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import java.util.List;

/** The plan for one version of an order. */
@Immutable
public record Itinerary(String order, long version, List<Passage> legs, Handle<Reservation> hold) {
    public static final Field<Itinerary, Handle<Reservation>> HOLD = Field.of(Itinerary::hold);

    public record Passage(int number, Handle<Voyage> voyage) {}
}

package com.example.freight;

import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;

/** A link of a shipment's history. Nothing ever deletes one: it goes when no shipment leads to it. */
@Immutable
record Event(Scan scan, Handle<Event> previous) {
    static final Field<Event, Handle<Event>> PREVIOUS = Field.of(Event::previous);
}

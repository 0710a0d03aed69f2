package com.example.freight;

import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Instant;
import java.util.List;
import org.springframework.stereotype.Service;

/** The sailings, in a sorted map. */
@Service
class Timetable implements AutoCloseable {
    private final Schema schema;
    private final HeapSortedMap<Departure, Sailing> sailings;

    /** The first instance ever to start makes the map, and all the others find it. */
    Timetable(Schema schema) {
        this.schema = schema;
        sailings = HeapSortedMap.open(schema, "sailings", Departure.class, Sailing.class);
    }

    /** It can be repeated: to find the very same sailing is a success. Any other is shown, as it may be that one with bookings. */
    void add(Sailing sailing) {
        try (TypedScope scope = schema.scope()) {
            Handle<Sailing> found = sailings.putIfAbsent(scope, sailing.departure(), sailing);
            Sailing there = found == null ? sailing : scope.get(found);
            if (!there.equals(sailing)) throw new RejectedException("the timetable already has " + there);
        }
    }

    /** In order of time. */
    List<Sailing> departures(String terminal, Instant from, Instant until) {
        var window = Range.atLeast(new Departure(terminal, from)).andBelow(new Departure(terminal, until));
        try (TypedScope scope = schema.scope()) {
            return sailings.stream(scope, window).map(HeapEntry::value).toList();
        }
    }

    /** It is a part of the caller's transaction, so two bookings can't both have the last slot. */
    Sailing reserve(TypedTransaction tx, Departure departure, int slots) {
        Sailing sailing = sailings.get(tx, departure);
        if (sailing == null) throw new RejectedException("nothing sails at " + departure);
        if (sailing.freeSlots() < slots) throw new RejectedException("there is no room left at " + departure);
        sailings.set(tx, departure, Sailing.FREE_SLOTS, sailing.freeSlots() - slots);
        return sailing;
    }

    void release(TypedTransaction tx, Departure departure, int slots) {
        sailings.set(
                tx, departure, Sailing.FREE_SLOTS, sailings.get(tx, departure).freeSlots() + slots);
    }

    @Override
    public void close() {
        sailings.close();
    }
}

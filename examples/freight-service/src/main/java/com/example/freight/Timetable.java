package com.example.freight;

import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.math.BigDecimal;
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

    record Passage(String to, BigDecimal price) {}

    /**
     * It is a part of the caller's transaction, which fails with an {@link io.driftwood.client.OutOfBoundsException} if too few slots are left.
     * It never reads how many there are, so bookings of a popular sailing don't conflict with each other.
     */
    Passage reserve(TypedTransaction tx, Departure departure, int slots) {
        Handle<Sailing> sailing = sailings.handle(tx, departure);
        if (sailing == null) throw new RejectedException("nothing sails at " + departure);
        var to = tx.getAsync(sailing, Sailing.TO);
        BigDecimal each = tx.get(sailing, Sailing.PRICE_PER_SLOT);
        tx.add(sailing, Sailing.FREE_SLOTS, -slots, 0, Long.MAX_VALUE);
        return new Passage(tx.raw().await(to), each.multiply(BigDecimal.valueOf(slots)));
    }

    void release(TypedTransaction tx, Departure departure, int slots) {
        tx.add(sailings.handle(tx, departure), Sailing.FREE_SLOTS, slots);
    }

    @Override
    public void close() {
        sailings.close();
    }
}

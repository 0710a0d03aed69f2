package com.example.freight;

import io.driftwood.client.Followed;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.springframework.stereotype.Service;

/**
 * The shipments, in a map with an index. Each change is one transaction, and does no harm if it is asked for twice. So a
 * caller who has had no answer, because a node failed or for any other reason, can simply ask again.
 */
@Service
class Shipments implements AutoCloseable {
    private static final Fetch<Event> EARLIER = Fetch.chain(Event.PREVIOUS);
    private static final Fetch<Shipment> HISTORY = Fetch.of(Shipment.LATEST, EARLIER);

    private final Schema schema;
    private final Timetable timetable;
    private final HeapMap<UUID, Shipment> shipments;
    private final Cancellations cancellations;

    Shipments(Schema schema, Timetable timetable) {
        this.schema = schema;
        this.timetable = timetable;
        shipments = HeapMap.open(schema, "shipments", UUID.class, Shipment.class, Shipment.BY_TERMINAL);
        cancellations = new Cancellations(schema.heap());
    }

    /** Takes slots on every leg, or on none. The caller chooses the id, which is never used again. */
    Shipment book(UUID id, Booking booking) {
        try (TypedScope scope = schema.scope()) {
            return scope.transact(tx -> {
                Shipment shipment = shipments.get(tx, id);
                if (shipment == null) {
                    if (cancellations.contains(tx, id)) throw new RejectedException(id + " has been cancelled");
                    shipment = reserve(tx, id, booking);
                    shipments.put(tx, id, shipment);
                }
                if (!shipment.booking().equals(booking)) throw new RejectedException(id + " is another booking");
                return shipment;
            });
        } catch (OutOfBoundsException full) {
            throw new RejectedException("there is no room left on one of " + booking.departures());
        }
    }

    private Shipment reserve(TypedTransaction tx, UUID id, Booking booking) {
        List<Shipment.Leg> legs = new ArrayList<>();
        BigDecimal price = BigDecimal.ZERO;
        for (Departure departure : booking.departures()) {
            Timetable.Passage passage = timetable.reserve(tx, departure, booking.containers());
            legs.add(new Shipment.Leg(departure.terminal(), passage.to()));
            price = price.add(passage.price());
        }
        return new Shipment(id, booking, legs, price, Shipment.Status.BOOKED, null);
    }

    /** Gives its slots back. Its history and its place in the index go with it. */
    void cancel(UUID id) {
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> {
                // Even if it is not booked, since a request to book it may still be on its way.
                cancellations.add(tx, id);
                Handle<Shipment> removed = shipments.remove(tx, id);
                if (removed == null) return;
                Booking booking = tx.get(removed).booking();
                for (Departure departure : booking.departures()) timetable.release(tx, departure, booking.containers());
            });
        }
    }

    /** Scans can arrive in any order, and more than once. Each is kept, and the latest gives the shipment its status. */
    void record(UUID id, Scan scan) {
        try (TypedScope scope = schema.scope()) {
            if (!scope.transact(tx -> record(tx, id, scan))) throw new RejectedException(id + " is not booked");
        }
    }

    /** False if the shipment is not booked. */
    boolean record(TypedTransaction tx, UUID id, Scan scan) {
        Shipment shipment = shipments.get(tx, id);
        if (shipment == null) return false;
        Handle<Event> latest = shipment.latest();
        Event first = latest == null ? null : tx.get(latest);
        if (first == null || scan.at().isAfter(first.scan().at())) {
            shipments.put(tx, id, shipment.after(scan, tx.create(new Event(scan, latest))));
        } else if (!scan.equals(first.scan())) {
            // The latest stays first. The rest are put in order, and their repeats left out, as they are read.
            Handle<Event> late = tx.create(new Event(scan, first.previous()));
            shipments.put(tx, id, shipment.after(first.scan(), tx.create(new Event(first.scan(), late))));
        }
        return true;
    }

    Optional<Shipment> find(UUID id) {
        try (TypedScope scope = schema.scope()) {
            return Optional.ofNullable(shipments.get(scope, id));
        }
    }

    /** It gives the shipment as it is, and then again whenever any instance changes it. Null if it is not booked. */
    Watch<Shipment> watch(UUID id) {
        return shipments.watch(id);
    }

    /** It reads those that it finds, and no others. */
    List<Shipment> through(String terminal) {
        try (TypedScope scope = schema.scope()) {
            return shipments
                    .find(scope, Shipment.BY_TERMINAL, terminal)
                    .map(HeapEntry::value)
                    .toList();
        }
    }

    /** Latest first. The nodes follow the chain, so this does not take a request for each link. */
    List<Scan> history(UUID id) {
        try (TypedScope scope = schema.scope()) {
            Snapshot<Shipment> shipment = shipments.read(scope, id, HISTORY);
            if (shipment == null || shipment.value().latest() == null) return List.of();
            Snapshot<Event> from = shipment.follow(Shipment.LATEST);
            List<Scan> scans = new ArrayList<>(List.of(from.value().scan()));
            while (true) {
                Followed<Snapshot<Event>> earlier = from.followChain(Event.PREVIOUS);
                earlier.forEach(event -> scans.add(event.value().scan()));
                // One read follows only so many links.
                if (!earlier.reachedBound()) break;
                from = scope.read(earlier.get(earlier.size() - 1).handle(), EARLIER);
            }
            return scans.stream()
                    .distinct()
                    .sorted(Comparator.comparing(Scan::at).reversed())
                    .toList();
        }
    }

    @Override
    public void close() {
        shipments.close();
        cancellations.close();
    }
}

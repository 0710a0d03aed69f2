package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A map of a sealed interface has an index on the accessor of one of its records. */
class IndexedSiblingsTest extends IndexCase {
    private static final Index<Shipment, Integer> BY_BERTH = Index.of("berth", Integer.class, Shipment::berth);

    sealed interface Cargo {}

    @Immutable
    record Shipment(Integer berth) implements Cargo {}

    @Immutable
    record Barge(String name, Integer berth) implements Cargo {}

    @Immutable
    record Letter(String to) implements Cargo {}

    record Booking(Integer berth) implements Cargo {}

    private final Program<Cargo> all;
    private final Program<Shipment> shipments;

    IndexedSiblingsTest(Driftwood heap) {
        super(heap);
        all = open(Cargo.class);
        shipments = open(Shipment.class, BY_BERTH);
        shipments.put("shipment", new Shipment(7));
    }

    @Test
    void oneThatIsMutableOrLacksTheComponentIsRefusedUntilTheIndexIsDropped() {
        Program<Booking> bookings = open(Booking.class);
        assertThrows(DeclarationException.class, () -> bookings.put("booking", new Booking(7)));
        Handle<Booking> made = bookings.scope().allocate(Booking.class, new Booking(7));
        assertThrows(DeclarationException.class, () -> bookings.map().put(bookings.scope(), "booking", made));
        assertThrows(DeclarationException.class, () -> all.put("letter", new Letter("Ann")));
        shipments.map().dropIndex("berth");
        bookings.put("booking", new Booking(7));
        all.put("letter", new Letter("Ann"));
        assertEquals(3, all.map().size(all.scope()));
    }

    @Test
    void aSearchGivesOnlyTheAccessorsOwnRecord() {
        open(Barge.class).put("barge", new Barge("Tern", 7));
        assertEquals(List.of("shipment"), shipments.find(BY_BERTH, 7));
        Index<Barge, Integer> ofBarges = Index.of("berth", Integer.class, Barge::berth);
        assertEquals(List.of("barge"), open(Barge.class, ofBarges).find(ofBarges, 7));
    }

    sealed interface Vessel {}

    @Immutable
    record Tug(String name) implements Vessel {}

    @Immutable
    record Ferry(int decks, String name) implements Vessel {}

    @Test
    void aPathFindsEachRecordOfASealedInterface() {
        Index<Vessel, String> byName = Index.on("name", String.class, "name");
        Schema schema = Schema.declare(heap, Vessel.class);
        try (TypedScope scope = schema.scope();
                var vessels = HeapMap.create(schema, Integer.class, Vessel.class, byName)) {
            vessels.putAll(scope, Map.of(1, new Tug("Tern"), 2, new Ferry(3, "Tern"), 3, new Tug("Gull")));
            assertEquals(2, vessels.find(scope, byName, "Tern").count());
        }
    }

    @Test
    void aMutableOneThatAnEarlierReleaseLetInCanBeRemovedAfterItHasChanged() {
        shipments.map().dropIndex("berth");
        open(Shipment.class, BY_BERTH.covering());
        all.scope().update(tx -> {
            Ref changed = tx.create(new Booking(8)).ref();
            for (int tree : new int[] {0, 2}) {
                View leaf =
                        tx.raw().read(requireNonNull(tx.raw().getRef(all.map().ref(), tree)));
                tx.raw().putEntry(leaf.ref(), leaf.getBytes(1), 64, changed);
            }
        });
        assertThrows(
                DeclarationException.class,
                () -> open(Booking.class).find(Index.on("berth", Integer.class, "berth"), 7));
        open(Booking.class).remove("shipment");
        assertEquals(0, all.map().size(all.scope()));
        assertEquals(List.of(), shipments.find(BY_BERTH, 7));
    }
}

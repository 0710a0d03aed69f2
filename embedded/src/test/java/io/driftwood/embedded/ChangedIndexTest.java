package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An index that is not the heap's is refused, and no other is. */
class ChangedIndexTest extends IndexCase {
    private static final Index<Shipment, String> FROM = Index.of("port", String.class, Shipment::from);
    private static final Index<Shipment, String> TO = Index.of("port", String.class, Shipment::to);
    private static final Shipment HULL = new Shipment("Hull", "Oslo");

    @Immutable
    @HeapName("Shipment")
    record Shipment(String from, String to) {}

    @Immutable
    @HeapName("Shipment")
    record Renamed(@HeapName("from") String origin, String to) {}

    ChangedIndexTest(Driftwood heap) {
        super(heap);
    }

    @Test
    void anotherComponentIsRefusedEvenInAnEmptyMap() {
        Program<Shipment> first = open(Shipment.class, FROM);
        assertThrows(DeclarationException.class, () -> open(Shipment.class, TO));
        assertThrows(DeclarationException.class, () -> first.find(TO, "Oslo"));
    }

    @Test
    void soIsAnotherPathAndTheFirstLosesNoEntry() {
        Index<Shipment, String> both = Index.on("port", String.class, "from|to");
        Program<Shipment> first = open(Shipment.class, both);
        Program<Shipment> unaware = open(Shipment.class);
        for (var changed : List.of(FROM, Index.<Shipment, String>on("port", String.class, "from|from"))) {
            assertThrows(DeclarationException.class, () -> open(Shipment.class, changed));
            assertThrows(DeclarationException.class, () -> unaware.find(changed, "Hull"));
        }
        unaware.put("late", HULL);
        assertEquals(List.of("late"), first.find(both, "Oslo"));
    }

    @Test
    void aRenamedComponentAndAnEqualPathOpen() {
        open(Shipment.class, FROM).put("a", HULL);
        Index<Renamed, String> origin = Index.of("port", String.class, Renamed::origin);
        assertEquals(List.of("a"), open(Renamed.class, origin).find(origin, "Hull"));
        Index<Renamed, String> path = Index.on("port", String.class, "from");
        assertEquals(List.of("a"), open(Renamed.class, path).find(path, "Hull"));
    }

    @Test
    void aSearchLearnsThatANameHasBeenGivenToItsIndex() {
        Program<Shipment> first = open(Shipment.class, FROM);
        first.put("a", HULL);
        open(Shipment.class).map().dropIndex("port");
        open(Shipment.class, TO);
        assertEquals(List.of("a"), first.find(TO, "Oslo"));
    }

    @Test
    void aProgramGoesOnWritingOnceItsIndexsNameIsAnothers() {
        Program<Shipment> first = open(Shipment.class, FROM);
        first.map().dropIndex("port");
        Program<Shipment> second = open(Shipment.class, TO);
        first.put("a", HULL);
        assertEquals(List.of("a"), second.find(TO, "Oslo"));
        assertThrows(DeclarationException.class, () -> first.find(FROM, "Hull"));
    }
}

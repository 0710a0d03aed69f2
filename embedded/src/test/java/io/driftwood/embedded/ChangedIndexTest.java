package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An index that is shown not to be the heap's is refused, and no other is. */
class ChangedIndexTest extends IndexCase {
    private static final Index<Shipment, String> FROM = Index.of("port", String.class, Shipment::from);
    private static final Index<Shipment, String> TO = Index.of("port", String.class, Shipment::to);
    private static final Index<Shipment, String> TRIMMED = Index.of("port", String.class, it -> it.from.trim());
    private static final Index<Shipment, String> LOWERED =
            Index.of("port", String.class, it -> it.from.toLowerCase(Locale.ROOT));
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
    void aRenamedComponentAndAnEqualLambdaOpen() {
        open(Shipment.class, FROM).put("a", HULL);
        Index<Renamed, String> origin = Index.of("port", String.class, Renamed::origin);
        assertEquals(List.of("a"), open(Renamed.class, origin).find(origin, "Hull"));
        assertEquals(List.of("a"), open(Shipment.class, TRIMMED).find(TRIMMED, "Hull"));
    }

    @Test
    void oneThatRecordsNoComponentOpensWithTheFunctionThatFitsIt() {
        Program<Shipment> first = open(Shipment.class, FROM);
        first.put("a", HULL);
        first.redeclare("port by String");
        for (var same : List.of(FROM, TRIMMED))
            assertEquals(List.of("a"), open(Shipment.class, same).find(same, "Hull"));
        assertThrows(DeclarationException.class, () -> open(Shipment.class, TO));
    }

    @Test
    void aLambdaThatGivesOtherOrFewerOrMoreKeysIsRefused() {
        open(Shipment.class, TRIMMED).put("a", HULL);
        Index<Shipment, String> none = Index.ofEach("port", String.class, _ -> List.of());
        Index<Shipment, String> both = Index.ofEach("port", String.class, it -> List.of(it.from, it.to));
        for (var changed : List.of(LOWERED, TO, none, both, both.withoutBuilding()))
            assertThrows(DeclarationException.class, () -> open(Shipment.class, changed));
    }

    @Test
    void soIsOneThatDiffersForOneEntryOfMany() {
        Program<Shipment> first = open(Shipment.class, TRIMMED);
        first.map()
                .load(
                        IntStream.range(0, 2000).mapToObj(i -> Map.entry("k" + i, new Shipment("port" + i, ""))),
                        _ -> {});
        for (String odd : List.of("port1500", "port500"))
            for (List<String> keys : List.of(List.<String>of(), List.of(odd, "other"))) {
                Index<Shipment, String> changed =
                        Index.ofEach("port", String.class, it -> it.from.equals(odd) ? keys : List.of(it.from));
                assertThrows(DeclarationException.class, () -> open(Shipment.class, changed));
            }
    }

    @Test
    void oneThatOpenedAnEmptyMapIsRefusedAtItsSearch() {
        Program<Shipment> first = open(Shipment.class, TRIMMED);
        Program<Shipment> changed = open(Shipment.class, LOWERED);
        assertEquals(List.of(), changed.find(LOWERED, "hull"));
        first.put("a", HULL);
        assertThrows(DeclarationException.class, () -> changed.find(LOWERED, "hull"));
    }

    @Test
    void aLambdaCannotSpoilAnIndexOnAComponent() {
        Program<Shipment> first = open(Shipment.class, FROM);
        Program<Shipment> changed = open(Shipment.class, LOWERED);
        assertThrows(DeclarationException.class, () -> changed.put("a", HULL));
        assertEquals(List.of(), first.within(FROM, Range.all()));
    }

    @Test
    void aSearchGivesNoEntryThatLacksItsKey() {
        Program<Shipment> changed = changedWhereNoEntryShowsIt();
        assertThrows(DeclarationException.class, () -> changed.find(LOWERED, "Hull"));
    }

    @Test
    @KnownBug("changed-index-misses-entries")
    void aChangeThatOnlyALaterEntryShowsHidesNoEntry() {
        try {
            assertEquals(List.of("late"), changedWhereNoEntryShowsIt().find(LOWERED, "hull"));
        } catch (DeclarationException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    private Program<Shipment> changedWhereNoEntryShowsIt() {
        Program<Shipment> first = open(Shipment.class, TRIMMED);
        first.put("early", new Shipment("ghent", "oslo"));
        Program<Shipment> changed = open(Shipment.class, LOWERED);
        first.put("late", HULL);
        return changed;
    }
}

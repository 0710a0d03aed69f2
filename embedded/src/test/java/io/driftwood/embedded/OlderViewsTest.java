package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An older program sees less of a record's sets and maps than is stored. */
class OlderViewsTest extends IndexCase {
    private static final Index<OldRoute, Integer> OLD = Index.of("stops", Integer.class, it -> it.stops.size());
    private static final Index<NewRoute, Integer> NEW = Index.of("stops", Integer.class, it -> it.stops.size());

    @HeapName("Tariff")
    record OldTariff(Map<String, Float> rates) {}

    @HeapName("Tariff")
    record NewTariff(Map<String, Double> rates) {}

    @HeapName("Stop")
    record OldStop(String port) {}

    @HeapName("Stop")
    record NewStop(String port, int berth) {}

    @Immutable
    @HeapName("Route")
    record OldRoute(Set<OldStop> stops) {}

    @Immutable
    @HeapName("Route")
    record NewRoute(Set<NewStop> stops) {}

    OlderViewsTest(Driftwood heap) {
        super(heap);
    }

    private @Nullable NewTariff rewritten(Map<String, Double> stored, Map<String, Float> written) {
        Program<OldTariff> older = open(OldTariff.class);
        Program<NewTariff> newer = open(NewTariff.class);
        newer.put("k", new NewTariff(stored));
        older.put("k", new OldTariff(written));
        return newer.map().get(newer.scope(), "k");
    }

    @Test
    void aNumberThatIsMovedToAnotherKeyKeepsItsDigits() {
        assertEquals(new NewTariff(Map.of("b", 0.1)), rewritten(Map.of("a", 0.1), Map.of("b", 0.1f)));
        assertEquals(
                new NewTariff(Map.of("a", 0.2, "b", 0.1)),
                rewritten(Map.of("a", 0.1, "b", 0.2), Map.of("a", 0.2f, "b", 0.1f)));
        assertEquals(new NewTariff(Map.of("b", (double) 0.3f)), rewritten(Map.of("a", 0.1), Map.of("b", 0.3f)));
    }

    @Test
    void theWriteIsRefusedIfEitherOfTwoMayHaveMoved() {
        Map<String, Double> alike = Map.of("a", 0.1, "b", Math.nextUp(0.1));
        assertThrows(WrongTypeException.class, () -> rewritten(alike, Map.of("c", 0.1f)));
    }

    private Program<OldRoute> besideLookalikes() {
        Program<OldRoute> older = open(OldRoute.class, OLD);
        older.put("none", new OldRoute(Set.of()));
        open(NewRoute.class, NEW).put("k", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2))));
        return older;
    }

    @Test
    void elementsThatLookAlikeDoNotStopAnOlderProgramFromOpeningTheMap() {
        besideLookalikes();
        assertEquals(List.of("none"), open(OldRoute.class, OLD).find(OLD, 0));
    }

    @Test
    @KnownBug("lookalikes-hide-entry")
    void norDoTheyHideTheirEntryFromIt() {
        try {
            assertEquals(List.of("k"), besideLookalikes().find(OLD, 1));
        } catch (WrongTypeException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }
}

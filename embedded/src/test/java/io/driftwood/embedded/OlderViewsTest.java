package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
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

    /** The tests share a heap, whose declarations must not depend on their order. */
    @BeforeEach
    void declareTheOldestFirst() {
        Schema.declare(heap, OldRoute.class, FirstDues.class);
    }

    private @Nullable NewTariff rewritten(Map<String, Double> stored, Map<String, Float> written) {
        Program<OldTariff> older = open(OldTariff.class);
        Program<NewTariff> newer = open(NewTariff.class);
        newer.put("k", new NewTariff(stored));
        older.put("k", new OldTariff(written));
        return newer.map().get(newer.scope(), "k");
    }

    @Test
    void aNumberThatMayHaveMovedToAnotherKeyNeitherLosesNorGainsDigits() {
        assertThrows(WrongTypeException.class, () -> rewritten(Map.of("a", 0.1), Map.of("b", 0.1f)));
        assertThrows(
                WrongTypeException.class, () -> rewritten(Map.of("a", 0.1, "b", 0.2), Map.of("a", 0.2f, "b", 0.1f)));
        assertThrows(
                WrongTypeException.class,
                () -> rewritten(Map.of("a", 0.99999999999, "b", 5.0), Map.of("a", 7f, "b", 1f)));
        assertEquals(
                new NewTariff(Map.of("a", 0.1, "c", 2.0)),
                rewritten(Map.of("a", 0.1, "b", 2.0), Map.of("a", 0.1f, "c", 2f)));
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
        Program<OldRoute> restarted = open(OldRoute.class, OLD);
        assertEquals(new OldRoute(Set.of()), restarted.map().get(restarted.scope(), "none"));
        restarted.put("more", new OldRoute(Set.of()));
        assertEquals(
                Set.of("more", "none"), Set.copyOf(open(NewRoute.class, NEW).find(NEW, 0)));
        assertThrows(WrongTypeException.class, () -> restarted.find(OLD, 1));
    }

    @Test
    void norDoTheyHideTheirEntryFromIt() {
        try {
            assertEquals(List.of("k"), besideLookalikes().find(OLD, 1));
        } catch (WrongTypeException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    @Test
    void anIndexThatTheyDoNotChangeIsStillSearched() {
        Index<OldRoute, Boolean> old = Index.of("empty", Boolean.class, it -> it.stops.isEmpty());
        Program<OldRoute> older = open(OldRoute.class, old, OLD);
        Program<NewRoute> newer = open(NewRoute.class, Index.of("empty", Boolean.class, it -> it.stops.isEmpty()), NEW);
        newer.put("apart", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Oslo", 2))));
        assertEquals(List.of("apart"), older.find(OLD, 2));
        newer.put("k", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2))));
        assertEquals(Set.of("apart", "k"), Set.copyOf(older.find(old, false)));
        assertEquals(Set.of("apart", "k"), Set.copyOf(newer.find(NEW, 2)));
    }

    @Test
    void aBuildWarnsTheOlderProgramToo() {
        open(NewRoute.class).put("k", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2))));
        open(NewRoute.class, NEW);
        Program<OldRoute> older = open(OldRoute.class, OLD);
        assertThrows(WrongTypeException.class, () -> older.find(OLD, 1));
    }

    @HeapName("Visit")
    record FirstVisit(OldStop stop) {}

    @HeapName("Visit")
    record SecondVisit(OldStop stop, int day) {}

    @HeapName("Visit")
    record ThirdVisit(NewStop stop, int day) {}

    @Immutable
    @HeapName("Dues")
    record FirstDues(Map<FirstVisit, Integer> fees) {}

    @Immutable
    @HeapName("Dues")
    record SecondDues(Map<SecondVisit, Integer> fees) {}

    @Immutable
    @HeapName("Dues")
    record ThirdDues(Map<ThirdVisit, Integer> fees) {}

    @Test
    void onlyTheVersionsToWhichAMapsKeysLookAlikeAreRefused() {
        Index<FirstDues, Integer> one = Index.of("fees", Integer.class, it -> it.fees.size());
        Index<SecondDues, Integer> two = Index.of("fees", Integer.class, it -> it.fees.size());
        Program<FirstDues> first = open(FirstDues.class, one);
        Program<SecondDues> second = open(SecondDues.class, two);
        Program<ThirdDues> third = open(ThirdDues.class, Index.of("fees", Integer.class, it -> it.fees.size()));
        ThirdVisit visit = new ThirdVisit(new NewStop("Hull", 1), 1);
        third.put("k", new ThirdDues(Map.of(visit, 5, new ThirdVisit(new NewStop("Hull", 2), 2), 6)));
        assertThrows(WrongTypeException.class, () -> first.find(one, 1));
        assertEquals(List.of("k"), second.find(two, 2));
        third.put("l", new ThirdDues(Map.of(visit, 5, new ThirdVisit(new NewStop("Hull", 2), 1), 6)));
        assertThrows(WrongTypeException.class, () -> second.find(two, 1));
    }

    @HeapName("Stop")
    @Retired(position = 1, field = "String port")
    record LastStop(int berth) {}

    @Immutable
    @HeapName("Route")
    record LastRoute(Set<LastStop> stops) {}

    @Test
    @KnownBug("lookalikes-hide-entry")
    void elementsThatDifferOnlyInARetiredComponentHideNoEntry() {
        Index<LastRoute, Integer> index = Index.of("stops", Integer.class, it -> it.stops.size());
        Program<NewRoute> writer = open(NewRoute.class, NEW);
        writer.put("none", new NewRoute(Set.of()));
        Program<LastRoute> last = open(LastRoute.class, index);
        writer.put("k", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Oslo", 1))));
        try {
            assertEquals(List.of("k"), last.find(index, 1));
        } catch (WrongTypeException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    @Test
    void lookalikesDoNotHideThatAFunctionHasChanged() {
        open(NewRoute.class, Index.of("empty", Boolean.class, it -> it.stops.isEmpty()))
                .put("k", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2))));
        Index<OldRoute, Boolean> changed = Index.of("empty", Boolean.class, it -> !it.stops.isEmpty());
        Program<OldRoute> older = open(OldRoute.class, changed);
        assertThrows(WrongTypeException.class, () -> older.find(changed, true));
    }

    @Immutable
    @HeapName("Load")
    record FirstLoad(float weight, float limit, boolean open) {}

    @Immutable
    @HeapName("Load")
    record SecondLoad(double weight, float limit, boolean open) {}

    @Immutable
    @HeapName("Load")
    record ThirdLoad(double weight, double limit, boolean open) {}

    @Test
    void aVersionWhoseSearchesAreRefusedStillOpensTheMapUnlessItsFunctionHasChanged() {
        Index<SecondLoad, Boolean> room = Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit);
        open(FirstLoad.class, Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit));
        open(SecondLoad.class, room);
        var third = open(ThirdLoad.class, Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit));
        third.put("k", new ThirdLoad(0.1, 0.1, true));
        third.put("roomy", new ThirdLoad(0.1, 0.7, true));
        var second = open(SecondLoad.class, room);
        assertEquals(new SecondLoad(0.1, 0.1f, true), second.map().get(second.scope(), "k"));
        assertThrows(WrongTypeException.class, () -> second.find(room, true));
        Index<SecondLoad, Boolean> changed = Index.of("room", Boolean.class, it -> it.weight > it.limit);
        assertThrows(DeclarationException.class, () -> open(SecondLoad.class, changed));
    }

    @Immutable
    @HeapName("Lorry")
    record OldLorry(float tare, float cargo, float limit, boolean open) {}

    @Immutable
    @HeapName("Lorry")
    record NewLorry(double tare, double cargo, double limit, boolean open) {}

    @Test
    @KnownBug("mixture-mark-spares-the-ends")
    void anOlderWriterHidesNoEntryFromTheVersionWithOnlyDoubles() {
        Index<NewLorry, Boolean> over = Index.of("over", Boolean.class, it -> it.open && it.tare + it.cargo > it.limit);
        var older =
                open(OldLorry.class, Index.of("over", Boolean.class, it -> it.open && it.tare + it.cargo > it.limit));
        var newer = open(NewLorry.class, over);
        newer.put("k", new NewLorry(0.1, 0.2, 0.3, false));
        assertEquals(List.of("k"), newer.find(over, false));
        try {
            older.put("k", new OldLorry(0.1f, 0.2f, 0.3f, true));
            assertEquals(List.of("k"), newer.find(over, true));
        } catch (WrongTypeException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    @Test
    void theOldestWriterWarnsAVersionThatHasWidenedSomeOfItsFloats() {
        Index<SecondLoad, Boolean> room = Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit);
        var first = open(FirstLoad.class, Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit));
        var second = open(SecondLoad.class, room);
        open(ThirdLoad.class, Index.of("room", Boolean.class, it -> it.open && it.weight < it.limit))
                .put("k", new ThirdLoad(0.1, 0.1, false));
        assertEquals(List.of("k"), second.find(room, false));
        first.put("k", new FirstLoad(0.1f, 0.1f, true));
        assertThrows(WrongTypeException.class, () -> second.find(room, true));
    }
}

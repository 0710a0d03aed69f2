package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B11. Versions of a program read one value differently, and that changes no key, since none of their code makes one. */
class IndexesRunNoCodeTest extends IndexCase {
    private static final AtomicInteger STOPS_MADE = new AtomicInteger();

    @HeapName("Stop")
    record OldStop(String port) {}

    @HeapName("Stop")
    record NewStop(String port, int berth) {
        NewStop {
            STOPS_MADE.incrementAndGet();
        }
    }

    @HeapName("Stop")
    @Retired(position = 1, field = "String port")
    record LastStop(int berth) {}

    @Immutable
    @HeapName("Route")
    record OldRoute(Set<OldStop> stops) {}

    @Immutable
    @HeapName("Route")
    record NewRoute(Set<NewStop> stops) {}

    @Immutable
    @HeapName("Route")
    record LastRoute(Set<LastStop> stops) {}

    IndexesRunNoCodeTest(Driftwood heap) {
        super(heap);
    }

    /** The tests share a heap, whose declarations must not depend on their order. */
    @BeforeEach
    void declareTheOldestFirst() {
        Schema.declare(heap, OldRoute.class, OldLorry.class, OldShare.class, OldTrip.class);
        Schema.declare(heap, NewRoute.class);
    }

    @Test
    void elementsThatLookAlikeToAProgramHideNoEntryFromIt() {
        Index<OldRoute, Integer> byBerth = Index.on("berth", Integer.class, "stops[].berth");
        Index<LastRoute, String> byPort = Index.on("port", String.class, "stops[].port");
        Program<NewRoute> writer = open(NewRoute.class);
        NewRoute route = new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2), new NewStop("Oslo", 1)));
        writer.put("built", route);
        Program<OldRoute> older = open(OldRoute.class, byBerth);
        Program<LastRoute> last = open(LastRoute.class, byPort);
        writer.put("put", route);
        older.map().put(older.scope(), "shared", requireNonNull(older.map().handle(older.scope(), "put")));
        Set<String> all = Set.of("built", "put", "shared");
        for (int berth : List.of(1, 2)) assertEquals(all, Set.copyOf(older.find(byBerth, berth)));
        for (String port : List.of("Hull", "Oslo")) assertEquals(all, Set.copyOf(last.find(byPort, port)));
        all.forEach(older::remove);
        assertEquals(List.of(), older.within(byBerth, Range.all()));
        assertEquals(List.of(), last.within(byPort, Range.all()));
    }

    @Test
    void noRecordIsMadeToWriteOrBuildHoweverLargeASetIs() {
        NewRoute route = new NewRoute(IntStream.range(0, 2000)
                .mapToObj(berth -> new NewStop("Hull", berth))
                .collect(Collectors.toSet()));
        int made = STOPS_MADE.get();
        Program<NewRoute> writer = open(NewRoute.class);
        writer.put("built", route);
        Index<NewRoute, String> byPort = Index.on("port", String.class, "stops[].port");
        Program<NewRoute> program = open(NewRoute.class, byPort);
        program.put("put", route);
        program.remove("built");
        assertEquals(made, STOPS_MADE.get());
        assertEquals(List.of("put"), program.find(byPort, "Hull"));
    }

    @Test
    void writesOfSuchSetsToDifferentKeysNeitherConflictNorTouchTheHeader() {
        Program<NewRoute> program = open(NewRoute.class, Index.on("port", String.class, "stops[].port"));
        String declared = program.scope().raw().read(program.map().ref()).getString(1);
        AtomicInteger attempts = new AtomicInteger();
        program.scope().update(tx -> {
            program.map().put(tx, "a", new NewRoute(Set.of(new NewStop("Hull", 1), new NewStop("Hull", 2))));
            if (attempts.incrementAndGet() == 1)
                program.put("b", new NewRoute(Set.of(new NewStop("Oslo", 1), new NewStop("Oslo", 2))));
        });
        assertEquals(1, attempts.get());
        assertEquals(declared, program.scope().raw().read(program.map().ref()).getString(1));
    }

    @Immutable
    @HeapName("Trip")
    record OldTrip(OldStop from, OldStop to) {}

    @Immutable
    @HeapName("Trip")
    record NewTrip(NewStop from, NewStop to, boolean isRound) {
        NewTrip(NewStop from, NewStop to) {
            this(from, to, from.equals(to));
        }
    }

    @Test
    void recordsThatAreEqualOnlyToTheOlderProgramHideNoEntryAndStopNoOpening() {
        Index<NewTrip, Boolean> round = Index.derived("round", Boolean.class, NewTrip::isRound);
        open(NewTrip.class, round).put("k", new NewTrip(new NewStop("Hull", 1), new NewStop("Hull", 2)));
        Index<OldTrip, String> byPort = Index.on("port", String.class, "from.port|to.port");
        Program<OldTrip> older = open(OldTrip.class, byPort);
        assertEquals(List.of("k"), older.find(byPort, "Hull"));
        assertEquals(List.of("k"), open(NewTrip.class, round).find(round, false));
    }

    @Immutable
    @HeapName("Lorry")
    record OldLorry(float tare, float cargo, float limit, boolean open, boolean isOver) {
        OldLorry(float tare, float cargo, float limit, boolean open) {
            this(tare, cargo, limit, open, open && tare + cargo > limit);
        }
    }

    @Immutable
    @HeapName("Lorry")
    record NewLorry(double tare, double cargo, double limit, boolean open, boolean isOver) {
        NewLorry(double tare, double cargo, double limit, boolean open) {
            this(tare, cargo, limit, open, open && tare + cargo > limit);
        }
    }

    @Test
    void aKeyThatWasComputedFromFloatsIsTheOneThatEveryVersionReadsAndFinds() {
        Index<NewLorry, Boolean> over = Index.derived("over", Boolean.class, NewLorry::isOver);
        Program<OldLorry> older = open(OldLorry.class);
        Program<NewLorry> newer = open(NewLorry.class, over);
        newer.put("k", new NewLorry(0.1, 0.2, 0.3, false));
        OldLorry opened = new OldLorry(0.1f, 0.2f, 0.3f, true);
        assertNotEquals(new NewLorry(0.1, 0.2, 0.3, true).isOver, opened.isOver);
        older.put("k", opened);
        assertEquals(
                new NewLorry(0.1, 0.2, 0.3, true, opened.isOver), newer.map().get(newer.scope(), "k"));
        assertEquals(List.of("k"), newer.find(over, opened.isOver));
        assertEquals(List.of(), newer.find(over, !opened.isOver));
    }

    @Immutable
    @HeapName("Share")
    record OldShare(List<String> owners, float part) {
        OldShare {
            if (part > 1) throw new IllegalArgumentException("more than all");
        }
    }

    @Immutable
    @HeapName("Share")
    record NewShare(List<String> owners, double part) {
        NewShare {
            if (part <= 1 || part >= 1.1) throw new IllegalArgumentException("out of range");
        }
    }

    @Test
    void aConstructorThatChecksARangeIsGivenNoRoundedValue() {
        Index<OldShare, String> byOwner = Index.ofEach("owner", String.class, OldShare::owners);
        Program<OldShare> older = open(OldShare.class, byOwner);
        Program<NewShare> newer = open(NewShare.class);
        for (String key : List.of("a", "b")) newer.put(key, new NewShare(List.of("Ann"), Math.nextUp(1.0)));
        older.remove("a");
        assertEquals(List.of("b"), older.find(byOwner, "Ann"));
    }
}

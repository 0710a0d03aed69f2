package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A record that was read is stored with just what it was read with, and only one that was constructed inherits. */
@WithDriftwood
class InheritanceTest {
    @HeapName("Fare")
    record OldFare(String name) {}

    @HeapName("Fare")
    record NewFare(String name, long owes) {}

    @HeapName("Cabin")
    record OldCabin(OldFare upper, List<OldFare> waiting) {
        static final Field<OldCabin, OldFare> UPPER = Field.of(OldCabin::upper);
        static final Field<OldCabin, List<OldFare>> WAITING = Field.of(OldCabin::waiting);
    }

    @HeapName("Cabin")
    record NewCabin(NewFare upper, List<NewFare> waiting, long deposit) {}

    private static final NewFare ANN = new NewFare("Ann", 500);
    private static final NewFare BOB = new NewFare("Bob", 0);

    private final Driftwood heap;
    private final Schema older;
    private final Schema newer;
    private final TypedScope old;
    private final TypedScope now;

    InheritanceTest(Driftwood heap) {
        this.heap = heap;
        older = Schema.declare(heap, OldCabin.class, OldRota.class);
        newer = Schema.declare(heap, NewCabin.class, NewRota.class);
        old = older.scope();
        now = newer.scope();
    }

    @AfterEach
    void close() {
        old.close();
        now.close();
    }

    @Test
    void twoRecordsThatChangePlacesEachKeepTheirOwnAddedFieldsThoughOneIsZero() {
        try (var list = HeapList.create(newer, NewFare.class);
                var oldList = HeapList.open(older, list.ref(), OldFare.class)) {
            list.add(now, ANN);
            list.add(now, BOB);
            old.update(tx -> {
                OldFare first = oldList.get(tx, 0);
                OldFare second = oldList.get(tx, 1);
                oldList.update(tx, 0, was -> second);
                oldList.update(tx, 1, was -> first);
            });
            assertEquals(BOB, list.get(now, 0));
            assertEquals(ANN, list.get(now, 1));
        }
    }

    @Test
    void everyWayToReplaceAValueTellsARecordThatWasReadFromAnEqualOne() {
        try (var map = HeapMap.create(newer, String.class, NewCabin.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, OldCabin.class)) {
            List<Consumer<OldCabin>> ways = List.of(
                    value -> oldMap.put(old, "k", value),
                    value -> oldMap.update(old, "k", was -> value),
                    value -> oldMap.putAsync(old, "k", value).join(),
                    value -> oldMap.putAll(old, Map.of("k", value)),
                    value -> oldMap.load(Stream.of(Map.entry("k", value)), saved -> {}),
                    value -> old.update(tx ->
                            oldMap.put(tx, "k", tx.createInPlaceOf(requireNonNull(oldMap.handle(tx, "k")), value))));
            OldCabin constructed = new OldCabin(new OldFare("Bob"), List.of());
            OldCabin read = old.get(old.allocate(OldCabin.class, constructed));
            NewCabin paid = new NewCabin(BOB, List.of(), 0);
            OldCabin whole = old.get(now.allocate(NewCabin.class, paid).as(OldCabin.class));
            NewCabin owing = new NewCabin(ANN, List.of(), 9);
            NewFare settled = new NewFare("Ann", 0);
            List<NewCabin> before =
                    List.of(owing, new NewCabin(settled, List.of(), 9), new NewCabin(settled, List.of(), 0));
            List<OldCabin> values = List.of(constructed, new OldCabin(whole.upper, List.of()), whole);
            List<NewCabin> expected =
                    List.of(new NewCabin(new NewFare("Bob", 500), List.of(), 9), new NewCabin(BOB, List.of(), 9), paid);
            for (Consumer<OldCabin> way : ways) {
                for (int i = 0; i < values.size(); i++) {
                    map.put(now, "k", before.get(i));
                    way.accept(values.get(i));
                    assertEquals(expected.get(i), map.get(now, "k"));
                }
                for (NewCabin replaced : List.of(owing, new NewCabin(ANN, List.of(), 0))) {
                    map.put(now, "k", replaced);
                    for (OldCabin lacking : List.of(read, new OldCabin(read.upper, List.of()), values.get(1), whole))
                        assertTrue(failureOf(() -> way.accept(lacking)) instanceof WrongTypeException);
                    assertEquals(replaced, map.get(now, "k"));
                }
            }
        }
    }

    @Test
    void aRecordThatIsPutBackDoesNotUndoWhatANewerProgramHasWrittenSince() {
        try (var map = HeapMap.create(newer, String.class, NewFare.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, OldFare.class)) {
            map.put(now, "k", ANN);
            OldFare read = requireNonNull(oldMap.get(old, "k"));
            map.put(now, "k", new NewFare("Ann", 700));
            assertThrows(WrongTypeException.class, () -> oldMap.put(old, "k", read));
            assertEquals(new NewFare("Ann", 700), map.get(now, "k"));
        }
    }

    private static Throwable failureOf(Runnable call) {
        RuntimeException thrown = assertThrows(RuntimeException.class, call::run);
        return thrown instanceof CompletionException ? requireNonNull(thrown.getCause()) : thrown;
    }

    @Test
    void anOlderProgramsMessageDoesNotWipeAddedFieldsWhicheverDeclaredFirst() {
        for (boolean isNewerFirst : List.of(false, true)) {
            try (EmbeddedCluster own = EmbeddedCluster.start()) {
                Driftwood other = own.connect();
                if (isNewerFirst) Schema.declare(other, NewFare.class);
                TypedScope early = Schema.declare(other, OldFare.class).scope();
                TypedScope late = Schema.declare(other, NewFare.class).in(early.raw());
                Handle<NewFare> ann = late.allocate(NewFare.class, ANN);
                var channel = early.raw().openChannel(Place.anywhere(), 1);
                early.send(channel, new OldFare("Anne"));
                assertThrows(
                        WrongTypeException.class,
                        () -> early.transact(tx -> tx.createInPlaceOf(
                                ann,
                                tx.receive(channel, OldFare.class, Duration.ofMinutes(1))
                                        .orElseThrow())));
            }
        }
    }

    @Test
    void aRecordThatWasReadLongBeforeThereWasANewerProgramInheritsNothing() {
        @HeapName("Slate")
        record OldSlate(int seat) {}
        @HeapName("Slate")
        record NewSlate(int seat, long owes) {}
        record Slates(List<OldSlate> all) {}

        TypedScope early = Schema.declare(heap, Slates.class).in(old.raw());
        Slates many = new Slates(Collections.nCopies(5000, new OldSlate(1)));
        OldSlate first = early.get(early.allocate(Slates.class, many)).all.get(0);
        TypedScope late = Schema.declare(heap, NewSlate.class).in(now.raw());
        Handle<NewSlate> owing = late.allocate(NewSlate.class, new NewSlate(2, 500));
        assertThrows(WrongTypeException.class, () -> early.transact(tx -> tx.createInPlaceOf(owing, first)));
    }

    @Test
    void onceThereIsANewerProgramNoRecordThatWasReadIsForgotten() {
        Schema.declare(heap, OldFare.class);
        OldFare bob = new OldFare("Bob");
        OldCabin read = old.get(old.allocate(OldCabin.class, new OldCabin(bob, Collections.nCopies(5000, bob))));
        Handle<NewFare> ann = now.allocate(NewFare.class, ANN);
        assertThrows(WrongTypeException.class, () -> old.transact(tx -> tx.createInPlaceOf(ann, read.upper)));
    }

    @Test
    void aRecordThatWasReadBeforeThereWasANewerProgramInheritsNothing() {
        @HeapName("Tab")
        record OldTab(String name) {}
        @HeapName("Tab")
        record NewTab(String name, long owes) {}

        TypedScope early = Schema.declare(heap, OldTab.class).in(old.raw());
        OldTab bob = early.get(early.allocate(OldTab.class, new OldTab("Bob")));
        TypedScope late = Schema.declare(heap, NewTab.class).in(now.raw());
        Handle<NewTab> ann = late.allocate(NewTab.class, new NewTab("Ann", 500));
        assertThrows(WrongTypeException.class, () -> early.transact(tx -> tx.createInPlaceOf(ann, bob)));
    }

    @Test
    void aRecordThatWasReadIsToldFromACopyThatHasItsVeryHandle() {
        @HeapName("Link")
        record OldLink(Handle<OldFare> fare) {}
        @HeapName("Link")
        record NewLink(Handle<NewFare> fare, long owes) {}

        Schema schema = Schema.declare(heap, OldLink.class);
        TypedScope late = Schema.declare(heap, NewLink.class).in(now.raw());
        Handle<NewFare> fare = now.allocate(NewFare.class, ANN);
        Handle<NewLink> debt = late.allocate(NewLink.class, new NewLink(fare, 500));
        for (TypedScope early : List.of(schema.in(old.raw()), schema.in(heap.automatic()))) {
            OldLink read = early.get(early.allocate(OldLink.class, new OldLink(fare.as(OldFare.class))));
            assertThrows(WrongTypeException.class, () -> early.transact(tx -> tx.createInPlaceOf(debt, read)));
            Handle<OldLink> made = early.transact(tx -> tx.createInPlaceOf(debt, new OldLink(read.fare)));
            assertEquals(500, late.get(made.as(NewLink.class)).owes);
        }
    }

    @Test
    void oneOfTwoLookalikesCanBeRemovedByKeepingTheVeryOther() {
        NewFare twin = new NewFare("Ann", 0);
        Handle<NewCabin> cabin = now.allocate(NewCabin.class, new NewCabin(ANN, List.of(ANN, twin), 0));
        Handle<OldCabin> same = cabin.as(OldCabin.class);
        assertThrows(WrongTypeException.class, () -> old.set(same, OldCabin.WAITING, List.of(new OldFare("Ann"))));
        old.set(same, OldCabin.WAITING, old.get(same).waiting.subList(1, 2));
        assertEquals(List.of(twin), now.get(cabin).waiting);
    }

    @Test
    void aNestedRecordWhoseAddedStringIsNullDoesNotBecomeAnObjectWithAnEmptyOne() {
        @HeapName("Memo")
        record OldMemo(long day) {}
        @HeapName("Memo")
        record NewMemo(long day, @Nullable String text) {}
        @HeapName("Desk")
        record OldDesk(OldMemo memo) {}
        @HeapName("Desk")
        record NewDesk(NewMemo memo) {}

        TypedScope early = Schema.declare(heap, OldDesk.class).in(old.raw());
        TypedScope late = Schema.declare(heap, NewDesk.class).in(now.raw());
        Handle<NewDesk> desk = late.allocate(NewDesk.class, new NewDesk(new NewMemo(1, null)));
        OldMemo read = early.get(desk.as(OldDesk.class)).memo;
        assertThrows(WrongTypeException.class, () -> early.allocate(OldMemo.class, read));
    }

    @Test
    void everyReadAfterASetShowsWhatTheNestedRecordHasInherited() {
        try (var map = HeapMap.create(older, String.class, OldCabin.class)) {
            List<BiFunction<TypedTransaction, Handle<OldCabin>, OldFare>> reads = List.of(
                    (tx, cabin) -> tx.get(cabin).upper,
                    (tx, cabin) -> tx.get(cabin, OldCabin.UPPER),
                    (tx, cabin) -> older.decode(tx.raw().read(cabin.ref()), OldCabin.class).upper,
                    (tx, cabin) -> requireNonNull(map.get(tx, "k")).upper,
                    (tx, cabin) -> {
                        var asOfNow = map.stream(tx);
                        tx.set(cabin, OldCabin.UPPER, new OldFare("Cyd"));
                        return asOfNow.findFirst().orElseThrow().value().upper;
                    });
            for (var read : reads) {
                Handle<OldCabin> cabin = now.allocate(NewCabin.class, new NewCabin(ANN, List.of(), 0))
                        .as(OldCabin.class);
                map.put(old, "k", cabin);
                Handle<OldCabin> copy = old.transact(tx -> {
                    tx.set(cabin, OldCabin.UPPER, new OldFare("Anne"));
                    return tx.create(new OldCabin(read.apply(tx, cabin), List.of()));
                });
                assertEquals(new NewFare("Anne", 500), now.get(copy.as(NewCabin.class)).upper);
            }
        }
    }

    @Test
    void thousandsOfSetsMayWaitForOneReading() {
        Handle<NewCabin> cabin = now.allocate(NewCabin.class, new NewCabin(ANN, List.of(), 0));
        old.transactAsync(tx -> {
                    Handle<OldCabin> same = cabin.as(OldCabin.class);
                    for (int i = 1000; i <= 5000; i++) tx.set(same, OldCabin.UPPER, new OldFare("no. " + i));
                    return tx.getAsync(same, OldCabin.UPPER);
                })
                .join();
        assertEquals(new NewFare("no. 5000", 500), now.get(cabin).upper);
    }

    @HeapName("Quay")
    record OldQuay(String name, long berths, Set<String> cranes) {
        OldQuay(String name, long berths) {
            this(name, berths, Set.of());
        }
    }

    @HeapName("Quay")
    @Retired(position = 2, field = "long berths")
    record NewQuay(
            String name, Set<String> cranes, @Nullable Long depth) {
        NewQuay(String name) {
            this(name, Set.of(), null);
        }
    }

    @HeapName("Rota")
    record OldRota(List<OldQuay> calls, Set<OldQuay> seen) {
        static final Field<OldRota, List<OldQuay>> CALLS = Field.of(OldRota::calls);
    }

    @HeapName("Rota")
    record NewRota(List<NewQuay> calls, Set<NewQuay> seen) {
        static final Field<NewRota, List<NewQuay>> CALLS = Field.of(NewRota::calls);
        static final Field<NewRota, Set<NewQuay>> SEEN = Field.of(NewRota::seen);
    }

    @Test
    void unchangedElementsKeepARetiredComponentAndChangedOnesAreNotRefused() {
        OldQuay hull = new OldQuay("Hull", 4);
        OldQuay oslo = new OldQuay("Oslo", 7);
        Handle<OldRota> rota = old.allocate(OldRota.class, new OldRota(List.of(hull, oslo), Set.of()));
        Handle<NewRota> same = rota.as(NewRota.class);
        now.set(same, NewRota.CALLS, now.get(same).calls.reversed());
        assertEquals(List.of(oslo, hull), old.get(rota).calls);
        now.set(same, NewRota.CALLS, List.of(new NewQuay("Hull"), new NewQuay("Kiel")));
        assertEquals(List.of(hull, new OldQuay("Kiel", 0)), old.get(rota).calls);
    }

    @Test
    void aSetKeepsElementsThatDifferOnlyInARetiredComponent() {
        Set<OldQuay> twins = Set.of(new OldQuay("Hull", 4), new OldQuay("Hull", 7));
        Handle<OldRota> rota = old.allocate(OldRota.class, new OldRota(List.of(), twins));
        Handle<NewRota> same = rota.as(NewRota.class);
        now.set(same, NewRota.SEEN, now.get(same).seen);
        assertEquals(twins, old.get(rota).seen);
    }

    @Test
    void anElementIsUnchangedThoughItsSetIsInAnotherOrderOrItsRetiredNumberReadsAsZero() {
        NewQuay deep = new NewQuay("Hull", new LinkedHashSet<>(List.of("a", "b")), 12L);
        Handle<NewRota> rota = now.allocate(NewRota.class, new NewRota(List.of(deep), Set.of()));
        OldQuay equal = new OldQuay("Hull", 0, new LinkedHashSet<>(List.of("b", "a")));
        old.set(rota.as(OldRota.class), OldRota.CALLS, List.of(equal));
        assertEquals(List.of(deep), now.get(rota).calls);
    }
}

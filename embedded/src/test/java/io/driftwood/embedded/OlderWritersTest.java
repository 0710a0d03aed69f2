package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An older program's write keeps what a newer one has stored, or is refused. */
@WithDriftwood
class OlderWritersTest {
    private static final Duration WAIT = Duration.ofSeconds(30);

    record Permit(String number) {}

    /** The program as it was. */
    interface Old {
        @HeapName("Cargo")
        record Cargo(long kg) {}

        @HeapName("Stop")
        record Stop(String port) {}

        @HeapName("Trip")
        record Trip(
                Old.Stop first,
                List<Old.Stop> stops,
                Map<String, Old.Stop> byName,
                Set<Old.Stop> seen,
                float knots,
                long id) {
            static final Field<Trip, Old.Stop> FIRST = Field.of(Trip::first);
            static final Field<Trip, List<Old.Stop>> STOPS = Field.of(Trip::stops);
            static final Field<Trip, Map<String, Old.Stop>> BY_NAME = Field.of(Trip::byName);
            static final Field<Trip, Set<Old.Stop>> SEEN = Field.of(Trip::seen);
            static final Field<Trip, Float> KNOTS = Field.of(Trip::knots);

            Trip withId(long next) {
                return new Trip(first, stops, byName, seen, knots, next);
            }
        }

        @HeapName("State")
        sealed interface State {}

        @HeapName("Booked")
        record Booked(long day) implements Old.State {}

        @HeapName("Sailed")
        record Sailed(long day) implements Old.State {}

        @HeapName("Job")
        record Job(Optional<Old.State> state) {
            static final Field<Job, Optional<Old.State>> STATE = Field.of(Job::state);
        }

        @HeapName("Label")
        record Label(byte[] code, @Nullable Handle<Permit> by) {}

        @HeapName("Parcel")
        record Parcel(Old.Label label, List<Old.Label> earlier) {
            static final Field<Parcel, Old.Label> LABEL = Field.of(Parcel::label);
            static final Field<Parcel, List<Old.Label>> EARLIER = Field.of(Parcel::earlier);
        }

        @Immutable
        @HeapName("Crate")
        record Crate(String owner) {
            static final Index<Old.Crate, String> BY_OWNER = Index.of("owner", String.class, Old.Crate::owner);
        }
    }

    /** The program as it has become. */
    interface New {
        @HeapName("Cargo")
        record Cargo(long kg, String hazard, Handle<Permit> permit, List<Handle<Permit>> more, int level) {}

        @HeapName("Stop")
        record Stop(String port, @Nullable Handle<Permit> permit) {}

        @HeapName("Trip")
        record Trip(
                New.Stop first,
                List<New.Stop> stops,
                Map<String, New.Stop> byName,
                Set<New.Stop> seen,
                double knots,
                long id) {}

        @HeapName("State")
        sealed interface State {}

        @HeapName("Booked")
        record Booked(long day, @Nullable String agent) implements New.State {}

        @HeapName("Sailed")
        record Sailed(long day) implements New.State {}

        @HeapName("Seized")
        record Seized(String by) implements New.State {}

        @HeapName("Job")
        record Job(Optional<New.State> state) {}

        @HeapName("Label")
        record Label(
                byte[] code,
                @Nullable Handle<Permit> by,
                @Nullable String note) {}

        @HeapName("Parcel")
        record Parcel(New.Label label, List<New.Label> earlier) {}

        @Immutable
        @HeapName("Crate")
        record Crate(String owner, String seal) {
            static final Index<New.Crate, String> BY_OWNER = Index.of("owner", String.class, New.Crate::owner);
            static final Index<New.Crate, String> BY_SEAL = Index.of("seal", String.class, New.Crate::seal);
        }
    }

    private final Schema older;
    private final Schema newer;
    private final TypedScope old;
    private final TypedScope now;
    private final Handle<Permit> permit;
    private final New.Stop hull;
    private final New.Stop oslo;

    OlderWritersTest(Driftwood heap) {
        older = Schema.declare(heap, Old.Cargo.class, Old.Trip.class, Old.Job.class, Old.Crate.class, Old.Parcel.class);
        newer = Schema.declare(heap, New.Cargo.class, New.Trip.class, New.Job.class, New.Crate.class, New.Parcel.class);
        old = older.scope();
        now = newer.scope();
        permit = now.allocate(Permit.class, new Permit("P-1"));
        hull = new New.Stop("Hull", permit);
        oslo = new New.Stop("Oslo", now.allocate(Permit.class, new Permit("P-2")));
    }

    @AfterEach
    void close() {
        old.close();
        now.close();
    }

    private New.Cargo cargo(long kg) {
        return new New.Cargo(kg, "UN1203", permit, List.of(permit), 3);
    }

    @Test
    void everyWayToReplaceAMapsValueKeepsTheAddedFields() {
        try (var map = HeapMap.create(newer, String.class, New.Cargo.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Cargo.class)) {
            List<Consumer<Old.Cargo>> ways = List.of(
                    value -> oldMap.update(old, "k", was -> value),
                    value -> oldMap.put(old, "k", value),
                    value -> old.update(tx -> oldMap.put(tx, "k", value)),
                    value -> old.update(tx -> {
                        oldMap.put(tx, "k", new Old.Cargo(0));
                        oldMap.put(tx, "k", value);
                    }),
                    value -> old.update(tx ->
                            oldMap.put(tx, "k", tx.createInPlaceOf(requireNonNull(oldMap.handle(tx, "k")), value))));
            for (Consumer<Old.Cargo> way : ways) {
                map.put(now, "k", cargo(5));
                way.accept(new Old.Cargo(6));
                assertEquals(cargo(6), map.get(now, "k"));
                for (var node : newer.heap().nodes()) {
                    map.put(now, "k", now.allocate(Place.onNode(node.id()), New.Cargo.class, cargo(5)));
                    way.accept(new Old.Cargo(7));
                    assertEquals(cargo(7), map.get(now, "k"));
                }
            }
            oldMap.remove(old, "k");
            oldMap.put(old, "k", new Old.Cargo(8));
            assertEquals("", requireNonNull(map.get(now, "k")).hazard());
        }
    }

    @Test
    void soDoesAListsUpdate() {
        try (var list = HeapList.create(newer, New.Cargo.class);
                var oldList = HeapList.open(older, list.ref(), Old.Cargo.class)) {
            list.add(now, cargo(5));
            oldList.update(old, 0, was -> new Old.Cargo(requireNonNull(was).kg() + 1));
            assertEquals(cargo(6), list.get(now, 0));
        }
    }

    private New.Trip trip(long id) {
        Set<New.Stop> seen = new LinkedHashSet<>(List.of(hull, oslo));
        return new New.Trip(hull, List.of(hull, oslo), Map.of("home", hull), seen, 0.1, id);
    }

    @Test
    void nestedValuesAndWidenedNumbersComeThroughAnUpdateWhole() {
        try (var map = HeapMap.create(newer, String.class, New.Trip.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Trip.class)) {
            map.put(now, "k", trip(1));
            oldMap.update(old, "k", was -> requireNonNull(was).withId(2));
            assertEquals(trip(2), map.get(now, "k"));
            oldMap.put(old, "k", requireNonNull(oldMap.get(old, "k")).withId(3));
            assertEquals(trip(3), map.get(now, "k"));

            oldMap.set(old, "k", Old.Trip.FIRST, new Old.Stop("Kiel"));
            assertEquals(
                    new New.Stop("Kiel", permit),
                    requireNonNull(map.get(now, "k")).first());
            old.update(tx -> {
                oldMap.set(tx, "k", Old.Trip.FIRST, new Old.Stop("Riga"));
                oldMap.update(tx, "k", was -> requireNonNull(was).withId(4));
                oldMap.set(tx, "k", Old.Trip.FIRST, new Old.Stop("Hull"));
            });
            assertEquals(trip(4), map.get(now, "k"));
        }
    }

    @Test
    void everyWayToSetANestedRecordKeepsItsAddedFields() {
        Handle<New.Trip> trip = now.allocate(New.Trip.class, trip(1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        List<Consumer<Old.Stop>> ways = List.of(
                stop -> old.set(same, Old.Trip.FIRST, stop),
                stop -> old.update(tx -> {
                    tx.set(same, Old.Trip.FIRST, new Old.Stop("first"));
                    tx.set(same, Old.Trip.FIRST, stop);
                    assertEquals(stop, tx.get(same).first());
                }),
                stop -> old.update(tx -> {
                    tx.get(same);
                    tx.set(same, Old.Trip.FIRST, stop);
                }),
                stop -> old.transactAsync(tx -> {
                            tx.set(same, Old.Trip.FIRST, stop);
                            return completedFuture(true);
                        })
                        .join());
        for (int i = 0; i < ways.size(); i++) {
            ways.get(i).accept(new Old.Stop("port " + i));
            assertEquals(new New.Stop("port " + i, permit), now.get(trip).first());
        }
    }

    @Test
    void aWidenedNumberKeepsItsDigitsUntilAnotherIsWritten() {
        Handle<New.Trip> trip = now.allocate(New.Trip.class, trip(1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        old.set(same, Old.Trip.KNOTS, old.get(same).knots());
        assertTrue(old.compareAndSet(same, Old.Trip.KNOTS, 0.1f, 0.1f));
        assertEquals(0.1, now.get(trip).knots());
        old.set(same, Old.Trip.KNOTS, 0.5f);
        assertEquals(0.5, now.get(trip).knots());
    }

    @Test
    void elementsCanBeAddedMovedAndRemovedButNotChangedBlind() {
        Handle<New.Trip> trip = now.allocate(New.Trip.class, trip(1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        Old.Stop kiel = new Old.Stop("Kiel");
        old.set(same, Old.Trip.STOPS, List.of(new Old.Stop("Oslo"), kiel, new Old.Stop("Hull")));
        assertEquals(
                List.of(oslo, new New.Stop("Kiel", null), hull), now.get(trip).stops());
        old.set(same, Old.Trip.STOPS, List.of(new Old.Stop("Hull")));
        assertEquals(List.of(hull), now.get(trip).stops());
        old.set(same, Old.Trip.BY_NAME, Map.of("home", kiel));
        assertEquals(Map.of("home", new New.Stop("Kiel", permit)), now.get(trip).byName());

        New.Trip before = now.get(trip);
        var refusal = assertThrows(WrongTypeException.class, () -> old.set(same, Old.Trip.STOPS, List.of(kiel)));
        assertTrue(String.valueOf(refusal.getMessage()).startsWith("Trip.stops cannot be written"));
        assertThrows(WrongTypeException.class, () -> old.set(same, Old.Trip.BY_NAME, Map.of("away", kiel)));
        assertEquals(before, now.get(trip));
    }

    @Test
    void aTransactionMayRemoveOneElementAndThenAddAnother() {
        Handle<New.Trip> trip = now.allocate(New.Trip.class, trip(1));
        old.update(tx -> {
            tx.set(trip.as(Old.Trip.class), Old.Trip.STOPS, List.of(new Old.Stop("Oslo")));
            tx.set(trip.as(Old.Trip.class), Old.Trip.STOPS, List.of(new Old.Stop("Oslo"), new Old.Stop("Kiel")));
        });
        assertEquals(List.of(oslo, new New.Stop("Kiel", null)), now.get(trip).stops());
    }

    @Test
    void oneOfTwoEqualElementsCanBeRemovedButNotChangedBlind() {
        List<New.Stop> twins = List.of(hull, hull);
        Handle<New.Trip> trip = now.allocate(New.Trip.class, new New.Trip(hull, twins, Map.of(), Set.of(), 0, 1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        assertThrows(
                WrongTypeException.class,
                () -> old.set(same, Old.Trip.STOPS, List.of(new Old.Stop("Hull"), new Old.Stop("Kiel"))));
        assertEquals(twins, now.get(trip).stops());
        old.set(same, Old.Trip.STOPS, List.of(new Old.Stop("Hull")));
        assertEquals(List.of(hull), now.get(trip).stops());
    }

    /** A string that is missing reads as empty, so a null one has to be kept. */
    @Test
    void anAddedStringThatIsNullStaysNullAndRefusesNothing() {
        New.Label label = new New.Label(new byte[] {1}, null, null);
        try (var map = HeapMap.create(newer, String.class, New.Parcel.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Parcel.class)) {
            map.put(now, "k", new New.Parcel(label, List.of(label)));
            oldMap.update(old, "k", was -> was);
            Old.Label other = new Old.Label(new byte[] {2}, null);
            oldMap.set(old, "k", Old.Parcel.LABEL, other);
            New.Parcel kept = requireNonNull(map.get(now, "k"));
            assertNull(kept.label().note());
            assertNull(kept.earlier().get(0).note());

            oldMap.set(old, "k", Old.Parcel.EARLIER, List.of(other));
            assertEquals(2, requireNonNull(map.get(now, "k")).earlier().get(0).code()[0]);
        }
        Handle<New.Job> job = now.allocate(New.Job.class, new New.Job(Optional.of(new New.Booked(1, null))));
        old.set(job.as(Old.Job.class), Old.Job.STATE, Optional.of(new Old.Sailed(2)));
        assertEquals(Optional.of(new New.Sailed(2)), now.get(job).state());
    }

    @Test
    void aFieldIsSetToWhatItsValueWasAtTheCall() {
        Handle<New.Parcel> parcel =
                now.allocate(New.Parcel.class, new New.Parcel(new New.Label(new byte[0], null, "fragile"), List.of()));
        old.update(tx -> {
            byte[] buffer = {1};
            tx.set(parcel.as(Old.Parcel.class), Old.Parcel.LABEL, new Old.Label(buffer, null));
            buffer[0] = 2;
        });
        assertEquals(1, now.get(parcel).label().code()[0]);
        assertEquals("fragile", now.get(parcel).label().note());
    }

    @Test
    void aMessageThatIsPassedOnKeepsItsAddedFields() throws InterruptedException {
        Ref in = now.raw().openChannel(Place.anywhere(), 1);
        Ref out = now.raw().openChannel(Place.anywhere(), 1);
        now.send(in, cargo(5));
        old.update(tx -> tx.send(out, tx.receive(in, Old.Cargo.class, WAIT).orElseThrow()));
        assertEquals(Optional.of(cargo(5)), now.receive(out, New.Cargo.class, WAIT));
    }

    @Test
    void soDoesOneThatAScopeReceivesOrLeases() throws InterruptedException {
        Ref in = now.raw().openChannel(Place.anywhere(), 1);
        Ref out = now.raw().openChannel(Place.anywhere(), 1);
        now.send(in, cargo(5));
        old.send(out, old.receive(in, Old.Cargo.class, WAIT).orElseThrow());
        assertEquals(Optional.of(cargo(5)), now.receive(out, New.Cargo.class, WAIT));

        now.send(in, trip(1));
        var lease = old.lease(in, Old.Trip.class, WAIT, WAIT).orElseThrow();
        old.update(tx -> {
            tx.acknowledge(lease);
            tx.send(out, lease.message());
        });
        assertEquals(Optional.of(trip(1)), now.receive(out, New.Trip.class, WAIT));
    }

    @Test
    void aValueThatMovesToAnotherKeyOrAListKeepsItsOwnAddedFields() {
        try (var map = HeapMap.create(newer, String.class, New.Cargo.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Cargo.class);
                var list = HeapList.create(newer, New.Cargo.class);
                var oldList = HeapList.open(older, list.ref(), Old.Cargo.class)) {
            New.Cargo other = new New.Cargo(5, "", requireNonNull(oslo.permit()), List.of(), 9);
            map.put(now, "a", cargo(5));
            map.put(now, "taken", other);
            map.put(now, "taken too", other);
            old.update(tx -> {
                Old.Cargo moved = requireNonNull(oldMap.get(tx, "a"));
                oldMap.remove(tx, "a");
                oldMap.put(tx, "b", moved);
                oldMap.remove(tx, "taken");
                oldMap.put(tx, "taken", moved);
                oldList.add(tx, moved);
            });
            Old.Cargo read = requireNonNull(oldMap.get(old, "b"));
            oldMap.put(old, "c", read);
            assertRefused("other newer data", () -> oldMap.put(old, "taken too", read));
            assertEquals(other, map.get(now, "taken too"));
            map.put(now, "taken too", cargo(6));
            oldMap.put(old, "taken too", read);
            oldList.add(old, read);
            for (String key : List.of("b", "c", "taken", "taken too")) assertEquals(cargo(5), map.get(now, key));
            for (int i = 0; i < 2; i++) assertEquals(cargo(5), list.get(now, i));

            oldMap.put(old, "equal", new Old.Cargo(5));
            assertEquals("", requireNonNull(map.get(now, "equal")).hazard());
        }
    }

    @Test
    void everyWayToMakeAnObjectOfARecordThatWasReadKeepsTheRest() {
        checkCopies(New.Cargo.class, cargo(5), Old.Cargo.class);
        checkCopies(New.Trip.class, trip(1), Old.Trip.class);
        checkCopies(New.Trip.class, new New.Trip(hull, List.of(hull, hull), Map.of(), Set.of(), 0, 1), Old.Trip.class);
        checkCopies(New.Job.class, new New.Job(Optional.of(new New.Booked(1, "Ann"))), Old.Job.class);
    }

    private <N extends Record, O extends Record> void checkCopies(Class<N> type, N value, Class<O> oldType) {
        Handle<O> original = now.allocate(type, value).as(oldType);
        List<Function<O, Handle<O>>> ways = List.of(
                read -> old.allocate(oldType, read),
                read -> old.transact(tx -> tx.create(read)),
                read -> old.transact(tx -> tx.create(tx.get(tx.create(read)))),
                read -> old.transact(tx -> tx.createInPlaceOf(original, read)),
                read -> old.transact(tx -> {
                    Handle<O> declared = tx.declare(oldType);
                    tx.define(declared, read);
                    return declared;
                }));
        for (var way : ways)
            assertEquals(value, now.get(way.apply(old.get(original)).as(type)));
    }

    @Test
    void aNestedRecordKeepsItsAddedFieldsInAnotherFieldOrHolder() {
        Handle<New.Trip> trip = now.allocate(New.Trip.class, trip(1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        Old.Stop read = old.get(same).stops().get(1);
        assertRefused("other newer data", () -> old.set(same, Old.Trip.FIRST, read));
        old.set(same, Old.Trip.FIRST, null);
        old.set(same, Old.Trip.FIRST, read);
        assertEquals(oslo, now.get(trip).first());

        Handle<Old.Trip> made = old.allocate(
                Old.Trip.class,
                new Old.Trip(new Old.Stop("Kiel"), List.of(read), Map.of("k", read), Set.of(read), 0, 2));
        old.update(tx -> {
            tx.set(made, Old.Trip.FIRST, read);
            tx.set(made, Old.Trip.FIRST, new Old.Stop("Riga"));
        });
        assertEquals(
                new New.Trip(new New.Stop("Riga", oslo.permit()), List.of(oslo), Map.of("k", oslo), Set.of(oslo), 0, 2),
                now.get(made.as(New.Trip.class)));
    }

    @Test
    void elementsThatLookAlikeEachKeepTheirOwnAddedFields() {
        New.Stop twin = new New.Stop("Hull", oslo.permit());
        Handle<New.Trip> trip =
                now.allocate(New.Trip.class, new New.Trip(hull, List.of(hull, twin), Map.of(), Set.of(), 0, 1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        old.set(same, Old.Trip.STOPS, old.get(same).stops().reversed());
        assertEquals(List.of(twin, hull), now.get(trip).stops());
        old.set(same, Old.Trip.STOPS, List.of(old.get(same).stops().get(1), new Old.Stop("Hull")));
        assertEquals(List.of(hull, twin), now.get(trip).stops());
    }

    @Test
    void aCopyThatCannotKeepTheRestIsRefused() {
        Handle<Old.Cargo> cargo = now.allocate(New.Cargo.class, cargo(5)).as(Old.Cargo.class);
        Handle<Old.Trip> trip = now.allocate(New.Trip.class, trip(1)).as(Old.Trip.class);
        Old.Cargo ofClosedScope;
        Old.Stop nestedOfClosedScope;
        try (TypedScope brief = older.scope()) {
            ofClosedScope = brief.get(cargo);
            nestedOfClosedScope = brief.get(trip).stops().get(1);
        }
        assertRefused("Read it again", () -> old.allocate(Old.Cargo.class, ofClosedScope));
        assertRefused("Read it again", () -> old.set(trip, Old.Trip.FIRST, nestedOfClosedScope));
        assertRefused(
                "Keep it nested",
                () -> old.allocate(Old.Stop.class, old.get(trip).first()));
        Old.Stop object = old.get(now.allocate(New.Stop.class, oslo).as(Old.Stop.class));
        assertRefused("Store its handle", () -> old.set(trip, Old.Trip.FIRST, object));
        assertEquals(trip(1), now.get(trip.as(New.Trip.class)));

        Set<New.Stop> twins = Set.of(hull, new New.Stop("Hull", oslo.permit()));
        Handle<New.Trip> crowded = now.allocate(New.Trip.class, new New.Trip(hull, List.of(), Map.of(), twins, 0, 1));
        assertRefused("differ only", () -> old.allocate(Old.Trip.class, old.get(crowded.as(Old.Trip.class))));
    }

    private static void assertRefused(String advice, Runnable write) {
        String message = String.valueOf(
                assertThrows(WrongTypeException.class, write::run).getMessage());
        assertTrue(message.contains(advice), message);
    }

    @Test
    void aRestWithoutHandlesOutlastsItsScope() {
        New.Crate crate = new New.Crate("Ann", "S-1");
        Old.Crate read;
        try (TypedScope brief = older.scope()) {
            read = brief.get(now.allocate(New.Crate.class, crate).as(Old.Crate.class));
        }
        assertEquals(crate, now.get(old.allocate(Old.Crate.class, read).as(New.Crate.class)));
    }

    @Test
    void theRestLastsAsLongAsItsRecordAndNoLonger() throws InterruptedException {
        Handle<Old.Trip> trip = now.allocate(New.Trip.class, trip(1)).as(Old.Trip.class);
        Old.Trip kept = old.get(trip);
        New.Label label = new New.Label(new byte[0], permit, "fragile");
        Handle<Old.Parcel> parcel =
                now.allocate(New.Parcel.class, new New.Parcel(label, List.of())).as(Old.Parcel.class);
        var handleInOrigin =
                new WeakReference<>(requireNonNull(old.get(parcel).label().by()).ref());
        for (long end = System.nanoTime() + WAIT.toNanos(); !handleInOrigin.refersTo(null); Thread.sleep(50)) {
            assertTrue(System.nanoTime() < end, "a record that has gone still keeps its handles");
            System.gc();
        }
        assertEquals(trip(1), now.get(old.allocate(Old.Trip.class, kept).as(New.Trip.class)));
    }

    @Test
    void aMessageCanBePassedOnAsADraft() throws InterruptedException {
        Ref in = now.raw().openChannel(Place.anywhere(), 1);
        Ref out = now.raw().openChannel(Place.anywhere(), 1);
        now.send(in, cargo(5));
        old.update(tx ->
                tx.raw().send(out, tx.raw().receive(in, WAIT).orElseThrow().asDraft()));
        assertEquals(Optional.of(cargo(5)), now.receive(out, New.Cargo.class, WAIT));
    }

    @Test
    void aSetWhoseElementsLookAlikeToTheWriterIsNotShrunk() {
        Set<New.Stop> twins = Set.of(hull, new New.Stop("Hull", oslo.permit()));
        Handle<New.Trip> trip = now.allocate(New.Trip.class, new New.Trip(hull, List.of(), Map.of(), twins, 0, 1));
        Handle<Old.Trip> same = trip.as(Old.Trip.class);
        assertThrows(
                WrongTypeException.class,
                () -> old.set(same, Old.Trip.SEEN, old.get(same).seen()));
        assertEquals(twins, now.get(trip).seen());
    }

    @Test
    void anotherRecordOfASealedInterfaceReplacesOnlyWhatTheWriterKnowsWhole() {
        try (var map = HeapMap.create(newer, String.class, New.State.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.State.class)) {
            for (New.State state : List.of(new New.Booked(1, "Ann"), new New.Seized("customs"))) {
                map.put(now, "k", state);
                assertThrows(WrongTypeException.class, () -> oldMap.put(old, "k", new Old.Sailed(2)));
                assertEquals(state, map.get(now, "k"));

                Handle<New.Job> job = now.allocate(New.Job.class, new New.Job(Optional.of(state)));
                assertThrows(
                        WrongTypeException.class,
                        () -> old.set(job.as(Old.Job.class), Old.Job.STATE, Optional.of(new Old.Sailed(2))));
                assertEquals(Optional.of(state), now.get(job).state());
                old.set(job.as(Old.Job.class), Old.Job.STATE, Optional.empty());
                assertFalse(now.get(job).state().isPresent());
            }
            map.put(now, "k", new New.Sailed(1));
            oldMap.put(old, "k", new Old.Booked(2));
            assertEquals(new New.Booked(2, ""), map.get(now, "k"));
        }
    }

    @Test
    void anIndexedValueKeepsItsFieldsAndItsKeyInAnIndexThatTheWriterLacks() {
        try (var map = HeapMap.create(newer, String.class, New.Crate.class, New.Crate.BY_OWNER);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Crate.class, Old.Crate.BY_OWNER)) {
            map.put(now, "k", new New.Crate("Ann", "S-1"));
            oldMap.put(old, "k", new Old.Crate("Bob"));
            assertEquals(
                    List.of(new New.Crate("Bob", "S-1")),
                    map.find(now, New.Crate.BY_OWNER, "Bob")
                            .map(it -> it.value())
                            .toList());

            var sealed = HeapMap.open(newer, map.ref(), String.class, New.Crate.class, New.Crate.BY_SEAL);
            oldMap.put(old, "k", new Old.Crate("Cyd"));
            var found = sealed.find(now, New.Crate.BY_SEAL, "S-1").map(it -> it.value());
            assertEquals(List.of(new New.Crate("Cyd", "S-1")), found.toList());
        }
    }
}

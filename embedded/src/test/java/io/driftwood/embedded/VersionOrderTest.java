package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two versions work side by side, whichever of them a heap has heard of first. */
@WithDriftwood
class VersionOrderTest {
    interface Old {
        @HeapName("State")
        enum State {
            OPEN
        }

        @HeapName("Order")
        record Order(int slots, Old.State state) {}

        /** Its components could be taken for a name and a record. */
        @HeapName("Dry")
        record Dry(String kind, List<Long> kg) {}

        @HeapName("Deck")
        record Deck(Map<String, Old.Dry> bays) {}

        @HeapName("Booking")
        record Booking(
                Old.@Nullable Dry cargo,
                List<Old.Deck> decks,
                @Nullable Handle<Old.Dry> spare) {
            static final Field<Old.Booking, Old.Dry> CARGO = Field.of(Old.Booking::cargo);
        }
    }

    interface New {
        @HeapName("State")
        enum State {
            LIFTED,
            OPEN
        }

        @HeapName("Order")
        record Order(long slots, New.State state, String note) {
            static final Field<New.Order, String> NOTE = Field.of(New.Order::note);
        }

        sealed interface Cargo {}

        @HeapName("Dry")
        record Dry(String kind, List<Long> kg) implements Cargo {}

        @HeapName("Reefer")
        record Reefer(long celsius) implements Cargo {}

        @HeapName("Deck")
        record Deck(Map<String, Cargo> bays) {}

        @HeapName("Booking")
        record Booking(
                @Nullable Cargo cargo,
                List<New.Deck> decks,
                @Nullable Handle<Cargo> spare) {
            static final Field<New.Booking, Cargo> CARGO = Field.of(New.Booking::cargo);
        }
    }

    @Test
    void anOlderProgramStartsWhereANewerDeclaredFirst(Driftwood heap) {
        Schema newer = Schema.declare(heap, New.Order.class);
        Schema older = Schema.declare(heap, Old.Order.class);
        try (TypedScope old = older.scope();
                TypedScope now = newer.scope();
                var map = HeapMap.create(newer, String.class, New.Order.class);
                var oldMap = HeapMap.open(older, map.ref(), String.class, Old.Order.class)) {
            Old.Order order = new Old.Order(1, Old.State.OPEN);
            for (Handle<Old.Order> made :
                    List.of(old.allocate(Old.Order.class, order), old.transact(tx -> tx.create(order)))) {
                now.set(made.as(New.Order.class), New.Order.NOTE, "rush");
                assertEquals(new New.Order(1, New.State.OPEN, "rush"), now.get(made.as(New.Order.class)));
            }
            map.put(now, "k", new New.Order(5, New.State.OPEN, "rush"));
            oldMap.put(old, "k", order);
            assertEquals(new New.Order(1, New.State.OPEN, "rush"), map.get(now, "k"));
        }
    }

    @Test
    @KnownBug("older-float-declares-second")
    void soDoesOneThatHasAFloatForADouble(Driftwood heap) {
        @HeapName("Scale")
        record Newer(double kilos) {}
        @HeapName("Scale")
        record Older(float kilos) {}
        Schema.declare(heap, Newer.class);
        assertDoesNotThrow(() -> Schema.declare(heap, Older.class));
    }

    @Test
    void aDeclarationThatIsNeitherEarlierNorLaterIsRefused(Driftwood heap) {
        @HeapName("Tug")
        record First(int crew, long pull) {}
        @HeapName("Tug")
        record Later(int crew, long pull, long fuel) {}
        @HeapName("Tug")
        record WiderButShorter(long crew) {}
        @HeapName("Tug")
        record WiderAndNarrower(long crew, int pull) {}
        @HeapName("Tug")
        record NarrowerButLonger(int crew, int pull, long fuel) {}
        @HeapName("Tug")
        record NarrowsALaterField(int crew, long pull, int fuel, long age) {}

        Schema.declare(heap, First.class);
        Schema.declare(heap, Later.class);
        for (Class<?> wrong : List.of(
                WiderButShorter.class, WiderAndNarrower.class, NarrowerButLonger.class, NarrowsALaterField.class))
            assertThrows(DeclarationException.class, () -> Schema.declare(heap, wrong));
    }

    @Test
    void aNestedRecordBecomesOneOfSeveral(Driftwood heap) {
        Schema older = Schema.declare(heap, Old.Booking.class);
        checkBookings(older, Schema.declare(heap, New.Booking.class));
    }

    @Test
    void andSoItDoesIfTheSealedInterfaceWasDeclaredFirst() {
        try (EmbeddedCluster own = EmbeddedCluster.start()) {
            Schema newer = Schema.declare(own.connect(), New.Booking.class);
            checkBookings(Schema.declare(newer.heap(), Old.Booking.class), newer);
        }
    }

    private static void checkBookings(Schema older, Schema newer) {
        try (Scope scope = older.heap().scope()) {
            TypedScope old = older.in(scope);
            TypedScope now = newer.in(scope);
            Old.Dry oldDry = new Old.Dry("Reefer", List.of(4L));
            New.Dry dry = new New.Dry("Reefer", List.of(4L));
            Handle<Old.Dry> spare = old.allocate(Old.Dry.class, oldDry);
            var oldBooking = new Old.Booking(oldDry, List.of(new Old.Deck(Map.of("aft", oldDry))), spare);
            var booking = new New.Booking(dry, List.of(new New.Deck(Map.of("aft", dry))), spare.as(New.Cargo.class));
            assertEquals(
                    booking, now.get(old.allocate(Old.Booking.class, oldBooking).as(New.Booking.class)));
            assertEquals(dry, now.get(requireNonNull(booking.spare)));
            Handle<New.Booking> made = now.transact(tx -> tx.create(booking));
            Handle<Old.Booking> same = made.as(Old.Booking.class);
            assertEquals(oldBooking, old.get(same));

            now.set(made, New.Booking.CARGO, new New.Reefer(4));
            assertThrows(WrongTypeException.class, () -> old.get(same));
            assertThrows(WrongTypeException.class, () -> old.set(same, Old.Booking.CARGO, oldDry));
            assertEquals(new New.Reefer(4), now.transact(tx -> tx.get(made, New.Booking.CARGO)));
            old.set(same, Old.Booking.CARGO, null);
            old.set(same, Old.Booking.CARGO, oldDry);
            assertEquals(booking, now.get(made));
        }
    }

    @Test
    void anOlderProgramOpensCollectionsOfASealedInterfaceThatItHasNeverHeardOf(Driftwood heap) {
        Schema older = Schema.declare(heap, Old.Deck.class);
        Schema newer = Schema.declare(heap, New.Cargo.class);
        try (TypedScope old = older.scope();
                TypedScope now = newer.scope();
                var map = HeapMap.open(newer, "monday", String.class, New.Cargo.class);
                var list = HeapList.open(newer, "log", New.Cargo.class);
                var oldMap = HeapMap.open(older, "monday", String.class, Old.Dry.class);
                var oldList = HeapList.open(older, "log", Old.Dry.class)) {
            map.put(now, "k", new New.Dry("coal", List.of()));
            list.add(now, new New.Dry("coal", List.of()));
            assertEquals(new Old.Dry("coal", List.of()), oldMap.get(old, "k"));
            assertEquals(new Old.Dry("coal", List.of()), oldList.get(old, 0));
            assertThrows(DeclarationException.class, () -> HeapMap.open(older, "monday", String.class, Old.Deck.class));
        }
    }

    @Test
    void aVersionThatHasMoreOfANestedRecordCannotNarrowItsHolder(Driftwood heap) {
        @HeapName("Payer")
        record Payer(int number) {}
        @HeapName("Payer")
        record LongerPayer(int number, String mail) {}
        @HeapName("Payer")
        record WiderPayer(long number) {}
        @HeapName("Bill")
        record First(Payer payer, long total) {}
        @HeapName("Bill")
        record Earlier(Payer payer, int total) {}
        @HeapName("Bill")
        record NarrowsAndAdds(LongerPayer payer, int total) {}
        @HeapName("Bill")
        record NarrowsAndWidens(WiderPayer payer, int total) {}

        Schema.declare(heap, First.class);
        assertThrows(DeclarationException.class, () -> Schema.declare(heap, NarrowsAndAdds.class));
        assertThrows(DeclarationException.class, () -> Schema.declare(heap, NarrowsAndWidens.class));
        Schema.declare(heap, LongerPayer.class);
        assertThrows(DeclarationException.class, () -> Schema.declare(heap, NarrowsAndAdds.class));
        Schema.declare(heap, Earlier.class);
    }

    @HeapName("Stop")
    record FirstStop(String port) {}

    @HeapName("Trip")
    record FirstTrip(List<FirstStop> stops) {
        static final Field<FirstTrip, List<FirstStop>> STOPS = Field.of(FirstTrip::stops);
    }

    @Test
    void aProgramThatLacksTheComponentKeepsWhichOfTheSeveralItIs(Driftwood heap) {
        @HeapName("Stop")
        record SecondStop(String port, Old.Dry cargo) {}
        @HeapName("Stop")
        record ThirdStop(String port, New.Cargo cargo) {}
        @HeapName("Trip")
        record ThirdTrip(List<ThirdStop> stops) {}

        Schema first = Schema.declare(heap, FirstTrip.class);
        Schema.declare(heap, SecondStop.class);
        try (TypedScope old = first.scope();
                TypedScope now = Schema.declare(heap, ThirdTrip.class).scope()) {
            ThirdTrip trip = new ThirdTrip(List.of(new ThirdStop("Hull", new New.Reefer(7))));
            Handle<FirstTrip> stored = now.allocate(ThirdTrip.class, trip).as(FirstTrip.class);
            Handle<FirstTrip> copy = old.allocate(FirstTrip.class, Schema.copyOf(FirstTrip.class, old.get(stored)));
            old.set(stored, FirstTrip.STOPS, old.get(stored).stops);
            assertEquals(trip, now.get(copy.as(ThirdTrip.class)));
            assertEquals(trip, now.get(stored.as(ThirdTrip.class)));
        }
    }
}

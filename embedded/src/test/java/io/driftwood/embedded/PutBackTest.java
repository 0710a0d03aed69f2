package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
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
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A record that was read never replaces other newer data, unless the values only change places within one transaction. */
@WithDriftwood
class PutBackTest {
    @HeapName("Cargo")
    record OldCargo(long kg) {}

    @HeapName("Cargo")
    record Cargo(long kg, @Nullable String hazard) {}

    @HeapName("Order")
    record OldOrder(long slots, OldCargo cargo) {
        static final Field<OldOrder, OldCargo> CARGO = Field.of(OldOrder::cargo);
    }

    @HeapName("Order")
    record Order(long slots, Cargo cargo, String hazard) {
        static final Field<Order, Cargo> CARGO = Field.of(Order::cargo);

        Order(long slots, long kg, String hazard) {
            this(slots, new Cargo(kg, hazard), hazard);
        }
    }

    @HeapName("Hold")
    record OldHold(List<OldCargo> stack, Map<String, OldCargo> bays) {
        static final Field<OldHold, List<OldCargo>> STACK = Field.of(OldHold::stack);
        static final Field<OldHold, Map<String, OldCargo>> BAYS = Field.of(OldHold::bays);
    }

    @HeapName("Hold")
    record Hold(List<Cargo> stack, Map<String, Cargo> bays) {
        static final Field<Hold, List<Cargo>> STACK = Field.of(Hold::stack);
        static final Field<Hold, Map<String, Cargo>> BAYS = Field.of(Hold::bays);
    }

    private static final Order SAFE = new Order(4, 9, "none");
    private static final Order EXPLOSIVE = new Order(4, 9, "explosive");
    private static final Order OTHER = new Order(5, 7, "toxic");

    private final Schema older;
    private final Schema newer;
    private final TypedScope old;
    private final TypedScope now;
    private final HeapMap<String, OldOrder> oldOrders;
    private final HeapMap<String, Order> orders;

    PutBackTest(Driftwood heap) {
        older = Schema.declare(heap, OldOrder.class, OldHold.class);
        newer = Schema.declare(heap, Order.class, Hold.class);
        old = older.scope();
        now = newer.scope();
        oldOrders = HeapMap.create(older, String.class, OldOrder.class);
        orders = HeapMap.open(newer, oldOrders.ref(), String.class, Order.class);
    }

    @AfterEach
    void close() {
        oldOrders.close();
        orders.close();
        old.close();
        now.close();
    }

    private OldOrder stored(String key, Order order) {
        orders.put(now, key, order);
        return requireNonNull(oldOrders.get(old, key));
    }

    private static void assertRefused(Runnable write) {
        RuntimeException thrown = assertThrows(RuntimeException.class, write::run);
        assertInstanceOf(WrongTypeException.class, thrown instanceof CompletionException ? thrown.getCause() : thrown);
    }

    private Handle<OldOrder> handle() {
        return requireNonNull(oldOrders.handle(old, "k"));
    }

    @Test
    void everyWayToReadAndToWriteKeepsWhatHasBeenWrittenOrClearedSince() {
        List<Supplier<OldOrder>> reads = List.of(
                () -> requireNonNull(oldOrders.get(old, "k")),
                () -> requireNonNull(oldOrders.getAsync(old, "k").join()),
                () -> requireNonNull(
                        oldOrders.getAll(old, List.of("absent", "k")).get("k")),
                () -> oldOrders.stream(old).findAny().orElseThrow().value(),
                () -> old.transact(tx -> requireNonNull(oldOrders.get(tx, "k"))));
        List<Consumer<OldOrder>> writes = List.of(
                read -> oldOrders.put(old, "k", read),
                read -> oldOrders.put(old, "k", new OldOrder(read.slots, read.cargo)),
                read -> oldOrders.update(old, "k", was -> read),
                read -> oldOrders.putAsync(old, "k", read).join(),
                read -> oldOrders.putAll(old, Map.of("k", read)),
                read -> oldOrders.load(Stream.of(Map.entry("k", read)), saved -> {}),
                read -> oldOrders.set(old, "k", OldOrder.CARGO, read.cargo),
                read -> old.set(handle(), OldOrder.CARGO, read.cargo),
                read -> old.update(tx -> oldOrders.put(tx, "k", tx.createInPlaceOf(handle(), read))));
        for (List<String> hazards : List.of(List.of("none", "toxic"), List.of("toxic", ""), List.of("", "toxic"))) {
            for (Supplier<OldOrder> read : reads) {
                for (Consumer<OldOrder> write : writes) {
                    orders.put(now, "k", new Order(4, 9, hazards.get(0)));
                    OldOrder stale = read.get();
                    orders.put(now, "k", new Order(4, 8, hazards.get(1)));
                    assertRefused(() -> write.accept(stale));
                    assertEquals(new Order(4, 8, hazards.get(1)), orders.get(now, "k"));
                    orders.put(now, "k", new Order(4, 8, hazards.get(0)));
                    write.accept(stale);
                    assertEquals(new Order(4, 9, hazards.get(0)), orders.get(now, "k"));
                }
            }
        }
    }

    @Test
    void soDoesOneThatAnIndexHasFound() {
        @Immutable
        @HeapName("Crate")
        record OldCrate(long kg) {}
        @Immutable
        @HeapName("Crate")
        record Crate(long kg, String hazard) {}

        Index<OldCrate, Long> byWeight = Index.on("kg", Long.class, "kg");
        TypedScope early = Schema.declare(older.heap(), OldCrate.class).in(old.raw());
        TypedScope late = Schema.declare(older.heap(), Crate.class).in(now.raw());
        try (var indexed = HeapMap.create(early.schema(), String.class, OldCrate.class, byWeight);
                var crates = HeapMap.open(late.schema(), indexed.ref(), String.class, Crate.class)) {
            crates.put(late, "k", new Crate(9, "none"));
            OldCrate read =
                    indexed.find(early, byWeight, 9L).findAny().orElseThrow().value();
            crates.put(late, "k", new Crate(9, "explosive"));
            assertRefused(() -> indexed.put(early, "k", read));
            assertEquals(new Crate(9, "explosive"), crates.get(late, "k"));
        }
    }

    @Test
    void soDoesOneThatWasReadByAHandleOrUnderAnotherKey() {
        OldOrder byKey = stored("j", SAFE);
        orders.put(now, "k", SAFE);
        Handle<OldOrder> first = handle();
        OldOrder early = old.get(first);
        for (Order since : List.of(EXPLOSIVE, OTHER, new Order(5, 7, ""))) {
            orders.put(now, "k", since);
            for (OldOrder read : List.of(byKey, early, old.get(first))) {
                for (OldOrder stale : List.of(read, new OldOrder(4, read.cargo))) {
                    assertRefused(() -> oldOrders.put(old, "k", stale));
                    assertRefused(() -> old.update(tx -> oldOrders.put(tx, "k", stale)));
                    assertEquals(since, orders.get(now, "k"));
                }
            }
        }
    }

    @Test
    void andAListsElement() {
        try (var list = HeapList.create(newer, Order.class);
                var oldList = HeapList.open(older, list.ref(), OldOrder.class)) {
            list.add(now, SAFE);
            List<OldOrder> reads = List.of(
                    requireNonNull(oldList.get(old, 0)),
                    oldList.stream(old).findAny().orElseThrow().value());
            list.update(now, 0, was -> EXPLOSIVE);
            for (OldOrder read : reads) {
                assertRefused(() -> oldList.update(old, 0, was -> read));
                assertEquals(EXPLOSIVE, list.get(now, 0));
            }
        }
    }

    @Test
    void andAFieldThatIsSetInPlace() {
        Handle<Order> order = now.allocate(Order.class, SAFE);
        Handle<OldOrder> same = order.as(OldOrder.class);
        for (OldCargo read : List.of(old.get(same).cargo, old.transact(tx -> tx.get(same, OldOrder.CARGO)))) {
            now.set(order, Order.CARGO, EXPLOSIVE.cargo);
            assertRefused(() -> old.set(same, OldOrder.CARGO, read));
            assertEquals(EXPLOSIVE.cargo, now.get(order).cargo);
        }
    }

    @Test
    void anUndoBringsBackTheRecordsOwnHoweverItWasRead() {
        OldOrder before = stored("k", SAFE);
        Handle<OldOrder> first = handle();
        OldOrder b = stored("j", OTHER);
        List<Function<TypedTransaction, OldOrder>> reads =
                List.of(tx -> before, tx -> tx.get(first), tx -> requireNonNull(oldOrders.get(tx.peek(), "k")));
        for (var read : reads) {
            old.update(tx -> {
                oldOrders.put(tx, "k", b);
                oldOrders.put(tx, "k", read.apply(tx));
            });
            assertEquals(SAFE, orders.get(now, "k"));
            old.update(tx -> {
                OldCargo own = read.apply(tx).cargo;
                tx.set(handle(), OldOrder.CARGO, b.cargo);
                oldOrders.set(tx, "k", OldOrder.CARGO, own);
            });
            assertEquals(SAFE, orders.get(now, "k"));
        }
    }

    @Test
    void valuesChangePlacesInATransactionAndBackAgain() {
        List<Order> all = List.of(SAFE, new Order(6, 1, "none"), OTHER, new Order(7, 2, ""));
        List<OldOrder> read = IntStream.range(0, all.size())
                .mapToObj(at -> stored("k" + at, all.get(at)))
                .toList();
        for (int shift : new int[] {1, 3, 0}) {
            old.update(tx -> {
                for (int at = 0; at < all.size(); at++) oldOrders.put(tx, "k" + at, read.get((at + shift) % 4));
            });
            for (int at = 0; at < all.size(); at++) assertEquals(all.get((at + shift) % 4), orders.get(now, "k" + at));
        }
    }

    @Test
    void soDoFieldsThatAreSetBeforeTheirObjectsHaveCome() {
        Handle<OldOrder> one = now.allocate(Order.class, SAFE).as(OldOrder.class);
        Handle<OldOrder> other = now.allocate(Order.class, OTHER).as(OldOrder.class);
        List<OldOrder> read = old.getAll(List.of(one, other));
        assertRefused(() -> old.update(tx -> tx.set(one, OldOrder.CARGO, read.get(1).cargo)));
        old.update(tx -> {
            tx.set(one, OldOrder.CARGO, read.get(1).cargo);
            tx.set(other, OldOrder.CARGO, read.get(0).cargo);
        });
        assertEquals(OTHER.cargo, now.get(one.as(Order.class)).cargo);
        assertEquals(SAFE.cargo, now.get(other.as(Order.class)).cargo);
    }

    @Test
    void butNotIfOneIsStaleOrTheOtherIsOnlyCopied() {
        OldOrder a = stored("k", SAFE);
        OldOrder b = stored("j", OTHER);
        Order since = new Order(4, 8, "explosive");
        orders.putAll(now, Map.of("k", since, "last", new Order(1, 1, "explosive")));
        List<Consumer<TypedTransaction>> bodies = List.of(
                tx -> oldOrders.putAll(tx, Map.of("k", b, "j", a)),
                tx -> oldOrders.putAll(tx, Map.of("k", a, "last", requireNonNull(oldOrders.get(tx, "k")))),
                tx -> oldOrders.putAll(tx, Map.of("k", a, "new", requireNonNull(oldOrders.get(tx, "k")))));
        for (var body : bodies) assertRefused(() -> old.update(body));
        assertEquals(Map.of("k", since, "j", OTHER), orders.getAll(now, List.of("k", "j", "new")));
    }

    @Test
    void norIfANewerProgramHasExchangedJustWhatTheOlderCannotSee() {
        Map<String, OldOrder> read = Map.of("k", stored("k", SAFE), "j", stored("j", EXPLOSIVE));
        Map<String, Order> since = Map.of("k", EXPLOSIVE, "j", SAFE);
        orders.putAll(now, since);
        assertRefused(() -> old.update(tx -> oldOrders.putAll(tx, read)));
        assertEquals(since, orders.getAll(now, List.of("k", "j")));
    }

    @Test
    void valuesChangePlacesWhateverTheirListsHoldAndThoughOneHasNoNewerData() {
        try (var holds = HeapMap.create(newer, String.class, Hold.class);
                var oldHolds = HeapMap.open(older, holds.ref(), String.class, OldHold.class)) {
            holds.put(now, "a", new Hold(List.of(SAFE.cargo), Map.of()));
            holds.put(now, "b", new Hold(List.of(OTHER.cargo), Map.of()));
            oldHolds.put(old, "c", new OldHold(List.of(new OldCargo(1)), Map.of()));
            Map<String, Hold> before = holds.getAll(now, List.of("a", "b", "c"));
            Map<String, OldHold> read = oldHolds.getAll(old, List.of("a", "b", "c"));
            assertRefused(() -> oldHolds.put(old, "a", requireNonNull(read.get("b"))));
            Map<String, String> next = Map.of("a", "b", "b", "c", "c", "a");
            old.update(tx -> read.forEach((key, hold) -> oldHolds.put(tx, requireNonNull(next.get(key)), hold)));
            next.forEach((from, to) -> assertEquals(before.get(from), holds.get(now, to)));
        }
    }

    @Test
    void aPutThatFailsIsNoPartOfAnExchange() {
        OldOrder a = stored("k", SAFE);
        OldOrder b = stored("j", OTHER);
        OldOrder lookalike = stored("i", SAFE);
        orders.put(now, "i", EXPLOSIVE);
        assertRefused(() -> old.update(tx -> {
            oldOrders.put(tx, "k", b);
            assertRefused(() -> oldOrders.putAll(tx, new TreeMap<>(Map.of("j", a, "i", lookalike))));
        }));
        old.update(tx -> assertRefused(() -> oldOrders.putAll(tx, new TreeMap<>(Map.of("k", b, "i", lookalike)))));
        assertEquals(Map.of("k", SAFE, "j", OTHER), orders.getAll(now, List.of("k", "j")));
    }

    @Test
    void aStaleElementDoesNotRefillWhatHasBeenSetToNull() {
        @HeapName("Stop")
        record OldStop(String port) {}
        @HeapName("Stop")
        record Stop(String port, @Nullable String hold) {}
        @HeapName("Tour")
        record OldTour(List<OldStop> stops) {}
        @HeapName("Tour")
        record Tour(List<Stop> stops) {}

        TypedScope early = Schema.declare(older.heap(), OldTour.class).in(old.raw());
        TypedScope late = Schema.declare(older.heap(), Tour.class).in(now.raw());
        OldTour read = early.get(late.allocate(Tour.class, new Tour(List.of(new Stop("Hull", "customs"))))
                .as(OldTour.class));
        Handle<Tour> since = late.allocate(Tour.class, new Tour(List.of(new Stop("Kiel", null))));
        for (OldTour stale : List.of(read, new OldTour(read.stops)))
            assertRefused(() -> early.transact(tx -> tx.createInPlaceOf(since, stale)));
    }

    @Test
    void norDoStaleDigitsComeBack() {
        @HeapName("Tariff")
        record OldTariff(float price, List<Float> fees, Map<String, Float> tolls) {}
        @HeapName("Tariff")
        record Tariff(double price, List<Double> fees, Map<String, Double> tolls) {
            Tariff(double price, double fee, double toll) {
                this(price, List.of(fee), Map.of("a", toll));
            }
        }

        TypedScope early = Schema.declare(older.heap(), OldTariff.class).in(old.raw());
        TypedScope late = Schema.declare(older.heap(), Tariff.class).in(now.raw());
        double first = 1234567.89;
        double exact = 1234567.875;
        Handle<Tariff> same = late.allocate(Tariff.class, new Tariff(first, first, first));
        OldTariff read = early.get(same.as(OldTariff.class));
        early.transact(tx -> tx.createInPlaceOf(same, read));
        for (Tariff changed : List.of(
                new Tariff(1234567.91, first, first),
                new Tariff(first, 1234567.91, first),
                new Tariff(first, first, 1234567.91),
                new Tariff(exact, exact, exact))) {
            Handle<Tariff> since = late.allocate(Tariff.class, changed);
            assertRefused(() -> early.transact(tx -> tx.createInPlaceOf(since, read)));
        }
    }

    @Test
    void aMoveThatWasNotCommittedDoesNotCount() {
        OldOrder a = stored("k", SAFE);
        OldOrder b = stored("j", OTHER);
        assertThrows(
                IllegalStateException.class,
                () -> old.update(tx -> {
                    oldOrders.put(tx, "k", b);
                    throw new IllegalStateException();
                }));
        orders.put(now, "k", EXPLOSIVE);
        assertRefused(() -> oldOrders.put(old, "k", a));
        assertEquals(EXPLOSIVE, orders.get(now, "k"));
    }

    @Test
    void lookalikesAreReorderedByWhatTheyCarryAndRefusedOnceThatHasChanged() {
        Handle<Hold> hold = now.allocate(Hold.class, new Hold(stack("toxic", "none"), Map.of()));
        Handle<OldHold> same = hold.as(OldHold.class);
        List<OldCargo> read = old.get(same).stack;
        for (int again = 0; again < 2; again++) {
            old.set(same, OldHold.STACK, read.reversed());
            assertEquals(stack("none", "toxic"), now.get(hold).stack);
        }
        now.set(hold, Hold.STACK, stack("explosive", "toxic"));
        assertThrows(WrongTypeException.class, () -> old.set(same, OldHold.STACK, read));
    }

    @Test
    void aStaleListDoesNotMoveDataBackAmongLookalikes() {
        Handle<Hold> hold = now.allocate(Hold.class, new Hold(stack("none", "toxic", "none"), Map.of()));
        Handle<OldHold> same = hold.as(OldHold.class);
        OldHold read = old.get(same);
        now.set(hold, Hold.STACK, stack("none", "none", "toxic"));
        assertRefused(() -> old.set(same, OldHold.STACK, read.stack));
        assertRefused(() -> old.transact(tx -> tx.createInPlaceOf(same, read)));
        assertEquals(stack("none", "none", "toxic"), now.get(hold).stack);
        now.set(hold, Hold.STACK, stack("none", "toxic", "none"));
        old.set(same, OldHold.STACK, read.stack.subList(1, 3));
        assertEquals(stack("toxic", "none"), now.get(hold).stack);
    }

    @Test
    void anElementIsRefusedThoughALookalikeJoinsIt() {
        OldCargo toxic = stored("j", new Order(4, 9, "toxic")).cargo;
        for (OldCargo joins : List.of(toxic, new OldCargo(9))) {
            Handle<Hold> hold = now.allocate(Hold.class, new Hold(stack("none"), Map.of()));
            Handle<OldHold> same = hold.as(OldHold.class);
            List<OldCargo> both = List.of(joins, old.get(same).stack.get(0));
            now.set(hold, Hold.STACK, stack("explosive"));
            assertThrows(WrongTypeException.class, () -> old.set(same, OldHold.STACK, both));
        }
    }

    @Test
    void aClearingLastsThroughOtherWritesOfTheOlderProgram() {
        @HeapName("Seal")
        record OldSeal(long number) {}
        @HeapName("Seal")
        record Seal(long number, String hazard) {}

        TypedScope early = Schema.declare(older.heap(), OldSeal.class).in(old.raw());
        TypedScope late = Schema.declare(older.heap(), Seal.class).in(now.raw());
        try (var oldSeals = HeapMap.create(early.schema(), String.class, OldSeal.class);
                var seals = HeapMap.open(late.schema(), oldSeals.ref(), String.class, Seal.class)) {
            seals.put(late, "k", new Seal(1, "toxic"));
            OldSeal stale = requireNonNull(oldSeals.get(early, "k"));
            seals.put(late, "k", new Seal(1, ""));
            oldSeals.put(early, "k", new OldSeal(2));
            oldSeals.put(early, "k", requireNonNull(oldSeals.get(early, "k")));
            assertRefused(() -> oldSeals.put(early, "k", stale));
            assertEquals(new Seal(2, ""), seals.get(late, "k"));

            oldSeals.put(early, "never had one", new OldSeal(3));
            oldSeals.put(early, "never had one", stale);
            assertEquals(new Seal(1, "toxic"), seals.get(late, "never had one"));
        }
    }

    @Test
    void equalNewerDataMayBeStoredInOtherFields() {
        @HeapName("Convoy")
        record OldConvoy(long number) {}
        @HeapName("Convoy")
        record Convoy(long number, List<Handle<Order>> orders, Set<String> ports) {}

        TypedScope early = Schema.declare(older.heap(), OldConvoy.class).in(old.raw());
        TypedScope late = Schema.declare(older.heap(), Convoy.class).in(now.raw());
        List<Handle<Order>> carried = List.of(now.allocate(Order.class, SAFE));
        SequencedSet<String> ports = new LinkedHashSet<>(List.of("Hull", "Oslo"));
        Convoy first = new Convoy(1, carried, ports);
        OldConvoy read = early.get(late.allocate(Convoy.class, first).as(OldConvoy.class));
        Handle<Convoy> since = late.allocate(Convoy.class, new Convoy(2, carried, ports.reversed()));
        assertEquals(
                first,
                late.get(early.transact(tx -> tx.createInPlaceOf(since, read)).as(Convoy.class)));
    }

    @Test
    void onceTheValueHasBeenRemovedARecordBringsItsOwn() {
        OldOrder a = stored("k", SAFE);
        orders.put(now, "k", EXPLOSIVE);
        old.update(tx -> {
            oldOrders.set(tx, "k", OldOrder.CARGO, null);
            oldOrders.set(tx, "k", OldOrder.CARGO, a.cargo);
        });
        assertEquals(new Order(4, SAFE.cargo, "explosive"), orders.get(now, "k"));
        old.update(tx -> {
            oldOrders.remove(tx, "k");
            oldOrders.put(tx, "k", a);
        });
        assertEquals(SAFE, orders.get(now, "k"));
    }

    private static List<Cargo> stack(String... hazards) {
        return Stream.of(hazards).map(hazard -> new Cargo(9, hazard)).toList();
    }

    @Test
    void aNestedMapsValueStaysUnderItsKeyAndMovesToAnother() {
        Map<String, Cargo> bays = Map.of("Aa", SAFE.cargo, "BB", OTHER.cargo);
        Handle<Hold> hold = now.allocate(Hold.class, new Hold(List.of(), bays));
        Handle<OldHold> same = hold.as(OldHold.class);
        Map<String, OldCargo> read = old.get(same).bays;
        now.set(hold, Hold.BAYS, Map.of("Aa", EXPLOSIVE.cargo, "BB", OTHER.cargo));
        assertRefused(() -> old.set(same, OldHold.BAYS, read));
        assertEquals(EXPLOSIVE.cargo, now.get(hold).bays.get("Aa"));
        now.set(hold, Hold.BAYS, bays);
        old.set(same, OldHold.BAYS, Map.of("Aa", requireNonNull(read.get("BB")), "BB", requireNonNull(read.get("Aa"))));
        assertEquals(Map.of("Aa", OTHER.cargo, "BB", SAFE.cargo), now.get(hold).bays);
    }

    @Test
    void oneThatWasReadByABareHandleIsRefusedOverALookalikeWithOtherNewerData() {
        OldOrder read = old.get(now.allocate(Order.class, SAFE).as(OldOrder.class));
        for (Order since : List.of(EXPLOSIVE, new Order(4, 9, ""))) {
            Handle<Order> successor = now.allocate(Order.class, since);
            for (OldOrder stale : List.of(read, new OldOrder(5, read.cargo)))
                assertThrows(WrongTypeException.class, () -> old.transact(tx -> tx.createInPlaceOf(successor, stale)));
        }
        Handle<Order> changed = now.allocate(Order.class, OTHER);
        assertThrows(WrongTypeException.class, () -> old.transact(tx -> tx.createInPlaceOf(changed, read)));
        Handle<Order> unchanged = now.allocate(Order.class, SAFE);
        assertEquals(
                SAFE,
                now.get(old.transact(tx -> tx.createInPlaceOf(unchanged, read)).as(Order.class)));
    }

    @Test
    void aMessageMayBeOlderThanWhatItReplaces() throws InterruptedException {
        var channel = old.raw().openChannel(Place.anywhere(), 1);
        now.send(channel, SAFE);
        orders.put(now, "k", EXPLOSIVE);
        OldOrder received =
                old.receive(channel, OldOrder.class, Duration.ofMinutes(1)).orElseThrow();
        assertRefused(() -> oldOrders.put(old, "k", received));
        assertEquals(EXPLOSIVE, orders.get(now, "k"));
    }

    @Test
    void andOverASuccessorThatLooksDifferent() {
        OldOrder read = old.get(now.allocate(Order.class, SAFE).as(OldOrder.class));
        Handle<Order> successor = now.allocate(Order.class, new Order(4, 8, "explosive"));
        assertRefused(() -> old.transact(tx -> tx.createInPlaceOf(successor, new OldOrder(5, read.cargo))));
    }

    @Test
    void aLookalikeThatWasReadWithNoNewerDataHasItsPlaceToo() {
        Cargo toxic = new Cargo(9, "toxic");
        Handle<Hold> hold = now.allocate(Hold.class, new Hold(List.of(toxic), Map.of()));
        Handle<OldHold> same = hold.as(OldHold.class);
        old.set(same, OldHold.STACK, List.of(old.get(same).stack.getFirst(), new OldCargo(9)));
        List<OldCargo> stale = old.get(same).stack;
        now.set(hold, Hold.STACK, List.of(new Cargo(9, null), toxic));
        assertRefused(() -> old.set(same, OldHold.STACK, stale));
        assertEquals(toxic, now.get(hold).stack.getLast());
    }

    @Test
    void anUndoByAPeekIsStored() {
        stored("k", SAFE);
        OldOrder moved = stored("j", OTHER);
        assertDoesNotThrow(() -> old.update(tx -> {
            oldOrders.put(tx, "k", moved);
            oldOrders.put(tx, "k", requireNonNull(oldOrders.get(tx.peek(), "k")));
        }));
        assertEquals(SAFE, orders.get(now, "k"));
    }
}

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
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A record that goes back where it was read is refused if the newer data there has changed. */
@WithDriftwood
class PutBackTest {
    @HeapName("Cargo")
    record OldCargo(long kg) {}

    @HeapName("Cargo")
    record Cargo(long kg, String hazard) {}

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

    /** Its handle may have left the key before it was read, and the stored value be another thing. */
    @Test
    void oneThatWasReadByItsKeysHandleIsRefusedOverOtherNewerData() {
        orders.put(now, "k", SAFE);
        Handle<OldOrder> first = handle();
        OldOrder read = old.get(first);
        orders.put(now, "k", EXPLOSIVE);
        assertThrows(WrongTypeException.class, () -> oldOrders.put(old, "k", read));
        oldOrders.put(old, "k", stored("j", OTHER));
        OldOrder late = old.get(first);
        for (OldOrder undo : List.of(late, new OldOrder(4, late.cargo)))
            assertThrows(WrongTypeException.class, () -> oldOrders.put(old, "k", undo));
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
    void anUndoBringsBackTheRecordsOwnAndThenItIsAtHomeAgain() {
        for (Order other : List.of(OTHER, new Order(4, 9, "toxic"))) {
            OldOrder b = stored("j", other);
            List<Runnable> mistakes = List.of(
                    () -> oldOrders.put(old, "k", b),
                    () -> oldOrders.put(old, "k", new OldOrder(4, b.cargo)),
                    () -> old.set(handle(), OldOrder.CARGO, b.cargo),
                    () -> oldOrders.remove(old, "k"),
                    () -> {
                        oldOrders.remove(old, "k");
                        oldOrders.put(old, "k", b);
                    });
            for (Runnable mistake : mistakes) {
                OldOrder a = stored("k", SAFE);
                mistake.run();
                oldOrders.put(old, "k", a);
                assertEquals(SAFE, orders.get(now, "k"));
                orders.put(now, "k", EXPLOSIVE);
                assertRefused(() -> oldOrders.put(old, "k", a));
                assertEquals(EXPLOSIVE, orders.get(now, "k"));
            }
        }
    }

    @Test
    void soDoesAnUndoInTheSameTransactionOrAfterAnotherHandle() {
        OldOrder a = stored("k", SAFE);
        OldOrder b = stored("j", OTHER);
        old.update(tx -> {
            oldOrders.put(tx, "k", b);
            oldOrders.put(tx, "k", a);
        });
        assertEquals(SAFE, orders.get(now, "k"));
        oldOrders.put(old, "k", requireNonNull(oldOrders.handle(old, "j")));
        oldOrders.put(old, "k", a);
        assertEquals(SAFE, orders.get(now, "k"));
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
    void aHandleThatReturnsToItsKeyDisplacesWhatWasThere() {
        orders.put(now, "k", SAFE);
        Handle<OldOrder> first = handle();
        oldOrders.put(old, "k", stored("j", OTHER));
        OldOrder b = requireNonNull(oldOrders.get(old, "k"));
        oldOrders.put(old, "k", first);
        oldOrders.put(old, "k", b);
        assertEquals(OTHER, orders.get(now, "k"));
    }

    @Test
    void soDoesNull() {
        List<Runnable> ways = List.of(
                () -> oldOrders.set(old, "k", OldOrder.CARGO, null),
                () -> old.set(handle(), OldOrder.CARGO, null),
                () -> old.update(tx -> oldOrders.set(tx, "k", OldOrder.CARGO, null)));
        for (Runnable way : ways) {
            OldCargo read = stored("k", EXPLOSIVE).cargo;
            way.run();
            orders.set(now, "k", Order.CARGO, OTHER.cargo);
            oldOrders.set(old, "k", OldOrder.CARGO, read);
            assertEquals(EXPLOSIVE, orders.get(now, "k"));
        }
    }

    @Test
    void butNotACopyThatIsStoredElsewhere() {
        OldOrder a = stored("k", SAFE);
        OldOrder b = stored("j", OTHER);
        Handle<OldOrder> first = handle();
        old.update(tx -> oldOrders.put(tx, "other", tx.createInPlaceOf(first, b)));
        orders.put(now, "k", EXPLOSIVE);
        assertRefused(() -> oldOrders.put(old, "k", a));
        assertEquals(EXPLOSIVE, orders.get(now, "k"));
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
    void aNewerProgramsMessageIsNewsEvenOfALookalike() throws InterruptedException {
        orders.put(now, "k", SAFE);
        var channel = old.raw().openChannel(Place.anywhere(), 1);
        now.send(channel, EXPLOSIVE);
        oldOrders.put(
                old,
                "k",
                old.receive(channel, OldOrder.class, Duration.ofMinutes(1)).orElseThrow());
        assertEquals(EXPLOSIVE, orders.get(now, "k"));
    }

    @Test
    @KnownBug("stale-record-passes-for-a-move")
    void andOverASuccessorThatLooksDifferent() {
        OldOrder read = old.get(now.allocate(Order.class, SAFE).as(OldOrder.class));
        Handle<Order> successor = now.allocate(Order.class, new Order(4, 8, "explosive"));
        assertRefused(() -> old.transact(tx -> tx.createInPlaceOf(successor, new OldOrder(5, read.cargo))));
    }

    @Test
    @KnownBug("undo-refused-as-stale")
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

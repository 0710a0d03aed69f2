package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@link Transaction#peek} and {@link TypedTransaction#expect} mean. A call on the scope inside a body stands for a rival. */
@WithDriftwood
class PeekAndExpectTest {
    @HeapName("Ferry")
    record OlderFerry(String name, long booked) {}

    @HeapName("Ferry")
    record Ferry(
            String name,
            long booked,
            Set<String> ports,
            @Nullable Handle<Fare> fare) {
        static final Field<Ferry, String> NAME = Field.of(Ferry::name);
        static final Field<Ferry, Long> BOOKED = Field.of(Ferry::booked);
        static final Field<Ferry, Set<String>> PORTS = Field.of(Ferry::ports);
        static final Field<Ferry, Handle<Fare>> FARE = Field.of(Ferry::fare);
    }

    @Immutable
    record Fare(String port) {
        static final Field<Fare, String> PORT = Field.of(Fare::port);
        static final Index<Fare, String> BY_PORT = Index.of("port", String.class, Fare::port);
    }

    private final AtomicInteger attempts = new AtomicInteger();
    private Schema older;
    private Schema schema;
    private TypedScope scope;
    private Handle<Ferry> ferry;
    private Handle<Ferry> other;

    @BeforeEach
    void declare(Driftwood heap) {
        older = Schema.declare(heap, OlderFerry.class);
        schema = Schema.declare(heap, Ferry.class);
        scope = schema.scope();
        ferry = scope.allocate(Ferry.class, new Ferry("Ada", 1, Set.of("Oslo", "Kiel"), null));
        other = scope.allocate(Ferry.class, new Ferry("Bea", 0, Set.of(), null));
    }

    @AfterEach
    void close() {
        scope.close();
    }

    private void update(Consumer<TypedTransaction> body) {
        attempts.set(0);
        scope.update(tx -> {
            attempts.incrementAndGet();
            body.accept(tx);
        });
    }

    /** The first attempt is the last, and its write does not happen. */
    private ExpectationException assertMismatch(Consumer<TypedTransaction> body) {
        var mismatch = assertThrows(
                ExpectationException.class, () -> update(body.andThen(tx -> tx.set(other, Ferry.NAME, "Lost"))));
        assertEquals(1, attempts.get());
        assertEquals("Bea", scope.get(other).name());
        return mismatch;
    }

    @Test
    void anEstimateOfObjectsThatNobodyIsAddingToIsExact() {
        List<Handle<Ferry>> ferries = List.of(ferry, other, ferry);
        update(tx -> assertEquals(scope.getAll(ferries), tx.peek().estimateAll(ferries)));
        Handle<Fare> fare = scope.allocate(Fare.class, new Fare("Oslo"));
        assertEquals(List.of(new Fare("Oslo")), scope.estimateAll(List.of(fare)));
    }

    @Test
    void aCommitDependsOnlyOnTheFieldThatIsExpected() {
        update(tx -> {
            Ferry seen = tx.peek().get(ferry);
            scope.getAndAdd(ferry, Ferry.BOOKED, 1);
            tx.expect(ferry, Ferry.NAME, seen.name());
            tx.set(other, Ferry.BOOKED, seen.booked());
        });
        assertEquals(1, attempts.get());
        assertEquals(1, scope.get(other).booked());
    }

    @Test
    void aChangeAfterTheCallIsAMismatchAndIsNotRetried() {
        var mismatch = assertMismatch(tx -> {
            tx.get(other);
            tx.expect(ferry, Ferry.BOOKED, tx.peek().get(ferry).booked());
            scope.getAndAdd(ferry, Ferry.BOOKED, 1);
        });
        assertEquals(ferry.ref().id(), mismatch.objectId());
    }

    @Test
    void aTransactionThatOnlyExpectsIsCheckedToo() {
        update(tx -> tx.expect(ferry, Ferry.NAME, "Ada"));
        assertThrows(ExpectationException.class, () -> update(tx -> tx.expect(ferry, Ferry.NAME, "Eve")));
    }

    @Test
    void aMismatchThatComesOfAStaleReadIsAConflict() {
        update(tx -> {
            long booked = tx.get(other).booked();
            if (attempts.get() == 1)
                scope.update(rival -> {
                    rival.add(ferry, Ferry.BOOKED, 1);
                    rival.add(other, Ferry.BOOKED, 1);
                });
            tx.expect(ferry, Ferry.BOOKED, booked + 1);
        });
        assertEquals(2, attempts.get());
    }

    @Test
    void neitherSeesTheTransactionsOwnChanges() {
        update(tx -> {
            tx.set(ferry, Ferry.BOOKED, 7L);
            tx.set(ferry, Ferry.PORTS, Set.of());
            try (TypedScope peek = tx.peek()) {
                assertEquals(1, peek.get(ferry).booked());
            }
            tx.expect(ferry, Ferry.BOOKED, 1L);
            tx.expect(ferry, Ferry.PORTS, Set.of("Oslo", "Kiel"));
        });
        assertEquals(7, scope.get(ferry).booked());
    }

    @Test
    void valuesAreComparedAsTheyAreRead() {
        for (var order : List.of(List.of("Oslo", "Kiel"), List.of("Kiel", "Oslo")))
            update(tx -> tx.expect(ferry, Ferry.PORTS, new LinkedHashSet<>(order)));
        assertMismatch(tx -> tx.expect(ferry, Ferry.PORTS, Set.of("Oslo")));
        try (TypedScope then = older.scope()) {
            Handle<Ferry> old = Handle.of(
                    Ferry.class,
                    then.allocate(OlderFerry.class, new OlderFerry("Cy", 0)).ref());
            update(tx -> tx.expect(old, Ferry.FARE, null));
            Handle<Fare> fare = scope.allocate(Fare.class, new Fare("Oslo"));
            assertMismatch(tx -> tx.expect(old, Ferry.FARE, fare));
        }
    }

    @Test
    void rawFieldsOfEachKindCanBeExpected() {
        Ref object = scope.raw().allocate(Draft.of(0, 1, 1, 1).setLong(0, 5).setBytes(0, new byte[] {9}));
        update(tx -> {
            tx.raw().expectRef(object, 0, null);
            tx.raw().expectLong(object, 0, 5);
            tx.raw().expectBytes(object, 0, new byte[] {9});
        });
        assertMismatch(tx -> tx.raw().expectRef(object, 0, object));
        assertMismatch(tx -> tx.raw().expectLong(object, 0, 6));
        assertMismatch(tx -> tx.raw().expectBytes(object, 0, new byte[0]));
        assertThrows(BadArgumentException.class, () -> update(tx -> tx.raw().expectLong(object, 1, 0)));
    }

    @Test
    void mistakesAreRefused() {
        Handle<Fare> fare = scope.allocate(Fare.class, new Fare("Oslo"));
        Ref frozen = scope.raw().allocate(Draft.of().longs(5).immutable());
        assertThrows(BadArgumentException.class, () -> update(tx -> tx.expect(fare, Fare.PORT, "Oslo")));
        assertThrows(BadArgumentException.class, () -> update(tx -> tx.raw().expectLong(frozen, 0, 5)));
        assertThrows(
                BadArgumentException.class,
                () -> update(tx -> tx.expect(tx.create(scope.get(other)), Ferry.BOOKED, 0L)));
        assertThrows(
                WrongTypeException.class,
                () -> update(tx -> tx.expect(Handle.of(Ferry.class, frozen), Ferry.BOOKED, 6L)));
    }

    @Test
    void aPeekRefusesToWrite() {
        Ref channel = scope.raw().openChannel(Place.anywhere(), 4);
        try (var fares = HeapMap.create(schema, String.class, Fare.class, Fare.BY_PORT)) {
            List<Consumer<TypedScope>> writes = List.of(
                    peek -> peek.set(ferry, Ferry.BOOKED, 9L),
                    peek -> peek.update(inner -> inner.set(ferry, Ferry.BOOKED, 9L)),
                    peek -> peek.send(channel, new Fare("Oslo")),
                    peek -> peek.raw().migrate(ferry.ref(), Place.anywhere()),
                    peek -> fares.put(peek, "a", new Fare("Oslo")));
            for (var write : writes)
                assertThrows(BadArgumentException.class, () -> update(tx -> write.accept(tx.peek())));
            assertFalse(fares.containsKey(scope, "a"));
        }
        assertEquals(1, scope.get(ferry).booked());
    }

    @Test
    void aMapsKeyCanBeExpectedToBeAbsentOrToPointToAnObject() {
        try (var fares = HeapMap.create(schema, String.class, Fare.class)) {
            update(tx -> {
                fares.put(tx, "a", new Fare("Oslo"));
                fares.expect(tx, "a", null);
            });
            assertMismatch(tx -> fares.expect(tx, "a", null));
            update(tx -> {
                fares.expect(tx, "a", fares.handle(tx.peek(), "a"));
                for (int i = 0; i < 100; i++) fares.put(scope, "splits the leaf " + i, new Fare("Kiel"));
            });
            assertEquals(1, attempts.get());
            assertMismatch(tx -> {
                fares.expect(tx, "a", fares.handle(tx.peek(), "a"));
                fares.put(scope, "a", new Fare("Oslo"));
            });
        }
    }

    @Test
    void aMismatchNamesItsMapAndKey() {
        try (var fares = HeapMap.open(schema, "fares", String.class, Fare.class)) {
            fares.put(scope, "a", new Fare("Oslo"));
            assertEquals(
                    "in the map 'fares', key a of " + fares.ref() + " was not as the transaction expected",
                    assertMismatch(tx -> fares.expect(tx, "a", null)).getMessage());
        }
    }

    @Test
    void aPeekedValueNeverSuppliesAnIndexsOldKeys() {
        try (var fares = HeapMap.create(schema, String.class, Fare.class, Fare.BY_PORT)) {
            fares.put(scope, "a", new Fare("Oslo"));
            update(tx -> {
                assertEquals(new Fare("Oslo"), fares.get(tx.peek(), "a"));
                fares.put(scope, "a", new Fare("Kiel"));
                fares.put(tx, "a", new Fare("Riga"));
            });
            assertEquals(1, attempts.get());
            for (String port : List.of("Oslo", "Kiel"))
                assertEquals(0, fares.find(scope, Fare.BY_PORT, port).count());
            assertEquals(
                    List.of("a"),
                    fares.find(scope, Fare.BY_PORT, "Riga").map(HeapEntry::key).toList());
        }
    }

    @Test
    void peekedHandlesOutliveTheCommit() {
        try (var ferries = HeapMap.create(schema, String.class, Ferry.class)) {
            ferries.put(scope, "a", ferry);
            Handle<Ferry> found = scope.transact(
                    tx -> ferries.stream(tx.peek()).findFirst().orElseThrow().handle());
            assertNull(scope.get(found).fare());
        }
    }

    @Test
    void aPeeksDeadlineMovesOnWithItsTransactionsAfterAWaitForAMessage(Driftwood program) {
        try (Scope waiting = program.scope(Duration.ofSeconds(30))) {
            Ref channel = waiting.openChannel(Place.anywhere(), 1);
            Duration behind = waiting.transact(tx -> {
                Scope early = tx.peek();
                var _ = program.after(Duration.ofSeconds(3))
                        .thenCompose(later -> waiting.async().send(channel, new byte[1]));
                assertTrue(tx.receive(channel, Duration.ofMinutes(1)).isPresent());
                Duration ofPeek = early.deadline();
                return tx.timeLeft().minus(ofPeek);
            });
            assertFalse(behind.isPositive(), behind::toString);
        }
    }
}

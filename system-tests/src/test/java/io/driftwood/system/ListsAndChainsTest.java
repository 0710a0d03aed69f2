package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Followed;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ListsAndChainsTest extends SmallCluster {
    sealed interface Thing {}

    record Voyage(List<Handle<Stop>> stops, long number, List<Handle<Entry>> log) implements Thing {
        static final Field<Voyage, List<Handle<Stop>>> STOPS = Field.of(Voyage::stops);
        static final Field<Voyage, List<Handle<Entry>>> LOG = Field.of(Voyage::log);
    }

    @Immutable
    record Stop(List<Handle<Voyage>> voyages, long number) implements Thing {
        static final Field<Stop, List<Handle<Voyage>>> VOYAGES = Field.of(Stop::voyages);
        static final Field<Stop, Long> NUMBER = Field.of(Stop::number);
    }

    record Entry(@Nullable Handle<Entry> next, long number, List<Handle<Stop>> stops) {
        static final Field<Entry, Handle<Entry>> NEXT = Field.of(Entry::next);
        static final Field<Entry, Long> NUMBER = Field.of(Entry::number);
        static final Field<Entry, List<Handle<Stop>>> STOPS = Field.of(Entry::stops);
    }

    private static final Fetch<Voyage> STOPS = Fetch.each(Voyage.STOPS);
    private static final Fetch<Entry> REST = Fetch.chain(Entry.NEXT, ReadPath.MAX_REPEATS, Fetch.each(Entry.STOPS));

    private TypedScope scope() {
        return Schema.declare(heap, Thing.class).scope();
    }

    private static Place node(int index) {
        return Place.onNode(1 + index % 3);
    }

    /** Each of its stops lists it in turn. */
    private static Handle<Voyage> voyage(TypedScope scope, int stops) {
        return scope.transact(tx -> {
            Handle<Voyage> voyage = tx.declare(Voyage.class, node(0));
            List<Handle<Stop>> made = IntStream.range(0, stops)
                    .mapToObj(i -> tx.create(new Stop(List.of(voyage), i), node(i)))
                    .toList();
            tx.define(voyage, new Voyage(made, stops, List.of()));
            return voyage;
        });
    }

    /** The last points to the one whose number is given, or to nothing if that is negative. */
    private static List<Handle<Entry>> chain(TypedScope scope, int length, int backTo, IntFunction<Place> places) {
        return scope.transact(tx -> {
            List<Handle<Entry>> links = IntStream.range(0, length)
                    .mapToObj(i -> tx.declare(Entry.class, places.apply(i)))
                    .toList();
            List<Handle<Stop>> stop = List.of(tx.create(new Stop(List.of(), 7), node(1)));
            for (int i = 0; i < length; i++) {
                int next = i + 1 < length ? i + 1 : backTo;
                tx.define(links.get(i), new Entry(next < 0 ? null : links.get(next), i, stop));
            }
            return links;
        });
    }

    private static List<Long> upTo(int first, int end) {
        return LongStream.range(first, end).boxed().toList();
    }

    private static List<Long> numbers(Followed<Snapshot<Entry>> links) {
        return links.map(link -> link.value().number());
    }

    @Test
    void aListComesWithItsRecordAndItsElementsWithAFetch() {
        try (TypedScope scope = scope()) {
            for (int count : new int[] {0, 3, 32, 200}) {
                Handle<Voyage> voyage = voyage(scope, count);
                Snapshot<Voyage> read = scope.read(voyage, Fetch.each(Voyage.STOPS, Fetch.each(Stop.VOYAGES)));
                Followed<Snapshot<Stop>> stops = read.followEach(Voyage.STOPS);
                assertEquals(upTo(0, count), stops.map(stop -> stop.value().number()));
                assertEquals(scope.get(voyage).stops(), stops.map(Snapshot::handle));
                assertFalse(stops.reachedBound());
                for (Snapshot<Stop> stop : stops)
                    assertEquals(
                            read.value(), stop.followEach(Stop.VOYAGES).get(0).value());
            }
        }
    }

    @Test
    void aListIsAllocatedSetSentAndMoved() throws InterruptedException {
        try (TypedScope scope = scope()) {
            List<Handle<Stop>> stops = scope.get(voyage(scope, 3)).stops();
            Voyage value = new Voyage(stops, 1, chain(scope, 2, -1, ListsAndChainsTest::node));
            Handle<Voyage> voyage = scope.allocate(Voyage.class, value);
            assertEquals(value, scope.get(voyage));
            assertEquals(value, scope.get(voyage.as(Thing.class)));
            assertEquals(value, scope.transact(tx -> tx.get(voyage.as(Object.class))));

            Ref channel = scope.raw().openChannel(node(1), 2);
            scope.send(channel, value);
            scope.update(tx -> tx.send(channel, value));
            for (int i = 0; i < 2; i++)
                assertEquals(
                        value, scope.receive(channel, Thing.class, PATIENCE).orElseThrow());

            scope.set(voyage, Voyage.STOPS, stops.reversed());
            scope.set(voyage, Voyage.LOG, List.of());
            for (int i = 0; i < 3; i++) {
                scope.raw().migrate(voyage.ref(), node(i));
                scope.raw().migrate(stops.get(i).ref(), node(i + 1));
                assertEquals(new Voyage(stops.reversed(), 1, List.of()), scope.get(voyage));
                assertEquals(
                        stops.reversed(),
                        scope.read(voyage, STOPS).followEach(Voyage.STOPS).map(Snapshot::handle));
            }
            assertThrows(DeclarationException.class, () -> scope.compareAndSet(voyage, Voyage.STOPS, stops, stops));
        }
    }

    @Test
    void aChainIsReadOnceHoweverItEndsAndWhereverItLies() {
        SplittableRandom random = new SplittableRandom(1);
        try (TypedScope scope = scope()) {
            for (int round = 0; round < 60; round++) {
                int length = random.nextInt(1, 20);
                int bound = random.nextInt(1, 25);
                int backTo = random.nextInt(-length, length);
                var first = chain(scope, length, backTo, _ -> node(random.nextInt(10) < 3 ? 1 : 0))
                        .getFirst();
                var links = scope.read(first, Fetch.chain(Entry.NEXT, bound, Fetch.each(Entry.STOPS)))
                        .followChain(Entry.NEXT);
                assertEquals(upTo(1, Math.min(length, bound + 1)), numbers(links));
                assertEquals(bound < length - 1, links.reachedBound());
                for (Snapshot<Entry> link : links)
                    assertEquals(7, link.followEach(Entry.STOPS).get(0).value().number());
            }
        }
    }

    @Test
    void theCallerIsToldOfWhatLiesPastTheBound() {
        try (TypedScope scope = scope()) {
            var first = chain(scope, ReadPath.MAX_REPEATS + 2, -1, i -> node(i / 1000))
                    .getFirst();
            var links = scope.read(first, Fetch.chain(Entry.NEXT)).followChain(Entry.NEXT);
            assertEquals(upTo(1, ReadPath.MAX_REPEATS + 1), numbers(links));
            assertTrue(links.reachedBound());

            var log = Collections.nCopies(ReadPath.MAX_REPEATS + 1, first);
            Snapshot<Voyage> voyage =
                    scope.read(scope.allocate(Voyage.class, new Voyage(List.of(), 0, log)), Fetch.each(Voyage.LOG));
            assertEquals(log, voyage.value().log());
            assertEquals(ReadPath.MAX_REPEATS, voyage.followEach(Voyage.LOG).size());
            assertTrue(voyage.followEach(Voyage.LOG).reachedBound());
        }
    }

    @Test
    void aTransactionSeesItsOwnListsAndLinks() {
        try (TypedScope scope = scope()) {
            List<Handle<Entry>> one = chain(scope, 4, -1, ListsAndChainsTest::node);
            List<Handle<Entry>> ring = chain(scope, 3, 0, ListsAndChainsTest::node);
            Handle<Voyage> voyage = voyage(scope, 2);
            List<Long> spliced = List.of(1L, 50L, 0L, 60L, 2L);
            scope.update(tx -> {
                Handle<Entry> added =
                        tx.create(new Entry(ring.getFirst(), 50, tx.get(voyage).stops()), node(2));
                tx.set(one.get(1), Entry.NEXT, added);
                tx.set(ring.get(1), Entry.NUMBER, 60L);
                var links = tx.read(one.getFirst(), REST).followChain(Entry.NEXT);
                assertEquals(spliced, numbers(links));
                assertEquals(2, links.get(1).followEach(Entry.STOPS).size());
                tx.set(voyage, Voyage.LOG, List.of(added, ring.get(1)));
                assertEquals(
                        List.of(50L, 60L),
                        numbers(tx.read(voyage, Fetch.each(Voyage.LOG)).followEach(Voyage.LOG)));
            });
            assertEquals(spliced, numbers(scope.read(one.getFirst(), REST).followChain(Entry.NEXT)));
            assertEquals(
                    List.of(50L, 60L),
                    numbers(scope.read(voyage, Fetch.each(Voyage.LOG)).followEach(Voyage.LOG)));
        }
    }

    @Test
    void aTransactionConflictsOverAnElementOrALinkThatItRead() {
        try (TypedScope scope = scope()) {
            List<Handle<Entry>> links = chain(scope, 4, -1, ListsAndChainsTest::node);
            Handle<Voyage> voyage = scope.allocate(Voyage.class, new Voyage(List.of(), 0, links));
            for (boolean byList : new boolean[] {true, false}) {
                assertThrows(
                        ConflictException.class,
                        () -> scope.transactOnce(tx -> {
                            if (byList) tx.read(voyage, Fetch.each(Voyage.LOG));
                            else tx.read(links.getFirst(), REST);
                            scope.getAndAdd(links.get(2), Entry.NUMBER, 1);
                            tx.set(voyage, Voyage.LOG, List.of());
                            return voyage;
                        }));
            }
        }
    }

    @HeapName("Berth")
    record Berth(long number) {}

    @HeapName("Berth")
    record BerthWithQueue(long number, List<Handle<Stop>> queue) {
        static final Field<BerthWithQueue, List<Handle<Stop>>> QUEUE = Field.of(BerthWithQueue::queue);
    }

    @Immutable
    @HeapName("Berth")
    record FixedBerth(long number) {}

    @Test
    void aListCanBeAddedToARecordButImmutabilityCannot() {
        try (TypedScope old = Schema.declare(other, Berth.class).scope();
                TypedScope scope = Schema.declare(heap, BerthWithQueue.class).scope()) {
            Handle<Berth> made = old.allocate(Berth.class, new Berth(4));
            old.setRoot("berth", made);
            Handle<BerthWithQueue> berth = requireNonNull(scope.getRoot("berth", BerthWithQueue.class));
            assertEquals(List.of(), scope.get(berth).queue());
            Handle<Stop> stop = scope.allocate(Stop.class, new Stop(List.of(), 1));
            scope.set(berth, BerthWithQueue.QUEUE, List.of(stop));
            assertEquals(new BerthWithQueue(4, List.of(stop)), scope.get(berth));
            assertEquals(new Berth(4), old.get(made));

            var refusal = assertThrows(BadArgumentException.class, () -> scope.set(stop, Stop.NUMBER, 2L));
            assertEquals("Stop.number cannot be set: its record is immutable", refusal.getMessage());
        }
        var conflict = assertThrows(DeclarationException.class, () -> Schema.declare(heap, FixedBerth.class));
        assertTrue(String.valueOf(conflict.getMessage()).contains("it is @Immutable here, but not in the heap"));
    }
}

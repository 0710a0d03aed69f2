package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.MapChange;
import io.driftwood.client.collections.Range;
import io.driftwood.client.collections.Restoration;
import io.driftwood.client.collections.Slice;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A map in a view, its changes between two, and a key that is brought back from one. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MapViewsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int KEYS = 3000;

    @Immutable
    record Crate(long kilos, List<Integer> ports) {}

    record Tally(long count) {
        static final Field<Tally, Long> COUNT = Field.of(Tally::count);
    }

    record Ship(String name, long booked) {}

    record Hold(long slots) {
        static final Field<Hold, Long> SLOTS = Field.of(Hold::slots);
    }

    /** It points back to its order, which points to it. */
    @Immutable
    record Plan(Handle<Order> order, List<Handle<Ship>> ships, Handle<Hold> hold) {}

    record Order(long version, @Nullable Handle<Plan> plan) {}

    private static final Index<Crate, Long> BY_KILOS = Index.of("kilos", Long.class, Crate::kilos);
    private static final Index<Crate, Integer> BY_PORT = Index.ofEach("port", Integer.class, Crate::ports);

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = Driftwood.connect(cluster.options().deadline(PATIENCE));
    private final Schema schema = Schema.declare(heap, Crate.class, Tally.class, Order.class);
    private final HeapViews views =
            HeapViews.at(Options.seeds(cluster.viewServer().address()).deadline(PATIENCE));

    @AfterAll
    void stop() {
        heap.close();
        cluster.close();
    }

    private static Crate crate(int number) {
        return new Crate(number % 50, List.of(number % 7, 7 + number % 3));
    }

    @Test
    void theChangesOfImmutableValuesAreThoseThatDifferThroughSplitsAndMerges() {
        try (var crates = HeapMap.open(schema, "crates", Integer.class, Crate.class)) {
            checkChanges(crates, MapViewsTest::crate, (scope, model) -> {});
        }
    }

    @Test
    void aChangeInPlaceCountsInASortedMapThatHasNoName() {
        try (var tallies = HeapSortedMap.create(schema, Integer.class, Tally.class)) {
            checkChanges(tallies, number -> new Tally(number % 50), (scope, model) -> {
                for (int key = 1; key < 200; key += 3)
                    if (tallies.set(scope, key, Tally.COUNT, -1L)) model.put(key, new Tally(-1));
            });
        }
    }

    sealed interface Service {}

    record Line(List<Handle<Ship>> ships) implements Service {}

    @Test
    void anEqualListOfHandlesIsNoChangeInAMapOfSeveralRecords() {
        Schema services = Schema.declare(heap, Service.class);
        try (TypedScope scope = services.scope();
                var map = HeapMap.open(services, "services", Integer.class, Service.class)) {
            Line line = new Line(List.of(scope.allocate(Ship.class, new Ship("Alder", 0))));
            map.putAll(scope, Map.of(1, line, 2, line));
            try (HeapView then = views.take()) {
                map.put(scope, 1, new Line(line.ships()));
                map.put(scope, 2, new Line(List.of(scope.allocate(Ship.class, new Ship("Alder", 0)))));
                try (HeapView now = views.take()) {
                    List<Integer> changed = new ArrayList<>();
                    map.changes(then, now, change -> changed.add(change.key()));
                    assertEquals(List.of(2), changed);
                }
            }
        }
    }

    private interface Edit<V> {
        void make(TypedScope scope, Map<Integer, V> model);
    }

    private <V> void checkChanges(HeapMap<Integer, V> map, IntFunction<V> value, Edit<V> more) {
        Map<Integer, V> old = IntStream.range(0, KEYS).boxed().collect(Collectors.toMap(key -> key, value::apply));
        Map<Integer, V> model = new HashMap<>(old);
        map.load(old.entrySet().stream(), _ -> {});
        try (TypedScope scope = schema.scope();
                HeapView then = views.take()) {
            var random = new SplittableRandom(1);
            Map<Integer, V> puts = new HashMap<>();
            // Some get a value that equals their old one.
            for (int i = 0; i < KEYS; i++) {
                int key = random.nextInt(2 * KEYS);
                puts.put(key, value.apply(key + random.nextInt(2)));
            }
            map.putAll(scope, puts);
            model.putAll(puts);
            IntStream.range(1000, 1700)
                    .mapToObj(key -> map.removeAsync(scope, key))
                    .toList()
                    .forEach(heap::await);
            IntStream.range(1000, 1700).forEach(model::remove);
            more.make(scope, model);
            Set<MapChange<Integer, V>> expected = Stream.concat(old.keySet().stream(), model.keySet().stream())
                    .map(key -> new MapChange<>(key, old.get(key), model.get(key)))
                    .filter(change -> !Objects.equals(change.before(), change.after()))
                    .collect(Collectors.toSet());
            try (HeapView now = views.take()) {
                List<MapChange<Integer, V>> whole = new ArrayList<>();
                map.changes(then, now, whole::add);
                assertEquals(expected, new HashSet<>(whole));
                assertEquals(expected.size(), whole.size());
                assertEquals(whole, inSlicesThatAreResumed(map, then, now));
                map.changes(now, now, change -> assertNull(change));
                Map<Integer, V> fresh = new HashMap<>();
                map.changes(null, now, change -> fresh.put(change.key(), requireNonNull(change.after())));
                assertEquals(model, fresh);
            }
        }
    }

    private static <V> List<MapChange<Integer, V>> inSlicesThatAreResumed(
            HeapMap<Integer, V> map, HeapView then, HeapView now) {
        List<MapChange<Integer, V>> all = new ArrayList<>();
        for (Slice slice : map.slices(5)) {
            List<MapChange<Integer, V>> part = new ArrayList<>();
            map.changes(then, now, slice, part::add);
            if (part.isEmpty()) continue;
            all.addAll(part.subList(0, part.size() / 2 + 1));
            map.changes(then, now, map.after(slice, all.getLast().key()), all::add);
        }
        return all;
    }

    @Test
    void aMapThatWasMissingWasEmptyAndOneThatWasReplacedIsRefused() {
        try (TypedScope scope = schema.scope();
                HeapView before = views.take();
                var first = HeapMap.open(schema, "replaced", Integer.class, Crate.class)) {
            first.put(scope, 1, crate(1));
            try (HeapView then = views.take()) {
                List<MapChange<Integer, Crate>> changes = new ArrayList<>();
                first.changes(before, then, changes::add);
                assertEquals(List.of(new MapChange<>(1, null, crate(1))), changes);
                assertThrows(BadArgumentException.class, () -> first.asOf(before));
                var missing = assertThrows(
                        BadArgumentException.class,
                        () -> HeapMap.open(schema.asOf(before), "replaced", Integer.class, Crate.class));
                assertEquals("this view or backup has no collection 'replaced'", missing.getMessage());
                scope.setRoot("replaced", null);
                try (var second = HeapMap.open(schema, "replaced", Integer.class, Crate.class);
                        HeapView now = views.take()) {
                    assertThrows(BadArgumentException.class, () -> second.changes(then, now, _ -> {}));
                    scope.update(tx -> second.restore(tx, then, 1));
                    assertEquals(crate(1), second.get(scope, 1));
                }
            }
        }
    }

    @Test
    void aViewIsSearchedAlikeByAnIndexThatItHasAndByOneThatWasBuiltLater() {
        try (TypedScope scope = schema.scope();
                var early = HeapMap.open(schema, "searched", Integer.class, Crate.class, BY_KILOS)) {
            early.load(IntStream.range(0, 500).mapToObj(key -> Map.entry(key, crate(key))), _ -> {});
            try (HeapView view = views.take();
                    var crates = HeapMap.open(schema, "searched", Integer.class, Crate.class, BY_KILOS, BY_PORT);
                    TypedScope then = schema.asOf(view).scope()) {
                Range<Integer> ports = Range.atLeast(5).andBelow(9);
                List<Integer> byPort = keysOf(crates.find(scope, BY_PORT, ports));
                List<Integer> byKilos = keysOf(crates.find(scope, BY_KILOS, 7L));
                crates.remove(scope, 7);
                crates.asOf(view).close();
                assertEquals(byPort, keysOf(crates.asOf(view).find(then, BY_PORT, ports)));
                assertEquals(byKilos, keysOf(crates.asOf(view).find(then, BY_KILOS, 7L)));
                assertEquals(
                        byKilos, then.transact(tx -> keysOf(crates.asOf(view).find(tx, BY_KILOS, 7L))));
                assertEquals(10, byKilos.size());
            }
        }
    }

    private static List<Integer> keysOf(Stream<HeapEntry<Integer, Crate>> entries) {
        return entries.map(HeapEntry::key).toList();
    }

    @Test
    void aKeyIsRestoredWithItsIndexesOrRemovedIfItWasAbsent() {
        try (TypedScope scope = schema.scope();
                var crates = HeapMap.open(schema, "restored", Integer.class, Crate.class, BY_KILOS, BY_PORT)) {
            crates.putAll(scope, Map.of(1, crate(1), 2, crate(2), 3, crate(3)));
            Handle<Crate> untouched = crates.handle(scope, 3);
            try (HeapView then = views.take()) {
                crates.put(scope, 1, crate(40));
                crates.remove(scope, 2);
                crates.put(scope, 4, crate(4));
                scope.update(tx -> IntStream.rangeClosed(1, 4).forEach(key -> crates.restore(tx, then, key)));
            }
            assertEquals(Map.of(1, crate(1), 2, crate(2), 3, crate(3)), crates.getAll(scope, List.of(1, 2, 3, 4)));
            assertEquals(untouched, crates.handle(scope, 3));
            assertEquals(List.of(1, 2, 3), keysOf(crates.find(scope, BY_KILOS, Range.atLeast(0L))));
            assertEquals(List.of(1, 2, 3), keysOf(crates.find(scope, BY_PORT, Range.below(7))));
        }
    }

    private static Handle<Plan> plan(TypedTransaction tx, Handle<Order> order, Handle<Ship> ship, long slots) {
        return tx.create(new Plan(order, List.of(ship), tx.create(new Hold(slots))));
    }

    @Test
    void aRingIsCopiedAfterItWasFreedAndWhatIsSharedIsFoundAgain() {
        Field<Order, @Nullable Handle<Plan>> planField = Field.of(Order::plan);
        try (var orders = HeapMap.open(schema, "orders", String.class, Order.class);
                var ships = HeapMap.open(schema, "ships", String.class, Ship.class)) {
            Restoration how = Restoration.DEFAULT
                    .owning(Hold.class)
                    .sharing(Ship.class, (tx, old) -> ships.handle(tx, old.name()));
            List<String> keys = List.of("replanned", "removed", "edited");
            update(tx -> {
                for (String name : List.of("Alder", "Birch")) ships.put(tx, name, new Ship(name, 0));
            });
            update(tx -> keys.forEach(key -> {
                Handle<Order> order = tx.declare(Order.class);
                tx.define(order, new Order(1, plan(tx, order, requireNonNull(ships.handle(tx, "Alder")), 5)));
                orders.put(tx, key, order);
            }));
            try (HeapView then = views.take()) {
                update(tx -> {
                    Handle<Order> order = requireNonNull(orders.handle(tx, "replanned"));
                    tx.set(order, planField, plan(tx, order, requireNonNull(ships.handle(tx, "Birch")), 9));
                    orders.remove(tx, "removed");
                    tx.set(planOf(tx, orders, "edited").hold(), Hold.SLOTS, 9L);
                    ships.set(tx, "Alder", Field.of(Ship::booked), 77L);
                });
                cluster.awaitCollection();
                try (TypedScope scope = schema.scope()) {
                    BadArgumentException unsaid = assertThrows(
                            BadArgumentException.class, () -> scope.update(tx -> orders.restore(tx, then, "removed")));
                    assertTrue(String.valueOf(unsaid.getMessage()).contains("Restoration.owning"), unsaid::toString);
                    Handle<Order> replanned = orders.handle(scope, "replanned");
                    Handle<Hold> edited =
                            scope.transact(tx -> planOf(tx, orders, "edited").hold());
                    for (String key : keys) scope.update(tx -> orders.restore(tx, then, key, how));
                    assertEquals(replanned, orders.handle(scope, "replanned"));
                    assertEquals(
                            edited,
                            scope.transact(tx -> planOf(tx, orders, "edited").hold()));
                    assertNotEquals(
                            edited,
                            scope.transact(tx -> planOf(tx, orders, "removed").hold()));
                }
            }
            cluster.awaitCollection();
            update(tx -> keys.forEach(key -> {
                Plan plan = planOf(tx, orders, key);
                assertEquals(orders.handle(tx, key), plan.order());
                assertEquals(List.of(requireNonNull(ships.handle(tx, "Alder"))), plan.ships());
                assertEquals(new Hold(5), tx.get(plan.hold()));
                assertEquals(new Ship("Alder", 77), tx.get(plan.ships().getFirst()));
            }));
        }
    }

    private static Plan planOf(TypedTransaction tx, HeapMap<String, Order> orders, String key) {
        return tx.get(requireNonNull(requireNonNull(orders.get(tx, key)).plan()));
    }

    private void update(Consumer<TypedTransaction> body) {
        try (TypedScope scope = schema.scope()) {
            scope.update(body);
        }
    }

    @Test
    void theLiveMapHasNoSizeInAViewsScope() {
        try (var crates = HeapMap.open(schema, "counted", Integer.class, Crate.class);
                HeapView view = views.take();
                TypedScope scope = schema.scope();
                TypedScope then = schema.asOf(view).scope()) {
            crates.put(scope, 1, crate(1));
            assertThrows(BadArgumentException.class, () -> crates.size(then));
            assertEquals(0, crates.asOf(view).size(then));
        }
    }

    @Immutable
    @HeapName("Tagged")
    record OldTagged(Set<String> tags, List<Handle<Hold>> holds) {}

    @Immutable
    @HeapName("Tagged")
    record Tagged(Set<String> tags, List<Handle<Hold>> holds, long surcharge) {}

    @Test
    void aValueThatIsOnlyStoredOtherwiseHasNotChanged() {
        Schema older = Schema.declare(heap, OldTagged.class);
        try (var first = HeapMap.open(older, "tagged", String.class, OldTagged.class);
                TypedScope scope = older.scope()) {
            List<Handle<Hold>> holds = List.of(scope.allocate(Hold.class, new Hold(1)));
            for (String key : List.of("rewritten", "reordered", "charged", "emptied"))
                first.put(scope, key, new OldTagged(new LinkedHashSet<>(List.of("rush", "reefer")), holds));
            try (HeapView then = views.take()) {
                Schema newer = Schema.declare(heap, Tagged.class);
                try (var second = HeapMap.open(newer, "tagged", String.class, Tagged.class);
                        TypedScope later = newer.scope()) {
                    second.update(later, "rewritten", same -> same);
                    first.put(scope, "reordered", new OldTagged(new LinkedHashSet<>(List.of("reefer", "rush")), holds));
                    second.put(later, "charged", new Tagged(Set.of("rush", "reefer"), holds, 5));
                    second.put(later, "emptied", new Tagged(Set.of("rush", "reefer"), List.of(), 0));
                    Set<String> changed = new HashSet<>();
                    try (HeapView now = views.take()) {
                        second.changes(then, now, change -> changed.add(change.key()));
                    }
                    assertEquals(Set.of("charged", "emptied"), changed);
                }
            }
        }
    }
}

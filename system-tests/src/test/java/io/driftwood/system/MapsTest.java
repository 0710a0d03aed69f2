package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Maps, sorted maps and indexes, against plain models, and from two programs whose memories of the trees go stale. */
class MapsTest extends SmallCluster {
    @Immutable
    record Cargo(int port, int weight, List<Integer> digits) {
        static final Index<Cargo, Integer> BY_PORT = Index.of("port", Integer.class, Cargo::port);
        static final Index<Cargo, Integer> BY_DIGIT = Index.ofEach("digit", Integer.class, Cargo::digits);

        Cargo(int port, int weight) {
            this(port, weight, List.of(weight % 10, weight / 10 % 10));
        }
    }

    record Counter(long count, byte[] padding) {
        static final Field<Counter, Long> COUNT = Field.of(Counter::count);

        Counter(long count) {
            this(count, new byte[0]);
        }
    }

    private List<Schema> schemas = List.of();

    @BeforeEach
    void declare() {
        schemas = Stream.of(heap, other)
                .map(program -> Schema.declare(program, Cargo.class, Counter.class))
                .toList();
    }

    private TypedScope scope(int program) {
        return schemas.get(program % 2).scope();
    }

    @SafeVarargs
    private List<HeapSortedMap<Integer, Cargo>> sorted(String name, Index<Cargo, ?>... indexes) {
        return schemas.stream()
                .map(schema -> HeapSortedMap.open(schema, name, Integer.class, Cargo.class, indexes))
                .toList();
    }

    @SafeVarargs
    private List<HeapMap<Integer, Cargo>> hashed(String name, Index<Cargo, ?>... indexes) {
        return schemas.stream()
                .map(schema -> HeapMap.open(schema, name, Integer.class, Cargo.class, indexes))
                .toList();
    }

    @Test
    void eachKindOfMapDoesWhatItsModelDoes() throws Exception {
        inParallel(4, kind -> {
            List<? extends HeapMap<Integer, Cargo>> maps = switch (kind) {
                case 0 -> hashed("model-0");
                case 1 -> sorted("model-1");
                case 2 -> hashed("model-2", Cargo.BY_PORT, Cargo.BY_DIGIT);
                default -> sorted("model-3", Cargo.BY_PORT, Cargo.BY_DIGIT);
            };
            SplittableRandom seeds = new SplittableRandom(kind);
            Map<Integer, Cargo> model = new TreeMap<>();
            for (int round = 0; round < 60; round++) {
                int program = seeds.nextInt(2);
                long seed = seeds.nextLong();
                Map<Integer, Cargo> before = model;
                try (TypedScope scope = scope(program)) {
                    var map = maps.get(program);
                    model = round % 3 == 0
                            ? new Steps(map, scope, before, seed, kind >= 2).run(15)
                            : scope.transact(tx -> new Steps(map, tx, before, seed, kind >= 2).run(8));
                    if (round % 10 == 9) assertEquals(model, contents(map.stream(scope)));
                }
            }
        });
    }

    /** Random calls on a map and on its model. */
    private static final class Steps {
        private static final int KEYS = 3000;

        private final HeapMap<Integer, Cargo> map;
        private final Context context;
        private final TreeMap<Integer, Cargo> model;
        private final SplittableRandom random;
        private final boolean isIndexed;

        Steps(HeapMap<Integer, Cargo> map, Context context, Map<Integer, Cargo> model, long seed, boolean isIndexed) {
            this.map = map;
            this.context = context;
            this.model = new TreeMap<>(model);
            this.random = new SplittableRandom(seed);
            this.isIndexed = isIndexed;
        }

        Map<Integer, Cargo> run(int steps) {
            for (; steps > 0; steps--)
                step(random.nextInt(KEYS), random.nextInt(context instanceof TypedScope ? 4 : 250));
            return model;
        }

        private void step(int key, int run) {
            switch (random.nextInt(9)) {
                case 0 -> IntStream.rangeClosed(key, key + run).forEach(this::put);
                case 1 -> List.copyOf(model.subMap(key, key + 2 * run).keySet()).forEach(this::remove);
                case 2 -> {
                    Cargo cargo = cargo();
                    assertEquals(model.putIfAbsent(key, cargo) == null, map.putIfAbsent(context, key, cargo) == null);
                }
                case 3 ->
                    assertEquals(
                            model.compute(key, (_, old) -> old == null ? new Cargo(1, 1) : null),
                            map.update(context, key, old -> old == null ? new Cargo(1, 1) : null));
                case 4 -> assertEquals(model.get(key), map.get(context, key));
                case 5 -> assertEquals(model.size(), map.size(context));
                case 6 -> range(key, key + random.nextInt(300));
                default -> find(random.nextInt(10));
            }
        }

        private Cargo cargo() {
            return new Cargo(random.nextInt(30), random.nextInt(100));
        }

        private void put(int key) {
            Cargo cargo = cargo();
            assertEquals(model.put(key, cargo) == null, map.put(context, key, cargo) == null);
        }

        private void remove(int key) {
            assertEquals(model.remove(key) == null, map.remove(context, key) == null);
        }

        private void range(int from, int to) {
            if (!(map instanceof HeapSortedMap<Integer, Cargo> sorted)) return;
            boolean hasFrom = random.nextBoolean();
            boolean hasTo = random.nextBoolean();
            Range<Integer> range = hasFrom ? Range.atLeast(from) : Range.above(from);
            range = hasTo ? range.andAtMost(to) : range.andBelow(to);
            NavigableMap<Integer, Cargo> expected = model.subMap(from, hasFrom, to, hasTo);
            assertEquals(List.copyOf(expected.entrySet()), list(sorted.stream(context, range)));
            assertEquals(
                    List.copyOf(expected.descendingMap().entrySet()), list(sorted.stream(context, range.descending())));
        }

        private void find(int wanted) {
            if (!isIndexed) return;
            Map<Integer, Cargo> expected = new TreeMap<>(model);
            expected.values().removeIf(cargo -> cargo.weight % 10 != wanted && cargo.weight / 10 != wanted);
            assertEquals(expected, contents(map.find(context, Cargo.BY_DIGIT, wanted)));
            assertEquals(
                    model.values().stream()
                            .map(Cargo::port)
                            .filter(port -> port < wanted)
                            .sorted(Comparator.reverseOrder())
                            .toList(),
                    map.find(context, Cargo.BY_PORT, Range.below(wanted).descending())
                            .map(entry -> entry.value().port())
                            .toList());
        }
    }

    private static <V> List<Map.Entry<Integer, V>> list(Stream<HeapEntry<Integer, V>> entries) {
        return entries.map(entry -> Map.entry(entry.key(), entry.value())).toList();
    }

    private static <V> Map<Integer, V> contents(Stream<HeapEntry<Integer, V>> entries) {
        Map<Integer, V> all = new TreeMap<>();
        entries.forEach(entry -> assertNull(all.put(entry.key(), entry.value()), "a key came twice"));
        return all;
    }

    @Test
    void aCallOnOneKeyIsOneRequest() throws Exception {
        takesOneRequestForEachCall(HeapMap.create(schemas.getFirst(), Integer.class, Counter.class));
    }

    /** B9. */
    @Test
    void aNameAddsNoRequest() throws Exception {
        takesOneRequestForEachCall(HeapMap.open(schemas.getFirst(), "quick", Integer.class, Counter.class));
    }

    private void takesOneRequestForEachCall(HeapMap<Integer, Counter> map) {
        try (TypedScope scope = scope(0)) {
            scope.update(tx -> IntStream.range(0, 400).forEach(key -> map.put(tx, key, new Counter(0))));
            // Most of these are on another shard than their keys, so the first put of each has to read what it
            // replaces.
            for (int key = 0; key < 20; key++) map.put(scope, key, new Counter(0));
            map.size(scope);
            AtomicInteger requests = new AtomicInteger();
            scope.raw().trace(span -> requests.addAndGet(span.refusal() == null ? 1 : 0));
            for (int key = 0; key < 20; key++) {
                map.put(scope, key, new Counter(1));
                assertTrue(map.set(scope, key, Counter.COUNT, 2L));
                assertEquals(2, requireNonNull(map.get(scope, key)).count());
                map.remove(scope, key);
                assertNull(map.get(scope, key));
            }
            assertEquals(5 * 20, requests.get());
            map.put(scope, 0, new Counter(1));
            map.remove(scope, 0);
            assertEquals(5 * 20 + 2, requests.get());
            assertFalse(map.set(scope, 0, Counter.COUNT, 3L));
            // These were left behind when their leaves were spread.
            for (int key = 20; key < 40; key++) assertTrue(map.set(scope, key, Counter.COUNT, 3L));
            assertEquals(
                    60,
                    map.stream(scope).mapToLong(each -> each.value().count()).sum());
        }
    }

    @Test
    void aTransactionConflictsWithPhantomsButNotWithOtherKeys() {
        var maps = sorted("phantoms", Cargo.BY_PORT);
        var mine = maps.get(0);
        AtomicInteger next = new AtomicInteger(100);
        List<Consumer<TypedTransaction>> readsOfTheNext = List.of(
                tx -> mine.get(tx, next.get()),
                tx -> assertEquals(0, mine.stream(tx, Range.atLeast(next.get())).count()),
                tx -> assertEquals(0, mine.find(tx, Cargo.BY_PORT, next.get()).count()),
                mine::size);
        try (TypedScope scope = scope(0);
                TypedScope theirs = scope(1)) {
            Runnable intrude = () -> maps.get(1).put(theirs, next.get(), new Cargo(next.getAndIncrement(), 0));
            for (var read : readsOfTheNext)
                assertThrows(
                        ConflictException.class,
                        () -> scope.transactOnce(tx -> {
                            read.accept(tx);
                            intrude.run();
                            return tx.create(new Counter(0));
                        }));
            scope.transactOnce(tx -> {
                mine.put(tx, 1, new Cargo(1, 1));
                intrude.run();
                return null;
            });
            assertEquals(6, mine.size(scope));
        }
    }

    /** The Halloween problem: each change moves its entry ahead of the search. */
    @Test
    void aStreamDoesNotMeetWhatItsTransactionWritesMeanwhile() {
        var map = sorted("halloween", Cargo.BY_PORT).get(0);
        try (TypedScope scope = scope(0)) {
            scope.update(tx -> IntStream.range(0, 200).forEach(key -> map.put(tx, key, new Cargo(key, 0))));
            scope.update(tx -> map.find(tx, Cargo.BY_PORT, Range.below(200))
                    .forEach(each -> map.update(
                            tx, each.key(), old -> new Cargo(requireNonNull(old).port + 100, old.weight + 1))));
            assertEquals(
                    Set.of(1),
                    map.stream(scope).map(each -> each.value().weight).collect(toSet()));
            scope.update(tx ->
                    map.stream(tx).limit(1000).forEach(each -> map.put(tx, each.key() + 200, each.handle())));
            assertEquals(400, map.size(scope));
        }
    }

    @Test
    void aLoadIsTriedAgainIfTheRootSplitsUnderIt() {
        var maps = sorted("loaded");
        AtomicBoolean isFirst = new AtomicBoolean(true);
        try (TypedScope scope = scope(0);
                TypedScope theirs = scope(1)) {
            scope.update(tx -> {
                maps.get(0).put(tx, 0, new Cargo(0, 0));
                if (isFirst.getAndSet(false))
                    for (int key = 1; key < 100; key++) maps.get(1).put(theirs, key, new Cargo(0, 0));
                for (int key = 100; key < 200; key++) maps.get(0).put(tx, key, new Cargo(0, 0));
            });
            assertEquals(200, maps.get(0).size(scope));
        }
    }

    @Test
    void aProgramThatOnlyReadsFindsAnIndexThatWasBuiltAgain() {
        var reader = hashed("rebuilt", Cargo.BY_PORT).get(0);
        try (TypedScope scope = scope(0)) {
            reader.put(scope, 1, new Cargo(7, 0));
            assertTrue(hashed("rebuilt").get(1).dropIndex("port"));
            assertThrows(DeclarationException.class, () -> contents(reader.find(scope, Cargo.BY_PORT, 7)));
            hashed("rebuilt", Cargo.BY_PORT).forEach(HeapMap::close);
            assertEquals(Map.of(1, new Cargo(7, 0)), contents(reader.find(scope, Cargo.BY_PORT, 7)));
        }
    }

    /** Only serializable transactions keep each port to its quota, and only B3 lets a leaf with a busy key split. */
    @Test
    void racingTransactionsKeepAQuotaWhileOneKeyIsHammered() throws Exception {
        var maps = sorted("quota", Cargo.BY_PORT);
        var counters = schemas.stream()
                .map(schema -> HeapSortedMap.open(schema, "hammered", Integer.class, Counter.class))
                .toList();
        AtomicInteger running = new AtomicInteger(4);
        inParallel(12, thread -> {
            var map = maps.get(thread % 2);
            for (int i = 0; thread < 4 ? i < 60 : running.get() > 0; i++) {
                int port = i / 2;
                int key = 4 * i + thread;
                try (TypedScope scope = scope(thread)) {
                    counters.get(thread % 2).put(scope, thread < 4 ? key : 1000, new Counter(i));
                    if (thread < 4)
                        scope.update(tx -> {
                            if (map.find(tx, Cargo.BY_PORT, port).count() < 5) map.put(tx, key, new Cargo(port, 0));
                        });
                }
            }
            if (thread < 4) running.decrementAndGet();
        });
        try (TypedScope scope = scope(0)) {
            assertEquals(5 * 30, maps.get(0).size(scope));
            assertEquals(4 * 60 + 1, counters.get(0).size(scope));
        }
    }

    @Test
    void aMapThatIsUsedAsAQueueLeavesNoTrail() throws Exception {
        var maps = sorted("queue");
        try (TypedScope scope = scope(0);
                TypedScope theirs = scope(1)) {
            for (int from = 0; from < 6000; from += 3000) {
                IntStream keys = IntStream.range(from, from + 3000);
                int[] all = keys.toArray();
                scope.update(tx -> IntStream.of(all).forEach(key -> maps.get(0).put(tx, key, new Cargo(0, key))));
            }
            Ref root = requireNonNull(scope.raw().getRef(maps.get(0).ref(), 0));
            assertEquals(2, scope.raw().getBytes(root, 0)[0], "the tree's height");
            var reader = maps.get(1).keys(theirs).iterator();
            assertEquals(0, reader.next());
            inParallel(8, thread -> {
                for (int key = thread; key < 5990; key += 8) maps.get(0).remove(scope, key);
            });
            while (nodesBelow(root) > 8) Thread.sleep(20);
            List<Integer> rest = new ArrayList<>();
            reader.forEachRemaining(rest::add);
            assertEquals(rest.stream().sorted().distinct().toList(), rest);
            assertEquals(IntStream.range(5990, 6000).boxed().toList(), rest.subList(rest.size() - 10, rest.size()));
        }
    }

    private int nodesBelow(Ref node) {
        try (Scope scope = heap.scope()) {
            View view = scope.read(node);
            if (view.refCount() == 0 || view.getBytes(0)[0] == 0) return 1;
            return 1
                    + IntStream.range(0, view.refCount())
                            .map(child -> nodesBelow(requireNonNull(view.getRef(child))))
                            .sum();
        }
    }

    @Test
    void anIndexIsBuiltUnderWritersAndNoneCanMissIt() throws Exception {
        var unaware = hashed("grown").get(0);
        var ready = hashed("grown").get(1);
        try (TypedScope scope = scope(0)) {
            scope.update(tx -> IntStream.range(0, 500).forEach(key -> unaware.put(tx, key, new Cargo(key % 7, 0))));
            AtomicBoolean isBuilt = new AtomicBoolean();
            assertThrows(DeclarationException.class, () -> ready.find(scope(1), Cargo.BY_PORT, 0));
            inParallel(3, thread -> {
                if (thread == 0) {
                    hashed("grown", Cargo.BY_PORT).forEach(HeapMap::close);
                    isBuilt.set(true);
                }
                for (var random = new SplittableRandom(thread); !isBuilt.get(); ) {
                    try (TypedScope own = scope(1)) {
                        int key = random.nextInt(1000);
                        if (random.nextBoolean()) ready.put(own, key, new Cargo(random.nextInt(7), 0));
                        else ready.remove(own, key);
                    }
                }
            });
            try (TypedScope theirs = scope(1)) {
                assertEquals(contents(unaware.stream(scope)), contents(ready.find(theirs, Cargo.BY_PORT, Range.all())));
                unaware.put(scope, 1, new Cargo(1, 1));
                scope.update(tx -> unaware.remove(tx, 2));
                assertEquals(contents(unaware.stream(scope)), contents(ready.find(theirs, Cargo.BY_PORT, Range.all())));
                assertTrue(unaware.dropIndex("port"));
                assertThrows(DeclarationException.class, () -> contents(ready.find(theirs, Cargo.BY_PORT, 0)));
                unaware.put(scope, 1, new Cargo(1, 1));
                ready.put(theirs, 1, new Cargo(2, 2));
                assertEquals(new Cargo(2, 2), unaware.get(scope, 1));
            }
        }
    }

    @Test
    void anIndexKeepsNothingAliveThatItsMapHasLetGo() throws Exception {
        var map = hashed("freed", Cargo.BY_PORT, Cargo.BY_DIGIT).get(0);
        long id;
        try (TypedScope scope = scope(0)) {
            map.put(scope, 1, new Cargo(1, 23));
            id = requireNonNull(map.remove(scope, 1)).ref().id();
        }
        while (heap.automatic().exists(id)) Thread.sleep(50);
    }

    @Test
    void programsThatRaceToOpenANameGetOneCollection() throws Exception {
        Set<Long> ids = ConcurrentHashMap.newKeySet();
        inParallel(8, thread -> {
            Schema schema = schemas.get(thread % 2);
            ids.add(HeapMap.open(schema, "one-map", Integer.class, Cargo.class, Cargo.BY_PORT)
                    .ref()
                    .id());
            ids.add(HeapList.open(schema, "one-list", Cargo.class).ref().id());
        });
        assertEquals(2, ids.size());
        Schema schema = schemas.getFirst();
        assertThrows(WrongTypeException.class, () -> HeapMap.open(schema, "one-list", Integer.class, Cargo.class));
        assertThrows(DeclarationException.class, () -> HeapMap.open(schema, "one-map", Long.class, Cargo.class));
        assertThrows(DeclarationException.class, () -> sorted("one-map"));
        assertThrows(DeclarationException.class, () -> hashed("one-map", Index.on("port", String.class, "port")));
        Index<Counter, Long> onMutable = Index.of("count", Long.class, Counter::count);
        assertThrows(DeclarationException.class, () -> HeapMap.create(schema, Long.class, Counter.class, onMutable));
        Index<Cargo, Integer> byWeight = Index.of("port", Integer.class, Cargo::weight);
        assertThrows(DeclarationException.class, () -> hashed("one-map", byWeight));
    }

    @Test
    void aLeafAndAValueCanMigrate() {
        try (HeapMap<Integer, Counter> map = HeapMap.create(schemas.getFirst(), Integer.class, Counter.class);
                TypedScope scope = scope(0)) {
            map.put(scope, 0, new Counter(0));
            Ref leaf = requireNonNull(scope.raw().getRef(map.ref(), 0));
            for (Ref moved : List.of(requireNonNull(map.handle(scope, 0)).ref(), leaf)) {
                scope.raw().migrate(moved, Place.onShard(leaf.homeShard() % 3 + 1));
                assertTrue(map.set(scope, 0, Counter.COUNT, moved.id()));
                assertEquals(moved.id(), requireNonNull(map.get(scope, 0)).count());
            }
            for (int key = 1; key < 100; key++) map.put(scope, key, new Counter(0));
            assertEquals(100, map.stream(scope).count());
        }
    }

    @Test
    void valuesTooLargeToComeWithTheirLeafAreStillVisited() {
        try (HeapMap<Integer, Counter> map = HeapMap.create(schemas.getFirst(), Integer.class, Counter.class);
                TypedScope scope = scope(0)) {
            for (int key = 0; key < 4; key++) map.put(scope, key, new Counter(key, new byte[1 << 20]));
            assertEquals(
                    6, map.stream(scope).mapToLong(each -> each.value().count()).sum());
        }
    }
}

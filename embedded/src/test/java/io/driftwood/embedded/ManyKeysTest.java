package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Scope;
import io.driftwood.client.Span;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A map's futures, its calls on many keys, and its loader. */
@WithDriftwood
@Timeout(180)
class ManyKeysTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Index<Parcel, Long> BY_LOT = Index.of("lot", Long.class, Parcel::lot);

    record Crate(long weight) {}

    @Immutable
    record Parcel(long weight, long lot) {
        Parcel(long weight) {
            this(weight, weight % 7);
        }
    }

    private static <V> Map<Long, V> entries(long from, long to, LongFunction<V> value) {
        Map<Long, V> entries = new TreeMap<>();
        for (long key = from; key < to; key++) entries.put(key, value.apply(key));
        return entries;
    }

    private static <V> Map<Long, V> contents(HeapMap<Long, V> map) {
        Map<Long, V> found = new TreeMap<>();
        map.forEach(entry -> assertNull(found.put(entry.key(), entry.value())));
        return found;
    }

    @Test
    void getAllGivesWhatPutAllHasPutInTheOrderAsked(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.open(schema, "many", Long.class, Crate.class)) {
            Map<Long, Crate> crates = entries(0, 2500, Crate::new);
            map.putAll(scope, crates);
            assertEquals(crates, map.getAll(scope, entries(-9, 2600, Crate::new).keySet()));
            assertEquals(
                    List.of(9L, 3L),
                    List.copyOf(map.getAll(scope, List.of(9L, -1L, 3L, 9L)).keySet()));
            assertEquals(Map.of(), map.getAll(scope, List.of()));
        }
    }

    @Test
    void aTransactionAsksForAllItsKeysBeforeAnyAnswerHasCome(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, Long.class, Crate.class)) {
            List<Span> reads = new CopyOnWriteArrayList<>();
            scope.raw().trace(span -> {
                if (span.kind() == Span.Kind.READ) reads.add(span);
            });
            CompletableFuture<Void> asked = new CompletableFuture<>();
            var _ = HeldLoop.during(heap, asked.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)::join);
            var done = scope.transactAsync(tx -> map.putAllAsync(tx, entries(0, 8, Crate::new)));
            asked.complete(null);
            heap.await(done);
            assertEquals(8, reads.size());
            assertEquals(1, reads.stream().map(Span::queuedNs).distinct().count());
        }
    }

    @Test
    void futuresKeepAnIndexWithoutBlockingTheLoop(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.open(schema, "chained", Long.class, Parcel.class, BY_LOT)) {
            Parcel found = heap.await(heap.after(Duration.ofMillis(20))
                    .thenCompose(_ -> map.putAllAsync(scope, entries(0, 3, Parcel::new)))
                    .thenCompose(_ -> map.removeAsync(scope, 0L))
                    .thenCompose(_ -> map.putIfAbsentAsync(scope, 1L, new Parcel(6)))
                    .thenCompose(_ -> scope.transactAsync(tx -> CompletableFuture.allOf(
                            map.putAsync(tx, 2L, new Parcel(5)), map.putAsync(tx, 2L, new Parcel(4)))))
                    .thenCompose(_ -> map.getAsync(scope, 1L)));
            assertEquals(new Parcel(1), found);
            assertEquals(
                    List.of(1L, 2L),
                    map.find(scope, BY_LOT, Range.all()).map(HeapEntry::key).toList());
        }
    }

    @Test
    void aFutureOnTheLoopOpensTheMapAgainAfterARejoin(EmbeddedCluster cluster) {
        try (Driftwood heap = cluster.connect()) {
            Schema schema = Schema.declare(heap, Crate.class);
            var map = HeapMap.open(schema, "rejoined", Long.class, Crate.class);
            map.put(schema.in(heap.scope(PATIENCE)), 1L, new Crate(1));
            CompletableFuture<Void> rejoined = new CompletableFuture<>();
            var found = rejoined.thenCompose(_ -> map.getAsync(schema.in(heap.scope(PATIENCE)), 1L));
            heap.afterEachRejoin(() -> rejoined.complete(null));
            cluster.expire(heap);
            assertEquals(new Crate(1), found.join());
        }
    }

    @Test
    void aBadEntryStopsPutAllBeforeItWritesAny(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        Index<Parcel, Byte> picky = Index.on("picky", Byte.class, "weight");
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Parcel.class, picky)) {
            assertThrows(
                    BadArgumentException.class,
                    () -> map.putAll(scope, Map.of("a", new Parcel(1), "b".repeat(2000), new Parcel(2))));
            scope.update(tx -> assertThrows(
                    WrongTypeException.class,
                    () -> map.putAll(tx, Map.of("a", new Parcel(1), "b", new Parcel(128), "c", new Parcel(1)))));
            assertEquals(0, map.size(scope));
            assertEquals(0, map.find(scope, picky, Range.all()).count());

            assertThrows(
                    PartlyDoneException.class,
                    () -> map.putAll(scope, Map.of("a", new Parcel(1), "b", new Parcel(128))));
            assertEquals(List.of("a"), map.keys(scope).toList());
        }
    }

    @Test
    void aDeletedMapRefusesThemAll(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        Map<Long, Crate> crates = entries(0, 200, Crate::new);
        List<BiConsumer<TypedScope, HeapMap<Long, Crate>>> calls = List.of(
                (scope, map) -> map.putAll(scope, crates),
                (scope, map) -> map.getAll(scope, crates.keySet()),
                (scope, map) -> heap.await(map.getAsync(scope, 1L)),
                (scope, map) -> heap.await(map.putAsync(scope, 1L, new Crate(1))),
                (scope, map) -> scope.update(tx -> map.putAll(tx, crates)),
                (_, map) -> map.load(crates.entrySet().stream(), _ -> {}));
        for (var call : calls) {
            try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                    Scope theirs = other.scope(PATIENCE);
                    var map = HeapMap.open(schema, "gone", Long.class, Crate.class);
                    var byRef = HeapMap.open(schema, map.ref(), Long.class, Crate.class)) {
                theirs.removeRoot("gone");
                assertFalse(assertThrows(ClosedException.class, () -> call.accept(scope, map))
                        .mayHaveTakenEffect());
                assertEquals(0, byRef.size(scope));
            }
        }
    }

    @Test
    void aLoadReplacesWhatIsThereAndLeavesEachValueBesideItsKey(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        for (var map : List.of(
                HeapMap.create(schema, Long.class, Crate.class),
                HeapSortedMap.create(schema, Long.class, Crate.class))) {
            try (map;
                    TypedScope scope = schema.in(heap.scope(PATIENCE))) {
                assertEquals(0, map.load(Stream.empty(), _ -> {}));
                Map<Long, Crate> expected = entries(0, 6000, Crate::new);
                List<Long> reports = new ArrayList<>();
                Stream<Map.Entry<Long, Crate>> stale = entries(0, 100, _ -> new Crate(-1)).entrySet().stream();
                assertEquals(6100, map.load(Stream.concat(stale, expected.entrySet().stream()), reports::add));
                assertEquals(reports.stream().sorted().distinct().toList(), reports);
                assertEquals(6100, reports.getLast());

                AtomicInteger answers = new AtomicInteger();
                scope.raw().trace(span -> answers.addAndGet(span.refusal() == null ? 1 : 0));
                assertEquals(expected, map.getAll(scope, expected.keySet()));
                assertEquals(6000, answers.get());

                Map<Long, Crate> later = entries(4000, 9000, key -> new Crate(-key));
                map.load(later.entrySet().stream(), _ -> {});
                expected.putAll(later);
                assertEquals(expected, contents(map));
            }
        }
    }

    @Test
    void aLoadKeepsAnIndexAndLosesNoOtherWritersKeys(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.open(schema, "shared", Long.class, Parcel.class, BY_LOT)) {
            var rival = CompletableFuture.runAsync(
                    () -> entries(600, 700, Parcel::new).forEach((key, value) -> map.put(scope, key, value)),
                    Thread::startVirtualThread);
            map.load(entries(0, 600, Parcel::new).entrySet().stream(), _ -> {});
            rival.join();
            assertEquals(entries(0, 700, Parcel::new), contents(map));
            assertEquals(100, map.find(scope, BY_LOT, 3L).count());
        }
    }

    @Test
    void aLoadWhoseStreamFailsAtOnceHasWrittenNothing(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (var map = HeapMap.create(schema, Long.class, Crate.class)) {
            var broken = Stream.of(2L, 1L, 0L).map(key -> Map.entry(key, new Crate(1 / key)));
            assertThrows(ArithmeticException.class, () -> map.load(broken, _ -> {}));
            assertEquals(Map.of(), contents(map));
        }
    }

    @Test
    void aGrowingMapLeavesOnlyItsFirstLeafsValuesBehind(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, Long.class, Parcel.class)) {
            entries(0, 500, Parcel::new).forEach((key, value) -> map.put(scope, key, value));
            AtomicInteger answers = new AtomicInteger();
            scope.raw().trace(span -> answers.addAndGet(span.refusal() == null ? 1 : 0));
            assertEquals(
                    436,
                    map.getAll(scope, entries(64, 500, Parcel::new).keySet()).size());
            assertEquals(436, answers.get());
        }
    }

    @Immutable
    record Label(byte[] code, List<Long> stops) {}

    @Test
    void aCallerMayFillTheSameArrayAndListForEachEntry(Driftwood heap) {
        Schema schema = Schema.declare(heap, Label.class);
        Index<Label, Long> byStop = Index.ofEach("stop", Long.class, Label::stops);
        Label reused = new Label(new byte[1], new ArrayList<>(List.of(0L)));
        LongFunction<Label> labelOf = key -> {
            reused.code[0] = (byte) key;
            reused.stops.set(0, key);
            return reused;
        };
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var plain = HeapMap.create(schema, Long.class, Label.class);
                var indexed = HeapMap.create(schema, Long.class, Label.class, byStop)) {
            for (HeapMap<Long, Label> map : List.of(plain, indexed)) {
                map.put(scope, 3L, labelOf.apply(99));
                map.load(LongStream.range(0, 10).mapToObj(key -> Map.entry(key, labelOf.apply(key))), _ -> {});
                LongStream.range(10, 22)
                        .<CompletableFuture<?>>mapToObj(key -> switch ((int) (key % 3)) {
                            case 0 -> map.putAsync(scope, key, labelOf.apply(key));
                            case 1 -> map.putIfAbsentAsync(scope, key, labelOf.apply(key));
                            default -> map.putAllAsync(scope, Map.of(key, labelOf.apply(key)));
                        })
                        .toList()
                        .forEach(heap::await);
                for (long key = 0; key < 22; key++) {
                    Label stored = requireNonNull(map.get(scope, key));
                    assertEquals(key, stored.code[0]);
                    assertEquals(List.of(key), stored.stops);
                }
            }
            assertEquals(
                    LongStream.range(0, 22).boxed().toList(),
                    indexed.find(scope, byStop, Range.all()).map(HeapEntry::key).toList());
        }
    }

    /** Side by side they would all lose to the leaf's split, and again to that of each half. */
    @Test
    void manyKeysForOneLeafShareTheirRequests(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        for (var map : List.of(
                HeapMap.create(schema, Long.class, Crate.class),
                HeapSortedMap.create(schema, Long.class, Crate.class))) {
            try (map;
                    TypedScope scope = schema.in(heap.scope(PATIENCE))) {
                AtomicInteger requests = new AtomicInteger();
                scope.raw().trace(_ -> requests.incrementAndGet());
                Map<Long, Crate> crates = entries(0, 3000, Crate::new);
                map.putAll(scope, crates);
                assertTrue(requests.get() < crates.size(), requests::toString);
                assertEquals(crates, contents(map));
            }
        }
    }

    /** A transaction reads that leaf whole, so it would lose again and again, and end by putting them one at a time. */
    @Test
    void besideARivalInThatLeafTheyGoSideBySide(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                TypedScope rival = schema.in(heap.scope(PATIENCE));
                var map = HeapSortedMap.create(schema, Long.class, Crate.class)) {
            map.put(rival, 999L, new Crate(999));
            Map<Long, Integer> writesByTurn = new ConcurrentHashMap<>();
            List<CompletableFuture<?>> rivals = new CopyOnWriteArrayList<>();
            scope.raw().trace(span -> {
                if (span.kind() == Span.Kind.WRITE) writesByTurn.merge(span.queuedNs(), 1, Integer::sum);
                else if (rivals.size() < 3) rivals.add(map.putAsync(rival, 999L, new Crate(999)));
            });
            heap.await(map.putAllAsync(scope, entries(0, 200, Crate::new)));
            rivals.forEach(CompletableFuture::join);
            assertTrue(Collections.max(writesByTurn.values()) > 8, writesByTurn::toString);
            Map<Long, Crate> all = entries(0, 200, Crate::new);
            all.put(999L, new Crate(999));
            assertEquals(all, contents(map));
        }
    }
}

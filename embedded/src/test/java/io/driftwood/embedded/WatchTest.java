package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(120)
class WatchTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration MOMENT = Duration.ofMillis(50);

    record Gauge(long level) {
        static final Field<Gauge, Long> LEVEL = Field.of(Gauge::level);
    }

    record Panel(@Nullable Handle<Gauge> gauge) {
        static final Field<Panel, Handle<Gauge>> GAUGE = Field.of(Panel::gauge);
    }

    private Driftwood heap;
    private Schema schema;
    private TypedScope scope;

    @BeforeEach
    void connect(EmbeddedCluster cluster) {
        heap = Driftwood.connect(cluster.options().deadline(PATIENCE));
        schema = Schema.declare(heap, Panel.class);
        scope = schema.scope();
    }

    @AfterEach
    void disconnect() {
        heap.close();
    }

    @Test
    void theWaitForARejoinCountsAgainstItsTimeout(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(PATIENCE));
                Watch<Boolean> watch = heap.watch(tx -> tx.getRoot("none") == null)) {
            cluster.nodes().forEach(EmbeddedNode::pause);
            try {
                var call = HeldLoop.callThatThrows(heap, new OutOfMemoryError("Java heap space"));
                assertThrows(ExecutionException.class, call::get);
                assertTimeoutPreemptively(
                        PATIENCE.dividedBy(3), () -> assertThrows(TimeoutException.class, () -> watch.next(MOMENT)));
            } finally {
                cluster.nodes().forEach(EmbeddedNode::resume);
            }
        }
    }

    @Test
    void itGivesThePresentValueAndThenTheLatest() throws Exception {
        Handle<Gauge> gauge = gaugeOn(1);
        try (Watch<Gauge> watch = schema.watch(gauge)) {
            assertEquals(new Gauge(0), watch.next());
            scope.set(gauge, Gauge.LEVEL, 0L);
            assertThrows(TimeoutException.class, () -> watch.next(MOMENT));
            for (long level = 1; level <= 20; level++) scope.set(gauge, Gauge.LEVEL, level);
            assertEquals(new Gauge(20), watch.next());
        }
    }

    @Test
    void itGoesOnThroughMigrationsAndTheLossOfLeaders(EmbeddedCluster cluster) throws Exception {
        Handle<Gauge> gauge = gaugeOn(1);
        try (Watch<Gauge> watch = schema.watch(gauge)) {
            watch.next();
            long level = 0;
            for (Runnable upset : List.<Runnable>of(
                    () -> scope.raw().migrate(gauge.ref(), Place.onNode(2)),
                    () -> cluster.node(2).pause(),
                    cluster::awaitSettled,
                    () -> scope.raw().migrate(gauge.ref(), Place.onNode(3)),
                    () -> cluster.node(3).kill())) {
                Future<Gauge> next = inBackground(watch::next);
                upset.run();
                scope.set(gauge, Gauge.LEVEL, ++level);
                assertEquals(new Gauge(level), next.get());
            }
        }
    }

    @Test
    void aKeyIsFollowedThroughSplitsMergesAndChangesInPlace() throws Exception {
        try (var map = HeapSortedMap.create(schema, Integer.class, Gauge.class);
                Watch<@Nullable Gauge> watch = map.watch(150)) {
            assertNull(watch.next());
            scope.update(tx -> {
                for (int key = 0; key < 300; key++) if (key != 150) map.put(tx, key, new Gauge(-1));
            });
            assertThrows(TimeoutException.class, () -> watch.next(MOMENT));
            map.put(scope, 150, new Gauge(1));
            assertEquals(new Gauge(1), watch.next());
            map.set(scope, 150, Gauge.LEVEL, 2L);
            assertEquals(new Gauge(2), watch.next());

            for (int node = 1; node <= 3; node++) {
                Handle<Gauge> elsewhere = gaugeOn(node);
                map.put(scope, 150, elsewhere);
                assertEquals(new Gauge(0), watch.next());
                scope.set(elsewhere, Gauge.LEVEL, 3L);
                assertEquals(new Gauge(3), watch.next());
            }
            scope.update(tx -> {
                for (int key = 0; key < 300; key++) map.remove(tx, key);
            });
            assertNull(watch.next());
            map.put(scope, 150, new Gauge(4));
            assertEquals(new Gauge(4), watch.next());
        }
    }

    @Test
    void aQueryNeverSeesHalfOfATransaction() throws Exception {
        List<Handle<Gauge>> pair = List.of(gaugeOn(1), gaugeOn(2));
        Future<?> writer = inBackground(() -> {
            for (int round = 0; round < 50; round++)
                scope.update(tx -> pair.forEach(
                        gauge -> tx.set(gauge, Gauge.LEVEL, tx.get(gauge).level() + 1)));
            return true;
        });
        try (Watch<List<Gauge>> watch = schema.watch(tx -> tx.getAll(pair))) {
            for (long last = -1; last < 50; ) {
                List<Gauge> both = watch.next();
                assertEquals(both.getFirst(), both.getLast());
                assertTrue(both.getFirst().level() > last);
                last = both.getFirst().level();
            }
        }
        writer.get();
    }

    @Test
    void aQueryMayReadRangesListsAndRoots() throws Exception {
        try (var map = HeapSortedMap.create(schema, Integer.class, Gauge.class);
                HeapList<Gauge> list = HeapList.create(schema, Gauge.class);
                Watch<Long> range =
                        schema.watch(tx -> map.stream(tx, Range.atLeast(10)).count());
                Watch<Long> size = schema.watch(list::size);
                Watch<Boolean> isSet = schema.watch(tx -> tx.getRoot("watched", Gauge.class) != null)) {
            assertEquals(List.of(0L, 0L, false), List.of(range.next(), size.next(), isSet.next()));
            map.put(scope, 11, new Gauge(0));
            list.add(scope, new Gauge(0));
            scope.setRoot("watched", gaugeOn(1));
            assertEquals(List.of(1L, 1L, true), List.of(range.next(), size.next(), isSet.next()));
        }
    }

    @Test
    void nothingIsReadWhileNothingChangesOrNobodyAsks() throws Exception {
        Handle<Gauge> gauge = gaugeOn(1);
        AtomicInteger runs = new AtomicInteger();
        try (Watch<Gauge> watch = schema.watch(tx -> {
            runs.incrementAndGet();
            return tx.get(gauge);
        })) {
            watch.next();
            assertThrows(TimeoutException.class, () -> watch.next(Duration.ofMillis(1500)));
            for (long level = 1; level <= 20; level++) scope.set(gauge, Gauge.LEVEL, level);
            assertEquals(1, runs.get());
        }
    }

    @Test
    void itKeepsAliveItsObjectAndItsLatestValueAndNoMore(EmbeddedCluster cluster) throws Exception {
        long before = cluster.awaitCollection();
        Watch<Panel> watch;
        Handle<Gauge> first;
        try (TypedScope brief = schema.scope()) {
            Handle<Gauge> gauge = brief.allocate(Gauge.class, new Gauge(7));
            Handle<Panel> panel = brief.allocate(Panel.class, new Panel(gauge));
            watch = schema.watch(panel);
            first = requireNonNull(watch.next().gauge());
            brief.set(panel, Panel.GAUGE, null);
        }
        assertEquals(before + 2, cluster.awaitCollection());
        assertNull(watch.next().gauge());
        assertFalse(first.ref().isHeld());
        assertEquals(before + 1, cluster.awaitCollection());
        watch.close();
        assertEquals(before, cluster.awaitCollection());
    }

    @Test
    void afterAnExpiryANamedMapsKeyGoesOnAndAHandleDoesNot(EmbeddedCluster cluster, Driftwood other) throws Exception {
        Schema others = Schema.declare(other, Gauge.class);
        try (var map = HeapMap.open(schema, "gauges", String.class, Gauge.class);
                var same = HeapMap.open(others, "gauges", String.class, Gauge.class);
                Watch<@Nullable Gauge> ofKey = map.watch("oil");
                Watch<Gauge> ofHandle = schema.watch(gaugeOn(1));
                Operator operator = Operator.connect(cluster.options().deadline(PATIENCE));
                TypedScope writing = others.in(other.scope(PATIENCE))) {
            assertNull(ofKey.next());
            ofHandle.next();
            operator.ask(AdminCommand.EVICT, String.valueOf(heap.programId()));
            assertThrows(ExpiredException.class, ofHandle::next);
            assertNull(ofKey.next());
            same.put(writing, "oil", new Gauge(1));
            assertEquals(new Gauge(1), ofKey.next());
        }
    }

    @Test
    void closingTheWatchOrTheClientEndsAWait() throws Exception {
        Handle<Gauge> gauge = gaugeOn(1);
        for (boolean isClient : List.of(false, true)) {
            Watch<Gauge> watch = schema.watch(gauge);
            watch.next();
            Future<Gauge> next = inBackground(watch::next);
            if (isClient) heap.close();
            else watch.close();
            assertInstanceOf(
                    ClosedException.class,
                    assertThrows(ExecutionException.class, next::get).getCause());
        }
    }

    @Test
    void aQueryCannotWriteNorTheLoopWait() {
        try (Watch<Handle<Gauge>> writes = schema.watch(tx -> tx.create(new Gauge(1)))) {
            assertThrows(BadArgumentException.class, writes::next);
            FutureTask<Handle<Gauge>> next = new FutureTask<>(writes::next);
            // A future that is done already would run it on this thread.
            Thread caller = Thread.currentThread();
            while (!next.isDone())
                heap.await(heap.after(MOMENT).thenRun(() -> {
                    if (Thread.currentThread() != caller) next.run();
                }));
            assertInstanceOf(IllegalStateException.class, next.exceptionNow());
        }
    }

    @Test
    void thousandsOfWatchesAllEndAtTheLatest() throws Exception {
        int keys = 2000;
        try (var map = HeapMap.create(schema, Integer.class, Gauge.class)) {
            List<Future<Boolean>> watchers = new ArrayList<>();
            for (int key = 0; key < keys; key++) {
                Watch<@Nullable Gauge> watch = map.watch(key);
                watchers.add(inBackground(() -> {
                    try (watch) {
                        while (!new Gauge(3).equals(watch.next())) {}
                        return true;
                    }
                }));
            }
            for (int level = 1; level <= 3; level++) {
                Gauge next = new Gauge(level);
                for (int from = 0; from < keys; from += 500) {
                    int first = from;
                    scope.update(tx -> {
                        for (int key = first; key < first + 500; key++) map.put(tx, key, next);
                    });
                }
            }
            for (Future<Boolean> watcher : watchers) assertTrue(watcher.get());
        }
    }

    private Handle<Gauge> gaugeOn(int node) {
        return scope.allocate(Place.onNode(node), Gauge.class, new Gauge(0));
    }

    private static <T> Future<T> inBackground(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        Thread.startVirtualThread(future);
        return future;
    }

    /** A class that nobody can look into, and that may have a handle. */
    private static final class Finding {
        final @Nullable Handle<Gauge> gauge;

        Finding(@Nullable Handle<Gauge> gauge) {
            this.gauge = gauge;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Finding;
        }

        @Override
        public int hashCode() {
            return 1;
        }
    }

    @Test
    void aValueThatStaysEqualKeepsWhatItFirstReadOnlyWhileTheCallerHasItsHandles(EmbeddedCluster cluster)
            throws Exception {
        Handle<Panel> panel = scope.allocate(Panel.class, new Panel(null));
        replaceGauge(panel);
        long before = cluster.awaitCollection();
        try (Watch<Boolean> plain = schema.watch(tx -> tx.get(panel).gauge() != null);
                Watch<Finding> opaque =
                        schema.watch(tx -> new Finding(tx.get(panel).gauge()))) {
            assertTrue(plain.next());
            List<Finding> held = new ArrayList<>(List.of(opaque.next()));
            replaceGauge(panel);
            for (Watch<?> each : List.of(plain, opaque))
                assertThrows(TimeoutException.class, () -> each.next(Duration.ofSeconds(2)));
            System.gc();
            assertEquals(before + 1, cluster.awaitCollection());
            try (TypedScope brief = schema.scope()) {
                assertEquals(new Gauge(7), brief.get(requireNonNull(held.getFirst().gauge)));
            }

            held.clear();
            for (int tries = 0; tries < 20 && cluster.awaitCollection() > before; tries++) System.gc();
            assertEquals(before, cluster.awaitCollection());
        }
    }

    private void replaceGauge(Handle<Panel> panel) {
        try (TypedScope brief = schema.scope()) {
            brief.set(panel, Panel.GAUGE, brief.allocate(Gauge.class, new Gauge(7)));
        }
    }

    @Test
    void aQueryThatPeeksComesToTheLatestValueToo() throws Exception {
        Handle<Gauge> gauge = scope.allocate(Gauge.class, new Gauge(1));
        try (Watch<Long> watch = schema.watch(tx -> tx.peek().get(gauge).level())) {
            assertEquals(1, watch.next());
            scope.set(gauge, Gauge.LEVEL, 2L);
            assertEquals(2, watch.next(PATIENCE));
        }
    }
}

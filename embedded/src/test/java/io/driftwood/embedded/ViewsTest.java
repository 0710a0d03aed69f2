package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.ViewEndedException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.server.views.ViewServer;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ViewsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = cluster.connect();
    private final Scope live = heap.scope(PATIENCE);
    private final HeapViews views =
            HeapViews.at(Options.seeds(cluster.viewServer().address()).deadline(PATIENCE));

    @AfterAll
    void stop() {
        cluster.close();
    }

    private Ref counter(String name, long value) {
        Ref made = live.allocate(Draft.of().longs(value));
        live.setRoot(name, made);
        return made;
    }

    private static long valueIn(HeapView view, String name) {
        try (Scope scope = view.heap().scope()) {
            return scope.getLong(requireNonNull(scope.getRoot(name)), 0);
        }
    }

    private static void assertFails(Class<? extends RuntimeException> kind, String piece, Executable call) {
        RuntimeException failure = assertThrows(kind, call);
        assertTrue(String.valueOf(failure.getMessage()).contains(piece), failure::toString);
    }

    @Test
    void aViewHasEarlierWritesAndNoLaterOnesAndIsFoundByItsTime() {
        Ref counter = counter("time", 1);
        try (HeapView first = views.take()) {
            Instant between = Instant.now();
            live.setLong(counter, 0, 2);
            try (HeapView second = views.take();
                    HeapView earlier = views.asOf(between);
                    HeapView latest = views.latest()) {
                live.setLong(counter, 0, 3);
                assertEquals(1, valueIn(first, "time"));
                assertEquals(2, valueIn(second, "time"));
                assertEquals(1, valueIn(earlier, "time"));
                assertEquals(first.instant(), earlier.instant());
                assertEquals(second.instant(), latest.instant());
                assertEquals(second.instant(), views.list().getLast());
            }
        }
        assertFails(ViewEndedException.class, "Its oldest is of", () -> views.asOf(Instant.MIN));
        assertFails(ViewEndedException.class, "no view of", () -> views.open(Instant.now()));
    }

    @Test
    void aViewTakesNoWriteAndItsHandlesAreOnlyNames() {
        Ref counter = counter("names", 1);
        try (HeapView view = views.take();
                Scope scope = view.heap().scope()) {
            live.setLong(counter, 0, 2);
            Ref then = requireNonNull(view.find(scope, counter));
            assertEquals(1, scope.getLong(then, 0));
            assertNull(view.find(scope, live.allocate(Draft.of())));
            assertFails(BadArgumentException.class, "can only be read", () -> scope.setLong(then, 0, 5));
            assertFails(BadArgumentException.class, "another client's", () -> live.read(then));
            assertFails(BadArgumentException.class, "another client's", () -> live.setRoot("revived", then));
        }
    }

    @HeapName("Berth")
    record OldBerth(String name) {}

    @HeapName("Berth")
    record NewBerth(String name, @Nullable Tide tide, long depth) {}

    enum Tide {
        HIGH
    }

    @Test
    void aViewIsReadWithTypesThatWereDeclaredAfterIt() {
        try (TypedScope scope = Schema.declare(heap, OldBerth.class).scope()) {
            scope.setRoot("berth", scope.allocate(OldBerth.class, new OldBerth("north")));
        }
        try (HeapView view = views.take();
                TypedScope scope =
                        Schema.declare(heap, NewBerth.class).asOf(view).scope()) {
            assertEquals(
                    new NewBerth("north", null, 0), scope.get(requireNonNull(scope.getRoot("berth", NewBerth.class))));
        }
    }

    @Test
    void readsAreRefusedWhileTheServerIsDownAndGoOnAfterwards() {
        counter("down", 7);
        try (HeapView view = views.take();
                Scope scope = view.heap().scope();
                Scope hasty = view.heap().scope(Duration.ofMillis(300))) {
            Ref then = requireNonNull(scope.getRoot("down"));
            cluster.viewServer().stop();
            try {
                assertFails(RefusedException.class, "the view server", () -> hasty.getLong(then, 0));
                HeapViews impatient = HeapViews.at(
                        Options.seeds(cluster.viewServer().address()).deadline(Duration.ofMillis(300)));
                assertFails(RefusedException.class, "no view server answers", impatient::take);
            } finally {
                cluster.viewServer().start();
            }
            assertEquals(7, scope.getLong(then, 0));
        }
    }

    @Test
    void everyCallFailsOnceTheViewHasEndedOrBeenClosed() {
        counter("ended", 1);
        HeapView closed = views.take();
        Scope leftOpen = closed.heap().scope();
        try (HeapView view = views.open(closed.instant())) {
            closed.close();
            assertThrows(ClosedException.class, () -> leftOpen.getRoot("ended"));
            assertEquals(1, valueIn(view, "ended"));
            views.drop(view.instant());
            assertFails(ViewEndedException.class, "dropped", () -> valueIn(view, "ended"));
            assertFails(ViewEndedException.class, "dropped", () -> valueIn(view, "ended"));
            assertFails(ViewEndedException.class, "dropped", () -> views.open(view.instant()));
        }
    }

    @Test
    void aDamagedViewEndsAndTheOthersGoOn() throws IOException {
        counter("damaged", 1);
        try (HeapView sound = views.take();
                HeapView view = views.take();
                Stream<Path> files = Files.list(ViewServer.directoryOf(
                        cluster.viewServer().directory(), view.instant().toEpochMilli()))) {
            for (Path file : files.toList()) Files.write(file, new byte[(int) Files.size(file)]);
            assertFails(ViewEndedException.class, "is damaged", () -> valueIn(view, "damaged"));
            assertEquals(1, valueIn(sound, "damaged"));
        }
    }

    @Test
    void aWrongAddressOrNameIsExplained() {
        String address = cluster.viewServer().address();
        assertFails(
                BadArgumentException.class,
                "not 'other'",
                () -> HeapViews.at(address.replaceFirst(".*@", "other@")).latest());
        assertFails(
                RefusedException.class,
                "That is a node",
                () -> HeapViews.at(Options.seeds(cluster.seeds().getFirst()).deadline(Duration.ofSeconds(3)))
                        .latest());
        assertFails(BadArgumentException.class, "one address", () -> HeapViews.at(cluster.options()));
    }

    @Test
    void aViewFindsNoObjectThatWasMadeAfterIt() {
        // The first reserves blanks, which the later ones fill.
        for (int i = 0; i < 50; i++) live.transact(tx -> tx.create(Draft.of().longs(0)));
        try (HeapView view = views.take();
                Scope scope = view.heap().scope()) {
            for (int i = 0; i < 50; i++)
                assertNull(view.find(
                        scope, live.transact(tx -> tx.create(Draft.of().longs(1)))));
        }
    }

    @Test
    void norOneOnAShardThatWasOpenedAfterIt() {
        try (HeapView view = views.take();
                Scope scope = view.heap().scope()) {
            assertFalse(scope.exists(Refs.of(500, 1, 1)));
        }
    }

    @Test
    void aKeptViewThatCannotBeReadStaysUntilItIsMended() throws IOException {
        counter("kept", 3);
        Instant instant = views.takeForOperator();
        views.keep(instant);
        cluster.viewServer().stop();
        Path file = ViewServer.directoryOf(cluster.viewServer().directory(), instant.toEpochMilli())
                .resolve("shard-1");
        byte[] sound = Files.readAllBytes(file);
        Files.write(file, new byte[sound.length]);
        cluster.viewServer().start();
        assertFails(RefusedException.class, "is damaged", () -> views.open(instant));
        cluster.viewServer().stop();
        Files.write(file, sound);
        cluster.viewServer().start();
        try (HeapView view = views.open(instant)) {
            assertEquals(3, valueIn(view, "kept"));
        }
    }

    @Test
    void noEarlierViewStandsInForAKeptOneThatHasLostItsManifest() throws IOException {
        views.takeForOperator();
        Instant instant = views.takeForOperator();
        views.keep(instant);
        cluster.viewServer().stop();
        Files.delete(ViewServer.directoryOf(cluster.viewServer().directory(), instant.toEpochMilli())
                .resolve("manifest"));
        cluster.viewServer().start();
        assertFails(RefusedException.class, "manifest", () -> views.asOf(instant));
        views.drop(instant);
    }

    @Test
    void anotherClustersViewIsNotTakenForOnesOwn() {
        try (Quays own = new Quays(heap);
                EmbeddedCluster other = EmbeddedCluster.start();
                Quays others = new Quays(other.connect());
                HeapView view = other.views().take()) {
            assertFails(BadArgumentException.class, "another cluster", () -> own.map.asOf(view));
            assertFails(BadArgumentException.class, "another cluster", () -> own.schema.asOf(view));
            assertFails(BadArgumentException.class, "another cluster", () -> own.map.changes(null, view, change -> {}));
            assertFails(
                    BadArgumentException.class,
                    "of the cluster",
                    () -> other.views().of(heap).list());
            assertEquals(
                    List.of(view.instant()),
                    other.views().of(others.schema.heap()).list());
        }
    }

    private static final class Quays implements AutoCloseable {
        record Quay(String name) {}

        final Schema schema;
        final HeapMap<String, Quay> map;

        Quays(Driftwood heap) {
            schema = Schema.declare(heap, Quay.class);
            map = HeapMap.open(schema, "quays", String.class, Quay.class);
        }

        @Override
        public void close() {
            map.close();
        }
    }
}

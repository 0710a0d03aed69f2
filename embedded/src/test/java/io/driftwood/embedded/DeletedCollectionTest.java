package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.Span;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** A program that has a named collection open is told when that has been deleted, and does not go on writing to it. */
@WithDriftwood
@Timeout(120)
class DeletedCollectionTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Crate(long weight) {}

    private static void isToldSoon(Executable call) {
        long endNs = System.nanoTime() + PATIENCE.toNanos();
        assertThrows(ClosedException.class, () -> {
            while (System.nanoTime() - endNs < 0) {
                call.execute();
                Thread.sleep(10);
            }
        });
    }

    @Test
    void aMapWhoseRootHasBeenReplacedTakesNoMoreWrites(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "replaced", String.class, Crate.class);
                var byRef = HeapMap.open(schema, map.ref(), String.class, Crate.class)) {
            map.put(scope, "A1", new Crate(1));
            theirs.removeRoot("replaced");
            HeapMap.open(Schema.declare(other, Crate.class), "replaced", String.class, Crate.class)
                    .close();

            isToldSoon(() -> map.put(scope, "A1", new Crate(1)));
            assertThrows(ClosedException.class, () -> map.get(scope, "A1"));
            assertThrows(ClosedException.class, () -> scope.update(tx -> map.remove(tx, "A1")));
            assertEquals(new Crate(1), byRef.get(scope, "A1"));
        }
    }

    @Test
    void oneThatIsFoundDeletedIsLetGoOfUnlessItsReferenceWasTaken(
            Driftwood heap, Driftwood other, EmbeddedCluster cluster) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (var map = HeapMap.open(schema, "let go", String.class, Crate.class);
                var list = HeapList.open(schema, "let go too", Crate.class);
                var renamed = HeapMap.open(schema, "renamed", String.class, Crate.class)) {
            Ref kept = renamed.ref();
            long[] ids = new long[2];
            try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                    Scope theirs = other.scope(PATIENCE)) {
                renamed.put(scope, "A1", new Crate(1));
                ids[0] = requireNonNull(theirs.getRoot("let go")).id();
                ids[1] = requireNonNull(theirs.getRoot("let go too")).id();
                List.of("let go", "let go too", "renamed").forEach(theirs::removeRoot);
                isToldSoon(() -> renamed.get(scope, "A1"));
                isToldSoon(() -> map.get(scope, "A1"));
                isToldSoon(() -> list.size(scope));
            }
            try (TypedScope scope = schema.in(heap.scope(PATIENCE))) {
                while (scope.raw().exists(ids[0]) || scope.raw().exists(ids[1])) cluster.awaitCollection();
                assertThrows(ClosedException.class, () -> map.get(scope, "A1"));
                scope.raw().setRoot("renamed", kept);
                assertEquals(new Crate(1), renamed.get(scope, "A1"));
            }
        }
    }

    @Test
    void oneThatWasLetGoOfWorksAgainOnceItsRootIsPutBack(Driftwood heap, Driftwood other) throws InterruptedException {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "put back", String.class, Crate.class)) {
            map.put(scope, "A1", new Crate(1));
            Ref held = requireNonNull(theirs.getRoot("put back"));
            theirs.removeRoot("put back");
            isToldSoon(() -> map.get(scope, "A1"));
            Thread.sleep(1500);
            theirs.setRoot("put back", held);
            assertEquals(new Crate(1), heap.await(map.getAsync(scope, "A1")));
        }
    }

    @Immutable
    record Parcel(long weight) {}

    @Test
    void aSearchOfADeletedMapSaysSoEvenIfItsIndexWasNeverBuilt(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        Index<Parcel, Long> byWeight = Index.of("weight", Long.class, Parcel::weight);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.open(schema, "unbuilt", String.class, Parcel.class)) {
            assertThrows(DeclarationException.class, () -> map.find(scope, byWeight, 1L));
            scope.raw().removeRoot("unbuilt");
            assertThrows(ClosedException.class, () -> map.find(scope, byWeight, 1L));
            assertThrows(ClosedException.class, () -> scope.update(tx -> map.find(tx, byWeight, 1L)));
        }
    }

    @Test
    void aListWhoseRootHasBeenRemovedTakesNoMoreElements(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var list = HeapList.open(schema, "removed", Crate.class)) {
            theirs.removeRoot("removed");
            isToldSoon(() -> list.add(scope, new Crate(1)));
        }
    }

    @Test
    void aCallThatNeedsNoAnswerDoesNotBlockTheLoopAfterARest(Driftwood heap) throws InterruptedException {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var list = HeapList.open(schema, "rested", Crate.class)) {
            var crate = scope.allocate(Crate.class, new Crate(2));
            list.add(scope, new Crate(1));
            list.findPages();
            Thread.sleep(1200);
            heap.await(scope.transactAsync(
                    tx -> heap.after(Duration.ofMillis(20)).thenApply(_ -> {
                        list.set(tx, 0, crate);
                        return true;
                    })));
            assertEquals(new Crate(2), list.get(scope, 0));
        }
    }

    @Test
    void aWriteThatCommitsJustAfterTheRemovalIsNotConfirmed(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "overtaken", String.class, Crate.class)) {
            assertThrows(
                    ClosedException.class,
                    () -> scope.update(tx -> {
                        map.put(tx, "A1", new Crate(1));
                        theirs.removeRoot("overtaken");
                    }));
        }
    }

    @Test
    void everyCallFailsAtOnceAndChangesNothing(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "gone map", String.class, Crate.class);
                var list = HeapList.open(schema, "gone list", Crate.class);
                var mapByRef = HeapMap.open(schema, map.ref(), String.class, Crate.class);
                var listByRef = HeapList.open(schema, list.ref(), Crate.class)) {
            map.put(scope, "A1", new Crate(1));
            list.add(scope, new Crate(1));
            Handle<Crate> crate = scope.allocate(Crate.class, new Crate(2));
            var begun = map.stream(scope);
            theirs.removeRoot("gone map");
            theirs.removeRoot("gone list");

            List<Executable> calls = List.of(
                    () -> map.put(scope, "A1", new Crate(2)),
                    () -> map.putIfAbsent(scope, "A2", crate),
                    () -> map.remove(scope, "A1"),
                    () -> map.compareAndSet(scope, "A2", null, crate),
                    () -> map.update(scope, "A1", _ -> new Crate(2)),
                    () -> map.get(scope, "A1"),
                    () -> map.containsKey(scope, "A2"),
                    () -> map.size(scope),
                    () -> map.keys(scope).toList(),
                    () -> map.forEach(_ -> {}),
                    begun::toList,
                    () -> map.dropIndex("none"),
                    () -> list.add(scope, crate),
                    () -> list.set(scope, 0, crate),
                    () -> list.setAll(scope, 0, List.of(crate)),
                    () -> list.compareAndSet(scope, 0, null, crate),
                    () -> list.get(scope, 0),
                    () -> list.get(scope, 1),
                    () -> list.handle(scope, 0),
                    () -> heap.await(list.readAsync(scope, 0, Fetch.alone())),
                    () -> list.readAsync(scope, 1, Fetch.alone()),
                    () -> list.size(scope),
                    () -> list.stream(scope).toList(),
                    () -> list.forEach(_ -> {}),
                    () -> scope.transact(tx -> map.get(tx, "A1")),
                    () -> scope.transact(tx -> map.stream(tx).toList()),
                    () -> scope.transact(tx -> requireNonNull(map.get(tx, "absent"))),
                    () -> scope.transact(tx -> list.add(tx, crate)),
                    () -> scope.transact(tx -> mapByRef.put(tx, "A2", requireNonNull(list.get(tx, 0)))));
            for (int i = 0; i < calls.size(); i++)
                assertFalse(
                        assertThrows(ClosedException.class, calls.get(i), "call " + i)
                                .mayHaveTakenEffect(),
                        "call " + i);

            assertEquals(
                    List.of(new Crate(1)),
                    mapByRef.stream(scope).map(each -> each.value()).toList());
            assertEquals(
                    List.of(new Crate(1)),
                    listByRef.stream(scope).map(each -> each.value()).toList());
        }
    }

    /** It holds up the client's loop, at the first answer of that kind. */
    private static void atFirst(Driftwood heap, TypedScope scope, Span.Kind kind, Runnable action) {
        AtomicBoolean isDone = new AtomicBoolean();
        scope.raw().trace(span -> {
            if (span.kind() == kind && !isDone.getAndSet(true)) {
                var _ = HeldLoop.during(heap, action);
            }
        });
    }

    private static final List<BiConsumer<TypedScope, HeapMap<String, Crate>>> WRITES = List.of(
            (scope, map) -> map.put(scope, "A1", new Crate(2)),
            (scope, map) -> scope.update(tx -> map.put(tx, "A1", new Crate(2))));

    /** A root that has been recalled is not delegated again before the deadline of the call that recalled it. So every call asks. */
    private static void removeAndPutBack(Driftwood heap, String name) {
        try (Scope scope = heap.scope(Duration.ofMinutes(1))) {
            scope.setRoot(name, scope.replaceRoot(name, null));
        }
    }

    @Test
    void aWriteThatIsAnsweredBeforeTheRemovalIsFoundByTheRemover(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        Schema theirSchema = Schema.declare(other, Crate.class);
        for (var write : WRITES) {
            try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                    TypedScope theirs = theirSchema.in(other.scope(PATIENCE));
                    var map = HeapMap.open(schema, "answered", String.class, Crate.class);
                    var old = HeapMap.open(
                            theirSchema, requireNonNull(theirs.raw().getRoot("answered")), String.class, Crate.class)) {
                CompletableFuture<Boolean> wasFound = new CompletableFuture<>();
                atFirst(schema.heap(), scope, Span.Kind.WRITE, () -> {
                    theirs.raw().removeRoot("answered");
                    wasFound.complete(old.containsKey(theirs, "A1"));
                });
                try {
                    write.accept(scope, map);
                } catch (ClosedException doubt) {
                    // Another reply has told of the recall before the caller could look.
                    assertTrue(doubt.mayHaveTakenEffect());
                }
                assertTrue(wasFound.orTimeout(90, TimeUnit.SECONDS).join());
            }
        }
    }

    @Test
    void aWriteThatRacesWithTheRemovalIsLeftInDoubt(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        for (var write : WRITES) {
            try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                    Scope theirs = other.scope(PATIENCE);
                    var map = HeapMap.open(schema, "raced", String.class, Crate.class)) {
                removeAndPutBack(heap, "raced");
                atFirst(schema.heap(), scope, Span.Kind.WRITE, () -> theirs.removeRoot("raced"));
                assertTrue(assertThrows(ClosedException.class, () -> write.accept(scope, map))
                        .mayHaveTakenEffect());
            }
        }
    }

    @Test
    void aWriteIsUnknownUntilItsRootCanBeChecked() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Schema schema = Schema.declare(cluster.connect(), Crate.class);
            var map = HeapMap.open(schema, "unchecked", String.class, Crate.class);
            for (var write : WRITES) {
                map.put(schema.in(schema.heap().scope(PATIENCE)), "A1", new Crate(1));
                removeAndPutBack(schema.heap(), "unchecked");
                TypedScope scope = schema.in(schema.heap().scope(Duration.ofSeconds(5)));
                atFirst(
                        schema.heap(),
                        scope,
                        Span.Kind.WRITE,
                        () -> cluster.nodes().forEach(EmbeddedNode::pause));
                var unknown = assertThrows(OutcomeUnknownException.class, () -> write.accept(scope, map));
                assertThrows(RefusedException.class, () -> map.put(scope, "A2", new Crate(3)));

                cluster.nodes().forEach(EmbeddedNode::resume);
                unknown.outcome().get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
                TypedScope later = schema.in(schema.heap().scope(PATIENCE));
                assertEquals(new Crate(2), map.get(later, "A1"));
                assertNull(map.get(later, "A2"));
            }
        }
    }

    /** It has had no reply since the removal, so only the shard that it writes to can stop it. */
    @Test
    void anIdleProgramsFirstWriteChangesNothing(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        for (int kind = 0; kind < 4; kind++) {
            try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                    Scope theirs = other.scope(PATIENCE);
                    var list = HeapList.open(schema, "idle", Crate.class);
                    var byRef = HeapList.open(schema, list.ref(), Crate.class)) {
                Handle<Crate> crate = scope.allocate(Crate.class, new Crate(2));
                list.add(scope, new Crate(1));
                list.findPages();
                theirs.removeRoot("idle");
                List<Executable> writes = List.of(
                        () -> list.set(scope, 0, crate),
                        () -> list.add(scope, crate),
                        () -> scope.update(tx -> list.set(tx, 0, crate)),
                        () -> scope.transactOnce(tx -> list.add(tx, crate)));
                assertFalse(
                        assertThrows(ClosedException.class, writes.get(kind)).mayHaveTakenEffect());
                assertEquals(
                        List.of(new Crate(1)),
                        byRef.stream(scope).map(each -> each.value()).toList());
            }
        }
    }

    @Test
    void aCallByNameMakesNoRequestForTheName(EmbeddedCluster cluster) {
        cluster.awaitSettled();
        try (Driftwood heap = cluster.connect()) {
            Schema schema = Schema.declare(heap, Crate.class);
            var map = HeapMap.open(schema, "counted", String.class, Crate.class);
            TypedScope scope = schema.in(heap.scope(PATIENCE));
            List<Span.Kind> requests = new CopyOnWriteArrayList<>();
            scope.raw().trace(span -> requests.add(span.kind()));
            map.put(scope, "A1", new Crate(1));
            map.get(scope, "A1");
            assertEquals(List.of(Span.Kind.WRITE, Span.Kind.READ), requests);
        }
    }

    @Test
    void aTransactionCanDeleteACollectionThatItUses(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var old = HeapMap.open(schema, "rotated", String.class, Crate.class);
                var next = HeapMap.create(schema, String.class, Crate.class)) {
            old.put(scope, "A1", new Crate(1));
            scope.update(tx -> {
                old.stream(tx).forEach(each -> next.put(tx, each.key(), each.value()));
                tx.raw().replaceRoot("rotated", next.ref());
            });
            assertEquals(next.ref(), scope.raw().getRoot("rotated"));
            assertEquals(new Crate(1), next.get(scope, "A1"));
            assertThrows(ClosedException.class, () -> old.get(scope, "A1"));
        }
    }

    /** Were it told "expired", it would follow the advice for that, and open new scopes for ever. */
    @Test
    void aProgramThatHasRejoinedIsToldTheSame(EmbeddedCluster cluster) {
        try (Driftwood heap = cluster.connect()) {
            Schema schema = Schema.declare(heap, Crate.class);
            var map = HeapMap.open(schema, "outlived", String.class, Crate.class);
            try (Scope scope = heap.scope(PATIENCE)) {
                scope.removeRoot("outlived");
            }
            CompletableFuture<Void> rejoined = new CompletableFuture<>();
            heap.afterEachRejoin(() -> rejoined.complete(null));
            cluster.expire(heap);
            rejoined.join();
            try (TypedScope scope = schema.in(heap.scope(PATIENCE))) {
                assertThrows(ClosedException.class, () -> map.get(scope, "A1"));
            }
        }
    }

    @Test
    void aWatchThatIsWaitingIsTold(Driftwood heap, Driftwood other) throws InterruptedException {
        Schema schema = Schema.declare(heap, Crate.class);
        try (Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "watched", String.class, Crate.class);
                Watch<Crate> watch = map.watch("A1")) {
            assertNull(watch.next());
            theirs.removeRoot("watched");
            assertThrows(ClosedException.class, () -> watch.next(PATIENCE));
        }
    }

    @Test
    void oneThatNobodyCallsAnyMoreIsLetGoOfToo(Driftwood heap, Driftwood other, EmbeddedCluster cluster)
            throws InterruptedException {
        Schema schema = Schema.declare(heap, Crate.class);
        try (var _ = HeapMap.open(schema, "forgotten", String.class, Crate.class);
                var used = HeapMap.open(schema, "in use", String.class, Crate.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            long id;
            try (Scope theirs = other.scope(PATIENCE)) {
                id = requireNonNull(theirs.getRoot("forgotten")).id();
                theirs.removeRoot("forgotten");
            }
            for (int second = 0; second < 5; second++) {
                used.put(scope, "A1", new Crate(second));
                Thread.sleep(1000);
            }
            cluster.awaitCollection();
            assertFalse(scope.raw().exists(id));
        }
    }

    @Test
    void soIsAListOfAnIdleProgramAmongHundredsThatStay(Driftwood heap, Driftwood other, EmbeddedCluster cluster) {
        Schema schema = Schema.declare(heap, Crate.class);
        List<HeapList<Crate>> lists = IntStream.range(0, 300)
                .mapToObj(number -> HeapList.open(schema, "idle " + number, Crate.class))
                .toList();
        long id;
        try (Scope theirs = other.scope(PATIENCE)) {
            id = requireNonNull(theirs.replaceRoot("idle 290", null)).id();
        }
        assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
            try (Scope theirs = other.scope(PATIENCE)) {
                while (theirs.exists(id)) cluster.awaitCollection();
            }
        });
        try (TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            assertEquals(0, lists.get(291).size(scope));
            assertThrows(ClosedException.class, () -> lists.get(290).size(scope));
        }
        lists.forEach(HeapList::close);
    }
}

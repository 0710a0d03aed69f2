package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The threads of one body may share its transaction, and each of their calls on a collection is atomic. */
@WithDriftwood
@Timeout(120)
class SharedTransactionTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int CALLS = 300;

    @Immutable
    record Crate(long weight) {
        static final Index<Crate, Long> BY_WEIGHT = Index.of("weight", Long.class, Crate::weight);
    }

    record Label(long number, Handle<Crate> crate) {}

    record Bay(Label label) {
        static final Field<Bay, Label> LABEL = Field.of(Bay::label);
    }

    /** Returns how many of the calls gave true. */
    private static long inParallel(IntPredicate call) {
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            List<CompletableFuture<Boolean>> calls = IntStream.range(0, CALLS)
                    .mapToObj(i -> CompletableFuture.supplyAsync(() -> call.test(i), threads))
                    .toList();
            return calls.stream().filter(CompletableFuture::join).count();
        }
    }

    @Test
    void appendsAreAllKept(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var list = HeapList.create(schema, Crate.class)) {
            scope.update(tx -> inParallel(i -> list.add(tx, new Crate(i)) >= 0));
            assertEquals(
                    CALLS,
                    list.stream(scope)
                            .map(each -> each.value().weight)
                            .distinct()
                            .count());
        }
    }

    @Test
    void updatesOfOneKeyAreAllKeptAndSoIsItsIndex(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Crate.class, Crate.BY_WEIGHT)) {
            map.put(scope, "A1", new Crate(0));
            scope.update(tx ->
                    inParallel(_ -> map.update(tx, "A1", old -> new Crate(requireNonNull(old).weight + 1)) != null));
            assertEquals(
                    List.of(new Crate(CALLS)),
                    map.find(scope, Crate.BY_WEIGHT, Range.all())
                            .map(each -> each.value())
                            .toList());
        }
    }

    @Test
    void ofConditionalWritesOnlyOneSucceeds(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Crate.class);
                var list = HeapList.create(schema, Crate.class, 1, 4)) {
            Handle<Crate> crate = scope.allocate(Crate.class, new Crate(1));
            scope.update(tx -> {
                assertEquals(1, inParallel(_ -> map.putIfAbsent(tx, "A1", crate) == null));
                assertEquals(1, inParallel(_ -> list.compareAndSet(tx, 0, null, crate)));
            });
        }
    }

    @Test
    void aBodyThatLeavesAThreadInTheMiddleOfACallCommitsNothing(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
        CompletableFuture<Crate> mayEnd = new CompletableFuture<>();
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Crate.class)) {
            assertThrows(
                    BadArgumentException.class,
                    () -> scope.update(tx -> {
                        map.put(tx, "A1", new Crate(1));
                        var _ = CompletableFuture.runAsync(
                                () -> map.update(tx, "A2", _ -> {
                                    hasBegun.complete(true);
                                    return mayEnd.join();
                                }),
                                Thread::startVirtualThread);
                        hasBegun.join();
                    }));
            assertEquals(0, map.size(scope));
        } finally {
            mayEnd.complete(new Crate(2));
        }
    }

    @Test
    void aValueAndItsHandlesAreSetTogether(Driftwood heap) {
        Schema schema = Schema.declare(heap, Bay.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            scope.update(tx -> {
                List<Label> labels = IntStream.range(0, CALLS)
                        .mapToObj(i -> new Label(i, tx.create(new Crate(i))))
                        .toList();
                Handle<Bay> bay = tx.create(new Bay(labels.getFirst()));
                for (int round = 0; round < 10; round++)
                    assertEquals(CALLS, inParallel(i -> {
                        tx.set(bay, Bay.LABEL, labels.get(i));
                        return labels.contains(tx.get(bay).label);
                    }));
            });
        }
    }

    @Test
    void aBodyMayLockItsTransactionAroundACall(Driftwood heap) {
        try (TypedScope scope = Schema.declare(heap, Bay.class).in(heap.scope(PATIENCE))) {
            Handle<Crate> crate = scope.allocate(Crate.class, new Crate(1));
            Handle<Bay> bay = scope.allocate(Bay.class, new Bay(new Label(1, crate)));
            assertTimeoutPreemptively(
                    PATIENCE,
                    () -> scope.update(tx -> {
                        synchronized (tx.raw()) {
                            tx.set(bay, Bay.LABEL, new Label(2, crate));
                            assertEquals(2, tx.get(bay).label().number());
                        }
                    }));
        }
    }
}

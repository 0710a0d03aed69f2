package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Watch;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client with several loops, on real threads. Each new scope is on another loop than the last. */
@WithDriftwood
class ClientLoopsTest {
    private static final int LOOPS = 3;
    private static final Duration LONG = Duration.ofSeconds(60);

    record Count(long value) {}

    private static Driftwood connect(EmbeddedCluster cluster, String name) {
        return Driftwood.connect(cluster.options().name(name).deadline(LONG).loops(LOOPS, LOOPS));
    }

    @Test
    void anObjectLivesForAsLongAsItsHandleIsPassedFromLoopToLoop(EmbeddedCluster cluster) {
        try (Driftwood heap = connect(cluster, "passer")) {
            long before = cluster.awaitCollection();
            var cycles = CompletableFuture.runAsync(
                    () -> IntStream.range(0, 3).forEach(_ -> cluster.awaitCollection()), Thread::startVirtualThread);
            inThreads(4, thread -> {
                Scope holder = heap.scope();
                Ref object = holder.allocate(Draft.of().longs(thread));
                while (!cycles.isDone()) {
                    Scope next = heap.scope();
                    object = next.keep(object);
                    holder.close();
                    holder = next;
                    assertEquals(thread, holder.getLong(object, 0));
                }
                holder.close();
            });
            assertEquals(before, cluster.awaitCollection());
        }
    }

    @Test
    void messagesKeepTheirOrderWhicheverScopesSendAndReceiveThem(EmbeddedCluster cluster) throws Exception {
        try (Driftwood heap = connect(cluster, "sender");
                Scope kept = heap.scope()) {
            Ref channel = kept.openChannel(Place.anywhere(), 1000);
            List<CompletableFuture<Void>> sends = new ArrayList<>();
            for (int i = 0; i < 400; i++) {
                Draft message = Draft.of().longs(i);
                try (Scope scope = heap.scope()) {
                    if (i % 50 != 49) sends.add(scope.async().send(channel, message));
                    else
                        scope.transact(tx -> {
                            tx.send(channel, message);
                            return true;
                        });
                }
            }
            sends.forEach(CompletableFuture::join);
            for (int i = 0; i < 400; i++) {
                // A lease that its scope's closing gives back must not be overtaken.
                try (Scope scope = heap.scope()) {
                    if (i % 10 == 0) assertTrue(scope.lease(channel, LONG, LONG).isPresent());
                }
                try (Scope scope = heap.scope()) {
                    assertEquals(
                            i, scope.receive(channel, LONG).orElseThrow().view().getLong(0));
                }
            }
        }
    }

    @Test
    void rivalTransactionsOnEveryLoopDoEachJobOnce(EmbeddedCluster cluster) {
        try (Driftwood heap = connect(cluster, "worker");
                Scope kept = heap.scope()) {
            Ref jobs = kept.openChannel(Place.anywhere(), 1000);
            Ref total = kept.allocate(Draft.of().longs(0));
            inThreads(6, _ -> {
                for (int i = 1; i <= 20; i++) {
                    Draft job = Draft.of().longs(i);
                    inScope(
                            heap,
                            scope -> scope.transact(tx -> {
                                tx.send(jobs, Draft.of().refs(tx.create(job)));
                                return true;
                            }));
                    try (Scope scope = heap.scope()) {
                        Ref receipt = scope.transact(tx -> {
                            Message message = tx.receive(jobs, LONG).orElseThrow();
                            long amount = tx.read(Objects.requireNonNull(
                                            message.view().getRef(0)))
                                    .getLong(0);
                            tx.setLong(total, 0, tx.read(total).getLong(0) + amount);
                            return tx.create(Draft.of().longs(7));
                        });
                        assertEquals(7, scope.getLong(receipt, 0));
                    }
                }
            });
            assertEquals(6 * 210, kept.getLong(total, 0));
        }
    }

    @Test
    void aMapAndItsWatchAreSharedByTheLoopsAndOutliveAnExpiry(EmbeddedCluster cluster) throws Exception {
        try (Driftwood heap = connect(cluster, "mapper")) {
            Schema schema = Schema.declare(heap, Count.class);
            var map = HeapMap.open(schema, "counts", Long.class, Count.class);
            IntConsumer fill = thread -> {
                for (long key = 100L * thread; key < 100L * thread + 100; key++) {
                    try (TypedScope scope = schema.scope()) {
                        Count old = map.get(scope, key);
                        map.put(scope, key, new Count(old == null ? 1 : old.value() + 1));
                    }
                }
            };
            inThreads(8, fill);
            List<Scope> old =
                    IntStream.range(0, LOOPS).mapToObj(_ -> heap.scope()).toList();
            try (Watch<Count> watch = map.watch(799L)) {
                assertEquals(new Count(1), watch.next(LONG));
                CompletableFuture<Boolean> rejoined = new CompletableFuture<>();
                heap.afterEachRejoin(() -> rejoined.complete(true));
                cluster.expire(heap);
                rejoined.get(60, TimeUnit.SECONDS);
                for (Scope scope : old) assertThrows(ExpiredException.class, () -> scope.getRoot("counts"));
                inThreads(8, fill);
                assertEquals(new Count(2), watch.next(LONG));
            }
            try (TypedScope scope = schema.scope()) {
                for (long key = 0; key < 800; key++) assertEquals(new Count(2), map.get(scope, key));
            }
            assertEquals(LOOPS, loopThreads("mapper"));
        }
        assertEquals(0, loopThreads("mapper"));
    }

    @Test
    void aCallbackThatBlocksOnEveryLoopHoldsUpNoCall(EmbeddedCluster cluster) {
        CompletableFuture<Boolean> letGo = new CompletableFuture<>();
        try (Driftwood heap = connect(cluster, "blocker")) {
            for (int loop = 0; loop < LOOPS; loop++) {
                Scope scope = heap.scope();
                CompletableFuture<Boolean> inListener = new CompletableFuture<>();
                var blockingCall = inListener.thenApply(_ -> inScope(heap, other -> other.listRoots("", 1)));
                scope.trace(_ -> {
                    inListener.complete(true);
                    letGo.join();
                });
                assertEquals(7, scope.getLong(scope.allocate(Draft.of().longs(7)), 0));
                assertInstanceOf(
                        IllegalStateException.class,
                        assertThrows(CompletionException.class, blockingCall::join)
                                .getCause());
            }
            assertEquals(0, heap.rejoins());
        } finally {
            letGo.complete(true);
        }
    }

    @Test
    void theProgramEndsIfAnyOfItsLoopsFails(EmbeddedCluster cluster) {
        for (int broken = 0; broken < 2; broken++) {
            try (Driftwood heap = connect(cluster, "failing")) {
                Ref channel = heap.scope().openChannel(Place.anywhere(), 1);
                var waiting = heap.scope().async().receive(channel, LONG);
                HeldLoop.fail(heap, broken);
                assertInstanceOf(
                        DriftwoodException.class,
                        assertThrows(CompletionException.class, waiting::join).getCause());
            }
            assertEquals(0, loopThreads("failing"));
        }
    }

    @Test
    void aFurtherLoopStartsOnlyWhenTheFirstIsBusy(EmbeddedCluster cluster) throws Exception {
        try (Driftwood heap =
                Driftwood.connect(cluster.options().name("growing").loops(2))) {
            Thread.sleep(500);
            assertEquals(1, loopThreads("growing"));
            CompletableFuture<Boolean> enough = new CompletableFuture<>();
            keepBusy(heap, enough.completeOnTimeout(false, 60, TimeUnit.SECONDS));
            while (loopThreads("growing") == 1 && !enough.isDone()) Thread.sleep(100);
            assertFalse(enough.isDone(), "a minute went by with one busy loop");
            enough.complete(true);
        }
    }

    private static void keepBusy(Driftwood heap, CompletableFuture<?> until) {
        var _ = heap.after(Duration.ZERO).thenRun(() -> {
            for (long endNs = System.nanoTime() + 2_000_000; System.nanoTime() - endNs < 0; ) Thread.onSpinWait();
            if (!until.isDone()) keepBusy(heap, until);
        });
    }

    private static long loopThreads(String name) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("driftwood-" + name + "(-loop-\\d+)?"))
                .count();
    }

    private static <T> T inScope(Driftwood heap, Function<Scope, T> work) {
        try (Scope scope = heap.scope()) {
            return work.apply(scope);
        }
    }

    private static void inThreads(int count, IntConsumer work) {
        IntStream.range(0, count)
                .mapToObj(thread -> CompletableFuture.runAsync(() -> work.accept(thread), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}

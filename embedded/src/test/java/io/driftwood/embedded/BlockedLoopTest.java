package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.CallListener;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

/** No code of the application's holds up a deadline or a lease, wherever the client runs it, and however it blocks. */
@Isolated
@WithDriftwood
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedLoopTest {
    private static @Nullable Options holdersOptions;

    private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();
    private final Semaphore blocked = new Semaphore(0);

    record Berth(long length) {}

    /** The usual lazy holder. Its listener cannot run until the class has been initialised. */
    private static final class Holder {
        static final AtomicInteger CALLS = new AtomicInteger();
        static final Driftwood HEAP = Driftwood.connect(
                Objects.requireNonNull(holdersOptions).listener((_, _, _) -> CALLS.incrementAndGet()));
        static final Schema SCHEMA = Schema.declare(HEAP, Berth.class);
    }

    @AfterEach
    void release() {
        released.complete(null);
    }

    private void block() {
        blocked.release();
        released.join();
    }

    private void spin() {
        blocked.release();
        while (!released.isDone()) Thread.onSpinWait();
    }

    /** The timer is slow enough that the work is chained before it is due. */
    private static CompletableFuture<Void> onLoop(Driftwood heap, Runnable work) {
        return heap.after(Duration.ofMillis(300)).thenRun(work);
    }

    private static void assertServes(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref counter = scope.allocate(Draft.of().longs(1));
            assertEquals(1, scope.async().getAndAdd(counter, 0, 1).join());
            long seen = scope.transact(tx -> {
                long before = tx.read(counter).getLong(0);
                tx.setLong(counter, 0, before + 1);
                return before;
            });
            assertEquals(2, seen);
        }
    }

    @Test
    void callsAreServedWhileACallbackWaits(Driftwood heap) throws InterruptedException {
        var _ = onLoop(heap, this::block);
        blocked.acquire();
        assertServes(heap);
    }

    @Test
    void callsAreServedWhileACallbackSpins(Driftwood heap) throws InterruptedException {
        var _ = onLoop(heap, this::spin);
        blocked.acquire();
        assertServes(heap);
    }

    @Test
    void aCallbackThatJoinsAnotherCallGetsItsAnswer(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of().longs(7));
            onLoop(heap, () -> assertEquals(7, scope.async().read(object).join().getLong(0)))
                    .join();
            assertServes(heap);
        }
    }

    @Test
    void whatElseIsChainedToTheSameFutureRuns(Driftwood heap) {
        CompletableFuture<Void> due = heap.after(Duration.ofMillis(300));
        CompletableFuture<Void> before = due.thenRun(() -> {});
        var _ = due.thenRun(this::block);
        before.runAfterBoth(due.thenRun(() -> {}), () -> {}).join();
        assertServes(heap);
    }

    @Test
    void callsThatGetNoAnswerEndByTheirDeadlineMeanwhile(EmbeddedCluster cluster, Driftwood heap) throws Exception {
        try (Scope patient = heap.scope();
                Scope scope = heap.scope(Duration.ofSeconds(1))) {
            Ref counter = patient.allocate(Draft.of().longs(0));
            var _ = onLoop(heap, this::block);
            cluster.nodes().forEach(EmbeddedNode::pause);
            blocked.acquire();
            var write = scope.async().getAndAdd(counter, 0, 1);
            assertThrows(RefusedException.class, () -> scope.getRoot("any"));
            var failure = assertThrows(ExecutionException.class, () -> write.get(2, TimeUnit.SECONDS));
            var unknown = assertInstanceOf(OutcomeUnknownException.class, failure.getCause());
            cluster.nodes().forEach(EmbeddedNode::resume);
            assertEquals(0L, unknown.outcome().join());
        }
    }

    @Test
    void theLeaseIsRenewedMeanwhile(EmbeddedCluster cluster) throws InterruptedException {
        try (Driftwood heap = Driftwood.connect(cluster.options().lease(Duration.ofSeconds(3)));
                Scope scope = heap.scope()) {
            Ref held = scope.allocate(Draft.of().longs(7));
            var _ = onLoop(heap, this::block);
            Thread.sleep(5000);
            cluster.awaitCollection();
            assertEquals(7, scope.getLong(held, 0));
            assertEquals(0, heap.rejoins());
        }
    }

    @Test
    void hundredsOfCallbacksThatAllBlockHoldUpNoCall(Driftwood heap) throws InterruptedException {
        for (int i = 0; i < 300; i++) {
            var _ = onLoop(heap, this::block);
        }
        // One after another, they would take half a minute to be found out.
        assertTrue(blocked.tryAcquire(300, 10, TimeUnit.SECONDS));
        assertServes(heap);
    }

    @Test
    void callbacksThatEachBlockForAMomentDoNotAddUp(Driftwood heap) throws Exception {
        List<CompletableFuture<Void>> slow = new ArrayList<>();
        for (int i = 0; i < 2000; i++) slow.add(onLoop(heap, () -> LockSupport.parkNanos(20_000_000)));
        // One after another, they would take 40 s.
        CompletableFuture.allOf(slow.toArray(CompletableFuture[]::new)).get(10, TimeUnit.SECONDS);
        assertServes(heap);
    }

    @Test
    void moreBlockedCallbacksThanSpareThreadsHoldUpNeitherAPlainCallNorLaterOnes(Driftwood heap) {
        HeldLoop.callBehind(heap, 4000, this::block, false);
        blocked.acquireUninterruptibly(2050);
        assertServes(heap);
    }

    @Test
    void norACallOfSeveralStepsThatIsAnsweredAmongThem(Driftwood heap) {
        assertTimeoutPreemptively(Duration.ofSeconds(6), () -> HeldLoop.callBehind(heap, 4000, this::block, true));
    }

    @Test
    void norOneWhoseStepIsOnAnotherLoop(EmbeddedCluster cluster) {
        assertStepOnAnotherLoopRuns(cluster);
    }

    private void assertStepOnAnotherLoopRuns(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(2, 2))) {
            assertNull(heap.scope().getRoot("none"));
            assertTimeoutPreemptively(
                    Duration.ofSeconds(6), () -> HeldLoop.callBehindOnFirstLoop(heap, 4000, this::block));
            release();
        }
    }

    @Test
    void norAFutureThatIsAnsweredAmongThem(Driftwood heap) {
        assertDoesNotThrow(() -> HeldLoop.futureBehind(heap, 4000, this::block).get(6, TimeUnit.SECONDS));
    }

    @Test
    void aCallerRunsItsOwnStepsIfThereAreNoVirtualThreads(EmbeddedCluster cluster) {
        try (var _ = new PinnedCarriers()) {
            assertStepOnAnotherLoopRuns(cluster);
        }
    }

    @Test
    void evenIfTheyAreSeveral(Driftwood heap) {
        try (var _ = new PinnedCarriers()) {
            assertTimeoutPreemptively(Duration.ofSeconds(6), () -> HeldLoop.callBehind(heap, 4000, this::block, true));
        }
    }

    @Test
    void orAreThoseOfACallOnAMap(Driftwood heap) {
        Schema schema = Schema.declare(heap, Berth.class);
        try (var map = HeapMap.create(schema, Long.class, Berth.class);
                TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(20)));
                var _ = new PinnedCarriers()) {
            map.put(scope, 1L, new Berth(7));
            // Once a loop has been taken over twice, each answer joins the queue behind the callbacks that have come
            // before it.
            var _ = HeldLoop.futureBehind(heap, 2, this::block);
            blocked.acquireUninterruptibly(2);
            var _ = HeldLoop.futureBehind(heap, 4000, this::block);
            assertEquals(new Berth(7), map.get(scope, 1L));
        }
    }

    @Test
    @KnownBug("many-blocked-callbacks")
    void norDoesAFutureWaitThen(Driftwood heap) {
        try (var _ = new PinnedCarriers()) {
            assertDoesNotThrow(
                    () -> HeldLoop.futureBehind(heap, 4000, this::block).get(6, TimeUnit.SECONDS));
        }
    }

    @Test
    void callbacksThatBlockForAMomentInOneTurnAfterAnotherLeaveTheLoop(Driftwood heap) throws Exception {
        CompletableFuture<Boolean> isAside = new CompletableFuture<>();
        blockAgainAndAgain(heap, isAside);
        assertTrue(isAside.get(20, TimeUnit.SECONDS));
    }

    private static void blockAgainAndAgain(Driftwood heap, CompletableFuture<Boolean> isAside) {
        var _ = heap.after(Duration.ofMillis(10)).thenRun(() -> {
            if (Thread.currentThread().getName().endsWith("-callback")) isAside.complete(true);
            spinFor(200_000_000);
            if (!isAside.isDone()) blockAgainAndAgain(heap, isAside);
        });
    }

    /** A thread that reads a socket looks the same. */
    private static void spinFor(long nanos) {
        for (long beganNs = System.nanoTime(); System.nanoTime() - beganNs < nanos; ) Thread.onSpinWait();
    }

    @Test
    void theLeaseIsRenewedDuringAGreatManyQuickCallbacks(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().lease(Duration.ofSeconds(3)));
                Scope scope = heap.scope()) {
            HeldLoop.callBehind(heap, 30_000, () -> spinFor(200_000), false);
            assertNull(scope.getRoot("none"));
            assertEquals(0, heap.rejoins());
        }
    }

    @Test
    void callbacksThatAreQuickRunInOrderOnOneThread(Driftwood heap) {
        List<Thread> threads = new ArrayList<>();
        List<Integer> order = new ArrayList<>();
        CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
        for (int i = 0; i < 100; i++) {
            int number = i;
            last = onLoop(heap, () -> {
                threads.add(Thread.currentThread());
                order.add(number);
            });
        }
        last.join();
        assertEquals(1, threads.stream().distinct().count());
        assertEquals(order.stream().sorted().toList(), order);
        assertEquals(100, order.size());
    }

    @Test
    void aListenerThatBlocksTakesOneThreadAndHearsOfEveryCallLater(EmbeddedCluster cluster) throws Exception {
        CountDownLatch transactions = new CountDownLatch(50);
        CallListener listener = (kind, _, _) -> {
            block();
            if (kind == CallListener.Kind.TRANSACTION) transactions.countDown();
        };
        try (Driftwood heap = Driftwood.connect(cluster.options().listener(listener))) {
            for (int i = 0; i < 50; i++) assertServes(heap);
            assertEquals(1, blocked.availablePermits());
            release();
            transactions.await();
        }
    }

    @Test
    void aListenerThatBlocksDoesNotKeepATransactionFromReturning(EmbeddedCluster cluster) {
        CallListener listener = (kind, _, _) -> {
            if (kind == CallListener.Kind.TRANSACTION) block();
        };
        try (Driftwood heap = Driftwood.connect(cluster.options().listener(listener))) {
            assertServes(heap);
            assertServes(heap);
        }
    }

    @Test
    void norDoesOneThatBlocksAtItsReadOrItsCommit(EmbeddedCluster cluster) {
        for (CallListener.Kind blocking : List.of(CallListener.Kind.READ, CallListener.Kind.COMMIT)) {
            CallListener listener = (kind, _, _) -> {
                if (kind == blocking) block();
            };
            try (Driftwood heap = Driftwood.connect(cluster.options().listener(listener))) {
                assertServes(heap);
                assertServes(heap);
            }
        }
    }

    @Test
    void aStaticInitialiserCanUseAClientWhoseListenerNeedsItsClass(EmbeddedCluster cluster) throws Exception {
        holdersOptions = cluster.options();
        Holder.SCHEMA.scope().close();
        while (Holder.CALLS.get() == 0) Thread.sleep(10);
        Holder.HEAP.close();
    }

    @Test
    void aTraceThatBlocksHoldsUpNotEvenItsOwnCall(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            scope.trace(_ -> block());
            for (int i = 0; i < 20; i++) assertNull(scope.getRoot("none"));
            assertEquals(1, blocked.availablePermits());
        }
    }

    @Test
    void aListenerOfRejoinsThatBlocksHoldsUpNeitherCallsNorTheNextRejoin(EmbeddedCluster cluster, Driftwood heap)
            throws InterruptedException {
        heap.afterEachRejoin(this::block);
        for (int rejoins = 1; rejoins <= 2; rejoins++) {
            cluster.expire(heap);
            blocked.acquire();
            assertEquals(rejoins, heap.rejoins());
            assertServes(heap);
        }
    }

    @Test
    void aCallbackOnTheConnectCanUseTheClient(EmbeddedCluster cluster) {
        Driftwood.connectAsync(cluster.options())
                .thenApply(heap -> {
                    assertNull(heap.automatic().async().getRoot("none").join());
                    return heap;
                })
                .join()
                .close();
    }

    @Test
    void theClientClosesMeanwhile(EmbeddedCluster cluster) throws InterruptedException {
        Driftwood heap = cluster.connect();
        int id = heap.programId();
        var _ = onLoop(heap, this::block);
        // This one blocks when the close fails its future.
        var _ = heap.after(Duration.ofHours(1)).whenComplete((_, _) -> block());
        blocked.acquire();
        heap.close();
        blocked.acquire();
        assertTrue(cluster.status().programs().stream().noneMatch(program -> program.id() == id));
    }
}

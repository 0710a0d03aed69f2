package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** To the application, a loop that throws is an expiry. */
@WithDriftwood
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailedLoopTest {
    @Test
    void theClientJoinsAgainWhicheverLoopFails(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(2, 2))) {
            for (int broken = 0; broken < 2; broken++) {
                Scope old = heap.scope();
                int id = heap.programId();
                Ref channel = old.openChannel(Place.anywhere(), 1);
                var waiting = old.async().receive(channel, Duration.ofHours(1));
                HeldLoop.fail(heap, broken);
                assertThrows(CompletionException.class, waiting::join);
                try (Scope scope = heap.scope(Duration.ofSeconds(30))) {
                    assertNull(scope.getRoot("none"));
                }
                assertEquals(broken + 1, heap.rejoins());
                assertThrows(ExpiredException.class, () -> old.getRoot("none"));
                assertTrue(cluster.status().programs().stream().noneMatch(program -> program.id() == id));
            }
        }
    }

    @Test
    void itsProgramHasLeftWhenCloseReturns(EmbeddedCluster cluster) {
        for (var options : List.of(cluster.options().neverRejoin(), cluster.options())) {
            int id;
            try (Driftwood heap = Driftwood.connect(options)) {
                id = heap.programId();
                var call = HeldLoop.callThatThrows(heap, new OutOfMemoryError("Java heap space"));
                assertThrows(CompletionException.class, call::join);
            }
            assertTrue(cluster.status().programs().stream().noneMatch(program -> program.id() == id));
        }
    }

    @Test
    void itsProgramHasLeftEvenIfTheShortageOutlastsTheClose(EmbeddedCluster cluster) {
        var isShort = new AtomicBoolean();
        var inherited = new InheritableThreadLocal<Boolean>() {
            @Override
            protected Boolean childValue(Boolean parents) {
                if (isShort.get()) throw new OutOfMemoryError("unable to create native thread");
                return parents;
            }
        };
        inherited.set(true);
        int id;
        try (Driftwood heap = Driftwood.connect(cluster.options().neverRejoin())) {
            inherited.remove();
            id = heap.programId();
            isShort.set(true);
            var call = HeldLoop.callThatThrows(heap, new OutOfMemoryError("Java heap space"));
            assertThrows(CompletionException.class, call::join);
        } finally {
            isShort.set(false);
        }
        assertTrue(cluster.status().programs().stream().noneMatch(program -> program.id() == id));
    }

    @Test
    void theCallThatItHadInItsHandsEnds(Driftwood heap) {
        var call = HeldLoop.callThatThrows(heap, new OutOfMemoryError("Java heap space"));
        var failure = assertThrows(ExecutionException.class, () -> call.get(20, TimeUnit.SECONDS));
        assertTrue(
                assertInstanceOf(DriftwoodException.class, failure.getCause()).mayHaveTakenEffect());
        assertFalse(failure.getCause() instanceof ExpiredException, "that would say that it can no longer take effect");
    }

    @Test
    void aCallWhoseCompletionThrowsEnds(Driftwood heap) {
        var call = HeldLoop.callWhoseCompletionThrows(heap, new OutOfMemoryError("Java heap space"));
        assertThrows(ExecutionException.class, () -> call.get(20, TimeUnit.SECONDS));
    }

    @Test
    void theClientJoinsAgainAfterAShortageOfThreads(EmbeddedCluster cluster) throws Exception {
        var shortage = new CountDownLatch(2);
        var hasBegun = new AtomicBoolean();
        // The client's threads inherit this, and so it is asked whenever one of them makes another.
        var inherited = new InheritableThreadLocal<Boolean>() {
            @Override
            protected Boolean childValue(Boolean parents) {
                if (!hasBegun.get() || shortage.getCount() == 0) return parents;
                shortage.countDown();
                throw new OutOfMemoryError("unable to create native thread");
            }
        };
        inherited.set(true);
        try (Driftwood heap = cluster.connect()) {
            inherited.remove();
            var rejoined = new CountDownLatch(1);
            heap.afterEachRejoin(rejoined::countDown);
            hasBegun.set(true);
            cluster.expire(heap);
            assertTrue(rejoined.await(20, TimeUnit.SECONDS));
            assertEquals(0, shortage.getCount());
        }
    }

    @Test
    void aReceiveWhoseEndIsLostFailsWithAnotherLoop(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(2, 2).neverRejoin())) {
            assertNull(heap.scope().getRoot("none"));
            HeldLoop.fail(heap, 1);
            assertThrows(DriftwoodException.class, () -> HeldLoop.receiveInVain(heap));
        }
    }

    @Test
    void andSoonAfterItsDeadlineIfItsClientGoesOn(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMillis(500)))) {
            assertTimeoutPreemptively(
                    Duration.ofSeconds(4),
                    () -> assertThrows(DriftwoodException.class, () -> HeldLoop.receiveInVain(heap)));
        }
    }

    @Test
    void soDoesATransactionWhichSaysThatItMayHaveCommitted(Driftwood heap) {
        try (Scope scope = heap.scope(Duration.ofMillis(500))) {
            assertTrue(assertThrows(DriftwoodException.class, () -> HeldLoop.transactInVain(scope))
                    .mayHaveTakenEffect());
            assertThrows(RefusedException.class, () -> scope.transact(tx -> tx.await(new CompletableFuture<>())));
        }
        assertEquals(0, heap.rejoins());
    }

    @Test
    @KnownBug("future-hangs-after-brief-oom")
    void andAnAsynchronousOne(Driftwood heap) {
        try (Scope scope = heap.scope(Duration.ofMillis(500))) {
            var call = HeldLoop.transactAsyncInVain(scope);
            assertThrows(ExecutionException.class, () -> call.get(4, TimeUnit.SECONDS));
        }
    }

    @Test
    void andAStepOfACallOnACollection(EmbeddedCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMillis(500)))) {
            assertThrows(RefusedException.class, () -> heap.awaitStep(new CompletableFuture<>(), false));
            assertTrue(assertThrows(DriftwoodException.class, () -> heap.awaitStep(new CompletableFuture<>(), true))
                    .mayHaveTakenEffect());
        }
    }

    @Test
    void aCallWhoseLoopIsOnlyLateGetsItsRealOutcome(Driftwood heap) {
        try (Scope scope = heap.scope(Duration.ofMillis(100))) {
            var _ = HeldLoop.during(heap, () -> LockSupport.parkNanos(3_000_000_000L));
            assertThrows(RefusedException.class, () -> scope.removeRoot("none"));
        }
    }

    @Test
    void aLongWaitThatIsAsleepEndsWithItsClient(EmbeddedCluster cluster) {
        Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofHours(1)));
        var _ = heap.after(Duration.ofSeconds(2)).thenRun(heap::close);
        assertThrows(ClosedException.class, () -> HeldLoop.receiveInVain(heap));
    }

    @Test
    void andWithItsClientIfNoLoopHasFailed(Driftwood heap) {
        heap.close();
        assertTrue(assertThrows(ClosedException.class, () -> HeldLoop.receiveInVain(heap))
                .mayHaveTakenEffect());
    }
}

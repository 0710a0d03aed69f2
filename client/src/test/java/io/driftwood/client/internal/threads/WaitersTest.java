package io.driftwood.client.internal.threads;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.RefusedException;
import io.driftwood.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread plays the loop. */
@Timeout(120)
class WaitersTest implements Loop {
    private final List<Runnable> timers = new ArrayList<>();
    private final Waiters waiters = new Waiters(this, () -> this.isInTurn, true);
    private boolean isInTurn = true;

    @Test
    void everyThreadOfATurnIsWokenWithItsOwnOutcomeAndNoTimer() throws Exception {
        for (int threads : new int[] {1, 2, 15, 16, 50}) {
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            List<Future<@Nullable Throwable>> outcomes = new ArrayList<>();
            for (int i = 0; i < threads; i++) {
                calls.add(new CompletableFuture<>());
                outcomes.add(block(calls.get(i)));
            }
            for (int i = 0; i < threads; i++) calls.get(i).completeExceptionally(new RefusedException("call " + i));
            waiters.wake();
            for (int i = 0; i < threads; i++)
                assertEquals("call " + i, outcomes.get(i).get().getMessage());
        }
    }

    @Test
    void theLoopWakesTheShareOfAThreadThatHasDied() throws Exception {
        CompletableFuture<Void> fatal = new CompletableFuture<>() {
            @Override
            public <U> CompletableFuture<U> handle(BiFunction<? super Void, Throwable, ? extends U> handler) {
                var unused = super.handle(handler);
                throw new StackOverflowError();
            }
        };
        assertThrows(Exception.class, block(fatal)::get);
        CompletableFuture<Void> other = new CompletableFuture<>();
        Future<@Nullable Throwable> outcome = block(other);

        fatal.complete(null);
        other.complete(null);
        waiters.wake();
        assertEquals(1, timers.size());
        timers.get(0).run();
        assertNull(outcome.get());
    }

    @Test
    void aFutureThatEndsOutsideATurnWakesItsThreadAtOnce() throws Exception {
        CompletableFuture<Void> call = new CompletableFuture<>();
        Future<@Nullable Throwable> outcome = block(call);
        isInTurn = false;
        RuntimeException failure = new ClosedException("closed", false);
        call.completeExceptionally(failure);
        assertSame(failure, outcome.get());
    }

    @Test
    void anInterruptIsKeptForLater() throws Exception {
        CompletableFuture<Void> call = new CompletableFuture<>();
        FutureTask<Boolean> wasKept = new FutureTask<>(() -> {
            Thread.currentThread().interrupt();
            return waiters.await(call, () -> Long.MAX_VALUE) == null && call.isDone() && Thread.interrupted();
        });
        Thread thread = new Thread(wasKept);
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) Thread.sleep(1);
        call.complete(null);
        waiters.wake();
        assertTrue(wasKept.get());
    }

    @Test
    void aPoolWhoseOnlyThreadIsBlockedGoesOn() throws Exception {
        ForkJoinPool pool = new ForkJoinPool(1);
        CompletableFuture<Void> call = new CompletableFuture<>();
        isInTurn = false;
        Future<@Nullable Throwable> outcome = pool.submit(() -> waiters.await(call, () -> Long.MAX_VALUE));
        while (call.getNumberOfDependents() == 0) Thread.sleep(1);
        pool.execute(() -> call.complete(null));
        while (!outcome.isDone()) Thread.sleep(1);
        pool.shutdown();
    }

    /** Returns once a new thread waits for the call. */
    private Future<@Nullable Throwable> block(CompletableFuture<Void> call) throws InterruptedException {
        // It never looks done, so the thread returns only if it is woken.
        CompletableFuture<Void> opaque = new CompletableFuture<>() {
            @Override
            public <U> CompletableFuture<U> handle(BiFunction<? super Void, Throwable, ? extends U> handler) {
                return call.handle(handler);
            }
        };
        FutureTask<@Nullable Throwable> outcome = new FutureTask<>(() -> waiters.await(opaque, () -> Long.MAX_VALUE));
        new Thread(outcome).start();
        while (call.getNumberOfDependents() == 0) Thread.sleep(1);
        return outcome;
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.add(task);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(0);
    }
}

package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the threads of one transaction's body take turns at calls that read and then write. Validation cannot keep them apart, since
 * to the cluster they are one. It is not the transaction's monitor, which the loop needs in order to answer the holder's reads.
 */
final class CallLock {
    private final ReentrantLock lock = new ReentrantLock();
    private volatile boolean isClosed;

    /** Null unless a step is waiting for the holder. Guarded by this. */
    private @Nullable Wait wait;

    /** @param over completes on the loop, once the holder has let go or the deadline has come */
    private record Wait(CompletableFuture<Void> released, CompletableFuture<Void> over) {}

    <T extends @Nullable Object> T run(Supplier<T> call, long patienceNs) {
        if (!acquire(patienceNs)) throw tooLate();
        return runAndRelease(call);
    }

    /**
     * For the loop, which must not wait for the holder, since that may be waiting for the loop.
     *
     * @param timer gives a future that completes on the loop after so many nanoseconds
     */
    <T> CompletableFuture<T> runAsync(
            Supplier<T> step, LongSupplier timeLeftNs, LongFunction<CompletableFuture<Void>> timer) {
        Wait mine = acquireOrWait(timeLeftNs, timer);
        if (mine == null) return CompletableFuture.completedFuture(step).thenApply(this::runAndRelease);
        return mine.over.thenCompose(now -> timeLeftNs.getAsLong() > 0
                ? runAsync(step, timeLeftNs, timer)
                : CompletableFuture.failedFuture(tooLate()));
    }

    private synchronized @Nullable Wait acquireOrWait(
            LongSupplier timeLeftNs, LongFunction<CompletableFuture<Void>> timer) {
        if (lock.tryLock()) return null;
        if (wait == null || wait.over.isDone()) {
            CompletableFuture<Void> released = new CompletableFuture<>();
            CompletableFuture<Void> late = timer.apply(Math.max(0, timeLeftNs.getAsLong()));
            wait = new Wait(released, CompletableFuture.anyOf(released, late).thenCompose(either -> timer.apply(0)));
        }
        return wait;
    }

    private <T extends @Nullable Object> T runAndRelease(Supplier<T> call) {
        try {
            if (isClosed) throw new ClosedException("a transaction was used after its body had ended", false);
            return call.get();
        } finally {
            Wait ended = release();
            if (ended != null) ended.released.complete(null);
        }
    }

    private synchronized @Nullable Wait release() {
        lock.unlock();
        if (lock.isHeldByCurrentThread()) return null;
        Wait ended = wait;
        wait = null;
        return ended;
    }

    private static RefusedException tooLate() {
        return new RefusedException(
                "another thread of the transaction was in a call on a collection until the deadline");
    }

    /** The wait is bounded, since the holder may be in a function that waits for this thread. Like any call, it heeds no interrupt. */
    private boolean acquire(long patienceNs) {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    return lock.tryLock(patienceNs, TimeUnit.NANOSECONDS);
                } catch (InterruptedException e) {
                    wasInterrupted = true;
                }
            }
        } finally {
            if (wasInterrupted) Thread.currentThread().interrupt();
        }
    }

    /** The body has returned. False if a call is under way, of which a commit would have only a part. */
    boolean close() {
        if (isClosed) return true;
        // A call takes the lock before it looks at the flag, so either it is seen here or it is turned away.
        isClosed = true;
        return !lock.isLocked();
    }
}

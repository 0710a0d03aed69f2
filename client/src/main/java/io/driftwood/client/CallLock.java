package io.driftwood.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the threads of one transaction's body take turns at calls that read and then write. Validation cannot keep them apart, since
 * to the cluster they are one. It is not the transaction's monitor, which the loop needs in order to answer the holder's reads.
 */
final class CallLock {
    private final ReentrantLock lock = new ReentrantLock();
    private volatile boolean isClosed;

    <T extends @Nullable Object> T run(Supplier<T> call, long patienceNs) {
        if (!acquire(patienceNs))
            throw new RefusedException(
                    "another thread of the transaction was in a call on a collection until the deadline");
        try {
            if (isClosed) throw new ClosedException("a transaction was used after its body had ended", false);
            return call.get();
        } finally {
            lock.unlock();
        }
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

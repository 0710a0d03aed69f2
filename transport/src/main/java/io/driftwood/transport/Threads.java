package io.driftwood.transport;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/** For those who look for a closed client's threads at once, as a servlet container does when it stops an application. */
final class Threads {
    private static final long PATIENCE_MS = 200;

    private Threads() {}

    /** Waits for a thread that has only its last steps to take. Not for long, since one of those may be the application's. */
    static void awaitEnd(Thread thread) {
        if (thread == Thread.currentThread()) return;
        try {
            thread.join(PATIENCE_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The same for a pool that has been shut down. */
    static void awaitEnd(ExecutorService pool) {
        try {
            pool.awaitTermination(PATIENCE_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

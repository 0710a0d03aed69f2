package io.driftwood.transport;

import java.util.function.BooleanSupplier;

/**
 * Adaptive spinning, as in HotSpot's monitors and Linux's halt polling. Putting a thread to sleep and waking it takes tens
 * of microseconds, of both time and processor, so a wait that is about as short is better spent awake. Each spin that comes
 * to nothing doubles the number of waits that go without one. One thread uses it at a time.
 */
public final class Spinner {
    public static final long MAX_SPIN_NS = 150_000;

    /** So where spinning never pays, it costs under a microsecond for each wait. */
    private static final int MAX_BACKOFF = 255;

    private int backoff;
    private int skips;

    /** False if the caller is to sleep after all. */
    public boolean spinUntil(BooleanSupplier condition) {
        if (skips > 0) {
            skips--;
            return false;
        }
        long untilNs = System.nanoTime() + MAX_SPIN_NS;
        boolean isMet;
        boolean isInTime;
        do {
            Thread.onSpinWait();
            isMet = condition.getAsBoolean();
            isInTime = System.nanoTime() - untilNs < 0;
        } while (!isMet && isInTime);
        // A late success means that the thread lost its core, to somebody who had better have had it sooner.
        backoff = isInTime ? backoff / 2 : Math.min(MAX_BACKOFF, 2 * backoff + 1);
        skips = isInTime ? 0 : backoff;
        return isMet;
    }
}

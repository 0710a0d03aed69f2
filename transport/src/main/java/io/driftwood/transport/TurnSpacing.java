package io.driftwood.transport;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Keeps the starts of a loop's turns apart. See {@link EventLoop#spaceTurns}. */
record TurnSpacing(LongSupplier wantedNs) {
    static final TurnSpacing NONE = new TurnSpacing(() -> 0);

    /** Linux ends a sleep about this late. */
    private static final long TIMER_SLACK_NS = 50_000;

    void restAfter(long turnBeganNs) {
        long spacingNs = wantedNs.getAsLong();
        if (spacingNs == 0) return;
        long restNs = turnBeganNs + spacingNs - System.nanoTime() - TIMER_SLACK_NS;
        if (restNs > 0) LockSupport.parkNanos(restNs);
    }
}

package io.driftwood.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The pauses of transactions that have met a full shard or channel. Only another attempt can tell whether room has come. So the more
 * that wait, the longer each does, or their attempts would become an overload and hide its cause.
 */
final class RoomWaits {
    private static final long MIN_PAUSE_NS = MILLISECONDS.toNanos(10);
    private static final long MAX_LONE_PAUSE_NS = MILLISECONDS.toNanos(250);

    /** So all of them together make about 500 attempts a second, besides each one's last. */
    private static final long PAUSE_PER_WAITER_NS = MILLISECONDS.toNanos(2);

    private final AtomicInteger waiting = new AtomicInteger();

    long nextPauseNs(long lastPauseNs) {
        long loneNs = Math.min(MAX_LONE_PAUSE_NS, Math.max(MIN_PAUSE_NS, 2 * lastPauseNs));
        return Math.max(loneNs, waiting.get() * PAUSE_PER_WAITER_NS);
    }

    CallFuture<Void> pause(Engine engine, long pauseNs) {
        CallFuture<Void> over = engine.after(pauseNs);
        waiting.incrementAndGet();
        var unused = over.whenComplete((none, failure) -> waiting.decrementAndGet());
        return over;
    }
}

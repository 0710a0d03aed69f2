package io.driftwood.routing;

/**
 * N2: whether a process with many links needs its budget of packets. Distance and jitter are no sign of that, since sending less shortens neither.
 * The sign is a queue.
 *
 * <p>A budget that works takes its own sign away, and only lifting it can show whether it is still needed. So it is held for a time
 * after the last queue, and for longer whenever the queue has come straight back.
 */
final class Congestion {
    private static final long MIN_HOLD_NS = 2_000_000_000L;
    private static final long MAX_HOLD_NS = 128_000_000_000L;

    /** Relay groups outlast the budget by seconds, and the queue may stay away until they have ended too. */
    private static final long TRIAL_NS = 10_000_000_000L;

    /** Lifting a budget that is needed makes calls slow for a while, so those trials soon become rare. */
    private static final int BACKOFF = 8;

    private long holdNs = MIN_HOLD_NS;
    private long heldUntilNs;

    Congestion(long nowNs) {
        heldUntilNs = nowNs - TRIAL_NS;
    }

    void queueSeen(long nowNs) {
        long liftedNs = nowNs - heldUntilNs;
        if (liftedNs >= 0) holdNs = liftedNs < TRIAL_NS ? Math.min(BACKOFF * holdNs, MAX_HOLD_NS) : MIN_HOLD_NS;
        heldUntilNs = nowNs + holdNs;
    }

    boolean isHeld(long nowNs) {
        return nowNs - heldUntilNs < 0;
    }
}

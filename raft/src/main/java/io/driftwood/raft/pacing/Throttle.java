package io.driftwood.raft.pacing;

import java.util.concurrent.TimeUnit;

/** Keeps bulk work to a rate, so that it leaves the disk and the network to requests. */
public final class Throttle {
    /** Timers are coarse, so this much unused time may be made up for. */
    private static final long SLACK_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final TurnClock clock;
    private final long bytesPerSecond;
    private long freeAtNs;

    public Throttle(TurnClock clock, long bytesPerSecond) {
        this.clock = clock;
        this.bytesPerSecond = bytesPerSecond;
    }

    public boolean allows() {
        return clock.reached(freeAtNs);
    }

    /** The same, for work that goes before the rest. It may run a little ahead of the rate, and so leaves them only what it does not use. */
    public boolean allowsFirst() {
        return clock.reached(freeAtNs - SLACK_NS);
    }

    public void spend(int bytes) {
        spend(bytes, clock.nowNs());
    }

    public void spendFirst(int bytes) {
        spend(bytes, clock.nowNs() + SLACK_NS);
    }

    private void spend(int bytes, long latestNs) {
        long fromNs = Math.clamp(freeAtNs, clock.nowNs() - SLACK_NS, latestNs);
        freeAtNs = fromNs + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
    }
}

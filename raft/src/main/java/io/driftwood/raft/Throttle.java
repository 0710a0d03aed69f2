package io.driftwood.raft;

import java.util.concurrent.TimeUnit;

/** Keeps bulk work to a rate, so that it leaves the disk and the network to requests. */
final class Throttle {
    /** Timers are coarse, so this much unused time may be made up for. */
    private static final long SLACK_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final TurnClock pacer;
    private final long bytesPerSecond;
    private long freeAtNs;

    Throttle(TurnClock pacer, long bytesPerSecond) {
        this.pacer = pacer;
        this.bytesPerSecond = bytesPerSecond;
    }

    boolean allows() {
        return pacer.reached(freeAtNs);
    }

    void spend(int bytes) {
        long fromNs = Math.clamp(freeAtNs, pacer.nowNs() - SLACK_NS, pacer.nowNs());
        freeAtNs = fromNs + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
    }
}

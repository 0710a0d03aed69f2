package io.driftwood.transport;

import java.util.function.LongUnaryOperator;

/** Where a loop's time goes. It runs, or sleeps of its own will, and for the rest it is starved. */
final class ThreadTime {
    /** A selector may round a timeout up by so much. */
    private static final long OVERSLEEP_NS = 1_000_000;

    LongUnaryOperator cpuClock = nowNs -> nowNs;
    long turnEndedNs = System.nanoTime();
    private long restedNs;

    /** @param sleepNs for how long at most it had meant to sleep before this turn */
    void turnBegan(long beganNs, long sleepNs) {
        if (sleepNs > 0) restedNs += Math.min(beganNs - turnEndedNs, sleepNs + OVERSLEEP_NS);
    }

    long starvedNs(long nowNs) {
        return nowNs - restedNs - cpuClock.applyAsLong(nowNs);
    }
}

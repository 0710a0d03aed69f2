package io.driftwood.raft;

import io.driftwood.platform.Loop;

/**
 * Time, for all of a node's members. They have no timers of their own: each turn they look at their deadlines and say
 * when they next need a turn. Their slow work shares one tick, so that their heartbeats share packets.
 */
final class TurnClock {
    /** The clock starts here, so that a time of 0 is long ago. */
    private static final long START_NS = 1L << 50;

    private final Loop loop;
    private final long tickNs;
    private final long originNs;
    private long nowNs = START_NS;
    private long nextTickNs = START_NS;
    private long alarmNs = Long.MAX_VALUE;
    private long wantedNs = Long.MAX_VALUE;
    private long awakeSinceNs = START_NS;
    private boolean tick;

    TurnClock(Loop loop, long tickNs) {
        this.loop = loop;
        this.tickNs = tickNs;
        this.originNs = loop.nanoTime() - START_NS;
        loop.schedule(0, () -> {});
    }

    /** Reads the clock, at the start of a piece of work. */
    void look() {
        long previousNs = nowNs;
        nowNs = loop.nanoTime() - originNs;
        if (nowNs - previousNs > 2 * tickNs) awakeSinceNs = nowNs;
    }

    long nowNs() {
        return nowNs;
    }

    /** How long we have listened in vain since then. Time for which we were paused ourselves is not held against others. */
    long silenceNs(long heardNs) {
        return nowNs - Math.max(heardNs, awakeSinceNs);
    }

    void beginTurn() {
        look();
        tick = nowNs >= nextTickNs;
        if (tick) nextTickNs = nowNs + tickNs;
        wantedNs = nextTickNs;
    }

    boolean isTick() {
        return tick;
    }

    /** Whether the deadline has passed. If not, there will be a turn when it has. */
    boolean reached(long deadlineNs) {
        if (nowNs >= deadlineNs) return true;
        wantedNs = Math.min(wantedNs, deadlineNs);
        return false;
    }

    void endTurn() {
        if (wantedNs >= alarmNs) return;
        long dueNs = wantedNs;
        alarmNs = dueNs;
        loop.schedule(dueNs - nowNs, () -> {
            if (alarmNs == dueNs) alarmNs = Long.MAX_VALUE;
        });
    }
}

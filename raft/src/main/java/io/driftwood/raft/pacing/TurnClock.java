package io.driftwood.raft.pacing;

import io.driftwood.platform.Loop;

/**
 * Time, for all of a node's members. They have no timers of their own: each turn they look at their deadlines and say
 * when they next need a turn. Their slow work shares one tick, so that their heartbeats share packets.
 */
public final class TurnClock {
    /** The clock starts here, so that a time of 0 is long ago. */
    private static final long START_NS = 1L << 50;

    private final Loop loop;
    private final long heartbeatNs;
    private final long electionNs;
    private final long originNs;
    private long nowNs = START_NS;
    private long nextTickNs = START_NS;
    private long alarmNs = Long.MAX_VALUE;
    private long wantedNs = Long.MAX_VALUE;
    private long awakeSinceNs = START_NS;
    private boolean tick;

    public TurnClock(Loop loop, long heartbeatNs, long electionNs) {
        this.loop = loop;
        this.heartbeatNs = heartbeatNs;
        this.electionNs = electionNs;
        this.originNs = loop.nanoTime() - START_NS;
        loop.schedule(0, () -> {});
    }

    /** The time between ticks. */
    public long heartbeatNs() {
        return heartbeatNs;
    }

    /** The election timeout, of which all longer waits are multiples. */
    public long electionNs() {
        return electionNs;
    }

    /** Reads the clock, at the start of a piece of work. */
    public void look() {
        long previousNs = nowNs;
        nowNs = loop.nanoTime() - originNs;
        if (nowNs - previousNs > 2 * heartbeatNs) awakeSinceNs = nowNs;
    }

    public long nowNs() {
        return nowNs;
    }

    /** How long we have listened in vain since then. Time for which we were paused ourselves is not held against others. */
    public long silenceNs(long heardNs) {
        return nowNs - Math.max(heardNs, awakeSinceNs);
    }

    public void beginTurn() {
        look();
        tick = nowNs >= nextTickNs;
        if (tick) nextTickNs = nowNs + heartbeatNs;
        wantedNs = nextTickNs;
    }

    public boolean isTick() {
        return tick;
    }

    /** Whether the deadline has passed. If not, there will be a turn when it has. */
    public boolean reached(long deadlineNs) {
        if (nowNs >= deadlineNs) return true;
        wantedNs = Math.min(wantedNs, deadlineNs);
        return false;
    }

    public void endTurn() {
        if (nowNs < alarmNs && alarmNs <= wantedNs) return;
        alarmNs = wantedNs;
        loop.schedule(alarmNs - nowNs, () -> {});
    }
}

package io.driftwood.raft;

import io.driftwood.raft.pacing.TurnClock;

/**
 * How far a state machine is behind its log, in time. Bytes say little of that: an entry of 50 may copy a megabyte, or lie far
 * from the next on a slow disk. So it is timed in laps, each of which ends when all that was committed at its start has been applied.
 */
final class ApplyLag {
    /** The cost of an entry is the mean over about so much of the latest work. */
    private static final long MEMORY_NS = 1_000_000_000;

    private final TurnClock clock;
    private long lapEndIndex;
    private long lapBeganNs;
    private long waitingEntries;
    private boolean wasLastLapShort;
    private double recentNs;
    private double recentEntries;

    ApplyLag(TurnClock clock) {
        this.clock = clock;
        waitingEntries = Long.MAX_VALUE;
    }

    private long limitNs() {
        return clock.electionNs() / 2;
    }

    void worked(long entries, long tookNs) {
        double kept = MEMORY_NS / (double) (MEMORY_NS + tookNs);
        recentNs = kept * recentNs + tookNs;
        recentEntries = kept * recentEntries + entries;
    }

    void look(long appliedIndex, long commitIndex) {
        if (appliedIndex >= lapEndIndex) {
            wasLastLapShort = appliedIndex >= commitIndex || waitingEntries == 0 || isLapShort();
            lapEndIndex = commitIndex;
            lapBeganNs = clock.nowNs();
        }
        waitingEntries = commitIndex - appliedIndex;
    }

    private boolean isLapShort() {
        return clock.nowNs() - lapBeganNs <= limitNs();
    }

    /** As of the latest look. A burst shows in no lap until it has taken too long, so what is waiting is reckoned too. */
    boolean isShort() {
        return wasLastLapShort && isLapShort() && waitingEntries * recentNs <= limitNs() * Math.max(1, recentEntries);
    }
}

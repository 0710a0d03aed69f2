package io.driftwood.gc;

import io.driftwood.wire.RecentMax;

/**
 * The time that collection may take of one turn of a node's loop, for all its shards together: frames of marks and of
 * roots, the collector's records in a leader's log, slices and compaction. Each piece is bounded by itself, and this
 * bounds their sum. It decides only when a piece is done, never what the piece does. Only the loop may spend it.
 *
 * <p>Work that finds no room is owed a piece in the next round, and a round lasts until all that are owed one have had it. They share a
 * small overdraft in each turn. So none starves, and a turn overruns by that and two pieces, however many shards the loop has.
 */
public final class TurnBudget {
    /** A request may wait for the end of one turn and the start of the next, and each may overrun by a piece. */
    private static final long USUAL_NS = 1_000_000;
    /** A4: an overload's long turns give a part of their length, up to this, or they would starve collection. */
    private static final long MAX_NS = 3_000_000;

    private static final int LONG_TURNS_PART = 4;
    private static final long OVERDRAFT_NS = 500_000;
    private static final long SLOW_NS = 5_000_000;

    /** The most that collection has taken of a turn. */
    public final RecentMax longest = new RecentMax();

    public final RecentMax longestCpu = new RecentMax();

    private long limitNs = USUAL_NS;
    private long spentNs;
    private long spentCpuNs;
    private long turnEndedNs;
    private boolean wasBusy;

    private long round;
    private boolean isRoundOver = true;

    /** What the turn may have spent when its overdraft has gone, or 0 if it has not needed one. */
    private long overdraftEndNs;

    /** One kind of work of one shard. */
    public final class Claimant {
        private long owedInRound = Long.MAX_VALUE;

        /** Whether it may do a piece now. If not, it must see to it that there is another turn. */
        public boolean mayGo() {
            boolean isOwed = owedInRound <= round;
            if (hasRoom() || (isOwed && hasOverdraft())) {
                owedInRound = Long.MAX_VALUE;
                return true;
            }
            if (isOwed) isRoundOver = false;
            else owedInRound = round + 1;
            return false;
        }
    }

    public Claimant newClaimant() {
        return new Claimant();
    }

    private boolean hasOverdraft() {
        if (overdraftEndNs == 0) overdraftEndNs = spentNs + OVERDRAFT_NS;
        return spentNs < overdraftEndNs;
    }

    public boolean hasRoom() {
        return spentNs < limitNs;
    }

    /** Frames come first in a turn. They leave half for the log, where programs' writes wait behind the collector's records. */
    public boolean hasRoomForFrames() {
        return spentNs < limitNs / 2;
    }

    public long leftNs() {
        return limitNs - spentNs;
    }

    /** Counts a piece of work. Returns whether it is the one that took this turn's collection past 5 ms. */
    public boolean spend(long startNs, long endNs, long cpuNs) {
        boolean wasSlow = spentNs > SLOW_NS;
        spentNs += endNs - startNs;
        spentCpuNs += cpuNs;
        longest.add(spentNs, endNs);
        longestCpu.add(Math.min(spentCpuNs, spentNs), endNs);
        return spentNs > SLOW_NS && !wasSlow;
    }

    /** @param isBusy whether the loop goes straight on, so that all the time until the next call is one turn */
    public void endTurn(long nowNs, boolean isBusy) {
        limitNs = wasBusy ? Math.clamp((nowNs - turnEndedNs) / LONG_TURNS_PART, USUAL_NS, MAX_NS) : USUAL_NS;
        if (isRoundOver) round++;
        isRoundOver = true;
        overdraftEndNs = 0;
        spentNs = 0;
        spentCpuNs = 0;
        turnEndedNs = nowNs;
        wasBusy = isBusy;
    }
}

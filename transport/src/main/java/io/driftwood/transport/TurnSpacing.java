package io.driftwood.transport;

/**
 * Keeps a node's turns apart while many peers keep it busy. Such a loop would otherwise fill all its time with short turns, and each
 * costs a packet to every peer, an entry and a sync. Peers that take turns with the node, as a lone caller does, never make it wait.
 */
final class TurnSpacing {
    static final long SPACING_NS = Long.getLong("space", 250_000);

    private static final int TURNS_IN_A_ROUND = 64;

    // In connections that had input, over a round. More must come once turns are spaced, or the wait is gathering
    // nothing.
    private static final int MIN_READS_TO_BEGIN = 2 * TURNS_IN_A_ROUND;
    private static final int MIN_READS_TO_GO_ON = 3 * TURNS_IN_A_ROUND;

    private long reads;
    private long readsBeforeRound;
    private int turns;
    private long spacingNs;

    /**
     * Returns how long after the start of this turn the next may begin.
     *
     * @param readsSoFar how often the loop has read from a connection
     */
    long afterTurn(long readsSoFar) {
        if (readsSoFar == reads && spacingNs == 0) return 0;
        reads = readsSoFar;
        if (++turns < TURNS_IN_A_ROUND) return spacingNs;
        boolean isBusy = reads - readsBeforeRound >= (spacingNs == 0 ? MIN_READS_TO_BEGIN : MIN_READS_TO_GO_ON);
        spacingNs = isBusy ? SPACING_NS : 0;
        readsBeforeRound = reads;
        turns = 0;
        return spacingNs;
    }
}

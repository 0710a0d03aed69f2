package io.driftwood.node;

import static io.driftwood.wire.Invariants.check;

/**
 * @param all how many loops a node runs. It runs more if its disk has more logs
 * @param forShards how many of them, the last ones, take new members of shards
 */
public record LoopCounts(int all, int forShards) {
    public static final int MAX = 16;
    public static final LoopCounts ONE = new LoopCounts(1, 1);

    private static final int MIN_WITH_MAIN_APART = 5;
    private static final int MAX_BY_DEFAULT = 9;
    /** A loop and its shards' buffers can take 220 MiB of the Java heap, and each more shard lowers the limit of all. */
    private static final long MIN_BYTES_FOR_A_LOOP = 1L << 30;

    public LoopCounts {
        if (all < 1 || all > MAX) throw new IllegalArgumentException("a node has from 1 to " + MAX + " loops");
        check(forShards >= 1 && forShards <= all, "some of a node's loops take shards");
    }

    /** Every frame waits for the main loop's turns, and its own work grows with the others'. So with enough of those it takes no shards. */
    public static LoopCounts of(int all) {
        return new LoopCounts(all, all < MIN_WITH_MAIN_APART ? all : all - 1);
    }

    /**
     * A loop with shards gets two cores, since with its second thread and its disk's it uses one and a half (journal/node-loops.md).
     *
     * @param objectBytes about how much its objects may take
     * @param mostShards how many shards it may lead for its loops' sake
     */
    public static LoopCounts byDefault(int cores, long objectBytes, int mostShards) {
        long most = Math.min(Math.min(cores / 2, mostShards), objectBytes / MIN_BYTES_FOR_A_LOOP);
        int all = MAX_BY_DEFAULT;
        while (all > 1 && of(all).forShards > most) all--;
        return of(all);
    }
}

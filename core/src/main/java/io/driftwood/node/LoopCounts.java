package io.driftwood.node;

import static io.driftwood.wire.Invariants.check;

/**
 * @param all how many loops a node runs. It runs more if its disk has more logs
 * @param forShards how many of them, the last ones, take new members of shards
 */
public record LoopCounts(int all, int forShards) {
    public static final int MAX = 16;
    public static final LoopCounts ONE = new LoopCounts(1, 1);

    public LoopCounts {
        if (all < 1 || all > MAX) throw new IllegalArgumentException("a node has from 1 to " + MAX + " loops");
        check(forShards >= 1 && forShards <= all, "some of a node's loops take shards");
    }

    /** The main loop has the connections, and every frame waits for its turns. So with others beside it, it takes no shards. */
    public static LoopCounts of(int all) {
        return new LoopCounts(all, Math.max(1, all - 1));
    }
}

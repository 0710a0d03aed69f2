package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.TurnBudget;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;

/** What a node lends to its shards. */
public record ShardContext(
        Loop loop,
        Routes routes,
        CollectorSettings settings,
        ShardObserver observer,
        MemoryBudget budget,
        TurnBudget turn,
        VersionRange versions) {
    /** For shards that share no turn with any others. */
    public ShardContext(
            Loop loop, Routes routes, CollectorSettings settings, ShardObserver observer, MemoryBudget budget) {
        this(loop, routes, settings, observer, budget, new TurnBudget(), VersionRange.SPOKEN);
    }
}

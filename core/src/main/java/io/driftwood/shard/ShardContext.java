package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.Routes;

/** What a node lends to its shards. */
public record ShardContext(
        Loop loop, Routes routes, CollectorSettings settings, ShardObserver observer, MemoryBudget budget) {}

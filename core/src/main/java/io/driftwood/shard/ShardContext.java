package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.TurnBudget;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * What a node lends to its shards.
 *
 * @param tableBytesOfNode M2: the room that any node has for its members' tables, given its limit on objects
 * @param recallKey D2: a secret that is the same on all the nodes of a cluster
 * @param hashSeed M4: for tables whose keys a program chooses. It is a secret of this node, and no result depends on it
 */
public record ShardContext(
        Loop loop,
        Routes routes,
        CollectorSettings settings,
        ShardObserver observer,
        MemoryBudget budget,
        TurnBudget turn,
        VersionRange versions,
        LongUnaryOperator tableBytesOfNode,
        LongSupplier recallKey,
        long hashSeed) {
    /** For shards that share no turn with any others. */
    public ShardContext(
            Loop loop, Routes routes, CollectorSettings settings, ShardObserver observer, MemoryBudget budget) {
        this(
                loop,
                routes,
                settings,
                observer,
                budget,
                new TurnBudget(),
                VersionRange.SPOKEN,
                _ -> Long.MAX_VALUE,
                () -> 0,
                0);
    }
}

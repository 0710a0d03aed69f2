package io.driftwood.simulator.workload;

import io.driftwood.simulator.check.MoveCheck;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.world.World;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/** What all the programs of a run consult, and where they report. */
final class WorkloadContext {
    final World world;
    final Cluster cluster;
    final ShadowShards shadows;
    final WorkloadMix mix;
    final MoveCheck moves;

    /** Is told of each reference that arrives in a reply. */
    LongConsumer receiving = _ -> {};

    /** Transactions of which an attempt has failed while a shard was absent. */
    final Set<WorkloadCall<?>> abandoned = new LinkedHashSet<>();

    boolean keepsAbandoned;

    private long longestCallNs;

    WorkloadContext(World world, Cluster cluster, ShadowShards shadows, WorkloadMix mix) {
        this.world = world;
        this.cluster = cluster;
        this.shadows = shadows;
        this.mix = mix;
        this.moves = new MoveCheck(world, shadows);
    }

    void callTook(long ns) {
        longestCallNs = Math.max(longestCallNs, ns);
    }

    long takeLongestCallNs() {
        long longestNs = longestCallNs;
        longestCallNs = 0;
        return longestNs;
    }
}

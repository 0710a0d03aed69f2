package io.driftwood.simulator;

import io.driftwood.shard.Shard;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ReclamationCheck;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.faults.FaultInjector;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.CycleStatus;
import org.agrona.collections.LongArrayList;

/** Judges the cycles of a clean outage. Old objects, and the absent shard's, may wait; new garbage may not. */
final class OutageCheck implements Cluster.CycleListener {
    /** Parties may be found absent one by one, and the storm may have left an outage boundary behind. */
    private static final int MAX_BOUNDARIES = 4;

    private final World world;
    private final Cluster cluster;
    private final ShadowShards shadows;
    private final Oracle oracle;
    private final FaultInjector.Absent absent;
    private final OpenReads reads;
    private ReclamationCheck reclamation;
    private LongArrayList old = new LongArrayList();
    private long boundary;
    private int boundaries;
    private int fullCycles;
    private long sweptBefore;

    OutageCheck(
            World world,
            Cluster cluster,
            ShadowShards shadows,
            Oracle oracle,
            OpenReads reads,
            FaultInjector.Absent absent) {
        this.world = world;
        this.cluster = cluster;
        this.shadows = shadows;
        this.oracle = oracle;
        this.reads = reads;
        this.absent = absent;
        this.reclamation = new ReclamationCheck(world, oracle, "partial");
    }

    @Override
    public void completed(boolean full) {
        // An eviction from the storm may arrive late, and end the absent program's outage. Nothing else may.
        if (full && absent.shard() == 0 && cluster.hasExpired(absent.program())) fullCycles++;
        CycleStatus cycle = cluster.cycle();
        if (full || cycle == null || cycle.boundary().isNone()) return;
        // The cycle that has completed was under the outage boundary before. What is old under this one is not settled
        // yet.
        if (cycle.boundary().id() == cycle.cycle()) return;
        if (cycle.boundary().id() != boundary) {
            boundary = cycle.boundary().id();
            if (++boundaries > MAX_BOUNDARIES)
                world.fail("boundaries keep breaking in a clean outage", cluster.describe());
            reclamation = new ReclamationCheck(world, oracle, "partial");
            old = shadows.objects();
            sweptBefore = oracle.swept();
            return;
        }
        world.count("freed: in a clean outage", oracle.swept() - sweptBefore);
        sweptBefore = oracle.swept();
        LongArrayList exempt = reads.reached();
        exempt.addAll(old);
        Shard silent = shadows.shard(absent.shard());
        if (silent != null) for (long ref : silent.objects()) exempt.addLong(ref);
        reclamation.cycleCompleted(oracle.garbageButBlanks(exempt));
        world.count("cycles: partial, in a clean outage");
    }

    boolean hasSeenEnough() {
        return Math.max(reclamation.cycles(), fullCycles) > ReclamationCheck.PROMISED_CYCLES;
    }
}

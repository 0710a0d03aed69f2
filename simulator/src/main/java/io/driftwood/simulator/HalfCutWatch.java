package io.driftwood.simulator;

import io.driftwood.simulator.check.Ghosts;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.Promptness;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.workload.Program;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.World;
import java.util.List;
import java.util.Set;

/** Judges the cycles while one program can't reach some shard or node. Only that program's {@link OpenReads} are exempt. */
final class HalfCutWatch implements Cluster.CycleListener {
    private final Oracle oracle;
    private final Program program;
    private final Promptness promptness;
    private final Set<Object> earlierReads;
    private final OpenReads reads;

    HalfCutWatch(World world, Net net, Ghosts ghosts, Oracle oracle, Program program) {
        reads = new OpenReads(ghosts);
        this.oracle = oracle;
        this.program = program;
        promptness = new Promptness(world, oracle, "complete");
        earlierReads = program.pathReads().keySet();
        net.tapSends(_ -> {
            if (!hasSeenEnough()) reads.follow(List.of(program));
        });
    }

    /** Whether every open read has been followed from its start. */
    boolean isReady() {
        return program.pathReads().keySet().stream().noneMatch(earlierReads::contains);
    }

    @Override
    public void completed(boolean full) {
        if (!full) return;
        reads.follow(List.of(program));
        promptness.cycleCompleted(oracle.garbageButBlanks(reads.reached()));
    }

    /** The first may have had its report before the cut. */
    boolean hasSeenEnough() {
        return promptness.cycles() > Promptness.PROMISED_CYCLES;
    }
}

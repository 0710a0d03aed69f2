package io.driftwood.simulator;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ReclamationCheck;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import java.util.List;
import java.util.Set;

/** Judges the cycles while one program can't reach some shard or node. Only that program's {@link OpenReads} are exempt. */
final class HalfCutCheck implements Cluster.CycleListener {
    private final Oracle oracle;
    private final SimulatedProgram program;
    private final ReclamationCheck reclamation;
    private final Set<Object> earlierReads;
    private final OpenReads reads;

    HalfCutCheck(World world, SimulatedNetwork net, ShadowShards shadows, Oracle oracle, SimulatedProgram program) {
        reads = new OpenReads(shadows);
        this.oracle = oracle;
        this.program = program;
        reclamation = new ReclamationCheck(world, oracle, "complete");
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
        reclamation.cycleCompleted(oracle.garbageButBlanks(reads.reached()));
    }

    /** The first may have had its report before the cut. */
    boolean hasSeenEnough() {
        return reclamation.cycles() > ReclamationCheck.PROMISED_CYCLES;
    }
}

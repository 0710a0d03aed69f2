package io.driftwood.simulator;

import io.driftwood.simulator.check.Ghosts;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.Promptness;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.workload.Program;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.World;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.LongArrayList;

/**
 * Judges the cycles while one program can't reach some shard. A read of a path that is stuck halfway holds what it has
 * come to, for several cycles, which the workload's books don't show. So while such a read is open, whatever its first
 * object has led to since it began is exempt.
 */
final class HalfCutWatch implements Cluster.CycleListener {
    private final Ghosts ghosts;
    private final Oracle oracle;
    private final Program program;
    private final Promptness promptness;
    private final Set<Object> earlierReads;
    private final Map<Object, Set<Long>> reached = new LinkedHashMap<>();

    HalfCutWatch(World world, Net net, Ghosts ghosts, Oracle oracle, Program program) {
        this.ghosts = ghosts;
        this.oracle = oracle;
        this.program = program;
        promptness = new Promptness(world, oracle, "complete");
        earlierReads = program.pathReads().keySet();
        net.tapSends(_ -> {
            if (!hasSeenEnough()) followReads();
        });
    }

    /** Whether every open read has been followed from its start. */
    boolean isReady() {
        return program.pathReads().keySet().stream().noneMatch(earlierReads::contains);
    }

    private void followReads() {
        Map<Object, Long> open = program.pathReads();
        reached.keySet().retainAll(open.keySet());
        open.forEach((read, first) -> {
            Set<Long> objects = reached.computeIfAbsent(read, _ -> new TreeSet<>(Set.of(first)));
            for (var queue = new ArrayDeque<>(objects); !queue.isEmpty(); )
                for (long edge : ghosts.edges(queue.remove())) if (edge != 0 && objects.add(edge)) queue.add(edge);
        });
    }

    @Override
    public void completed(boolean full) {
        if (!full) return;
        followReads();
        LongArrayList exempt = new LongArrayList();
        reached.values().forEach(exempt::addAll);
        promptness.cycleCompleted(oracle.garbageButBlanks(exempt));
    }

    /** The first may have had its report before the cut. */
    boolean hasSeenEnough() {
        return promptness.cycles() > Promptness.PROMISED_CYCLES;
    }
}

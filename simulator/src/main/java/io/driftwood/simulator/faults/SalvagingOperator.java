package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.salvage.OperatorsWord;
import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageException;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedNodes;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An operator who salvages the cluster with the command's own code. The command is killed at random steps, with nodes crashing
 * or the power failing at the same moment, and is then run again. The operator accepts whatever loss it names, but is called only
 * when every confirmed write is still on some disk that takes part. So no check is relaxed, and the salvage must find them all.
 */
final class SalvagingOperator {
    private static final int MAX_INTERRUPTIONS = 4;
    private static final int MAX_RUNS = 12;

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final Set<Machine> leftOut = new HashSet<>();

    SalvagingOperator(
            World world, SeededRandom random, Cluster cluster, SimulatedOperator operator, Workload workload) {
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.operator = operator;
        // The programs are of the former cluster, and can do nothing in the new one.
        cluster.onSalvaged(() -> workload.programs().forEach(program -> program.die(false)));
    }

    /** @param absent machines that may come back. Those that are gone for good are left out too */
    void salvage(List<Machine> absent) {
        leftOut.clear();
        leftOut.addAll(absent);
        String name = "salvaged-" + (cluster.salvages() + 1);
        world.log("an operator salvages the cluster as " + name);
        int interruptions = random.nextInt(MAX_INTERRUPTIONS + 1);
        String obstacle = "";
        for (int run = 0; run < MAX_RUNS && world.violation() == null; run++) {
            int orders = run < interruptions ? random.nextInt(6 * present().size()) : Integer.MAX_VALUE;
            try {
                Set<Integer> all = IntStream.rangeClosed(0, cluster.map().highestShard())
                        .boxed()
                        .collect(Collectors.toSet());
                command(orders).run(name, all);
                world.count("salvage: finished");
                return;
            } catch (SimulatedNodes.Interruption _) {
                interrupt();
            } catch (SalvageException refusal) {
                obstacle = String.valueOf(refusal.getMessage());
                world.log("the salvage stops: " + obstacle);
                world.runFor(SECOND);
            }
        }
        world.fail("a salvage can't be finished", obstacle + cluster.describe());
    }

    private Salvage command(int orders) {
        List<String> addresses =
                present().stream().map(machine -> machine.host().address()).toList();

        Set<String> without = cluster.map().nodes().stream()
                .map(NodeEntry::address)
                .filter(address -> !addresses.contains(address))
                .collect(Collectors.toSet());
        var word = OperatorsWord.gone(without);
        return new Salvage(new SimulatedNodes(world, operator, orders), addresses, word, random, world::log);
    }

    private List<Machine> present() {
        return cluster.machines().stream()
                .filter(machine -> !leftOut.contains(machine))
                .toList();
    }

    private void interrupt() {
        world.log("FAULT: the salvage is interrupted");
        world.count("salvage: interrupted");
        world.runFor(random.below(5 * MS));
        int percent = random.oneOf(0, 30, 100);
        for (Machine machine : present()) if (random.chance(percent)) machine.crash(random.chance(50));
        world.runFor(random.below(300 * MS));
        present().forEach(Machine::start);
    }
}

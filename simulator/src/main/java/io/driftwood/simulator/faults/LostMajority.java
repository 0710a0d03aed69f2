package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.stream.IntStream;

/**
 * R4's last resort. One node is gone for good, and others restart before it has been replaced, so some groups wait for
 * an operator. Only one disk is lost, so forcing them on must break no promise, and no check is relaxed.
 */
public final class LostMajority {
    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final AskedOperator askedOperator;
    private int goneNode;

    LostMajority(
            World world,
            SeededRandom random,
            Cluster cluster,
            SimulatedOperator operator,
            AskedOperator askedOperator) {
        this.askedOperator = askedOperator;
        this.world = world;
        this.random = random;
        this.cluster = cluster;
        this.operator = operator;
    }

    /** Returns false if this cluster could not come back from it. It must be whole. */
    public boolean strike() {
        if (cluster.tuning().directory().graceNs() > 5 * SECOND) return false;
        List<Machine> seeds = cluster.machines().stream()
                .filter(machine -> cluster.seeds().contains(machine.host().address()))
                .toList();
        Machine victim = random.pick(cluster.machines());
        if (seeds.equals(List.of(victim))) return false;
        world.log("FAULT: " + victim + " is gone for good, and " + cluster.addMachine() + " joins");
        world.count("fault: " + FaultKind.LOST_MAJORITY.word());
        var listed = cluster.map().nodeAt(victim.host().address());
        goneNode = listed == null ? 0 : listed.id();
        victim.destroy();
        int percent = random.oneOf(40, 100);
        for (Machine machine : cluster.machines()) {
            if (random.chance(percent)) world.after(random.below(50 * MS), () -> restart(machine));
        }
        // Time for every survivor to be heard from. To force a group on without one would lose its writes.
        world.runFor(3 * SECOND);
        return true;
    }

    private void restart(Machine machine) {
        machine.crash(random.chance(50));
        world.after(random.below(300 * MS), machine::start);
    }

    /**
     * Half of the operators name the node. They accept no loss, so the cluster must prove that there is none, unless a power
     * cut has torn a survivor's last write (S12). Even then, the run's checks allow nothing to be lost.
     */
    public void forceWhatIsStuck() {
        askedOperator.noteDoubt();
        if (goneNode % 2 == 0) forceEachGroup();
        else if (cluster.leaderOf(Refs.DIRECTORY) != null) operator.ask(AdminCommand.RECOVER, removal());
        else operator.ask(random.pick(cluster.machines()), AdminCommand.RECOVER, removal());
    }

    private String removal() {
        IntStream groups = IntStream.concat(IntStream.of(Refs.DIRECTORY), IntStream.of(cluster.openShards()));
        String accepted = groups.filter(askedOperator::isInDoubt)
                .mapToObj(group -> " " + group)
                .findFirst()
                .orElse("");
        if (!accepted.isEmpty()) world.count("forced on: in spite of a torn last write");
        return "gone " + goneNode + " force" + accepted;
    }

    /** The command must refuse those that need no forcing. */
    private void forceEachGroup() {
        if (cluster.leaderOf(Refs.DIRECTORY) == null) {
            operator.ask(random.pick(cluster.machines()), AdminCommand.RECOVER, Refs.DIRECTORY + " force");
            return;
        }
        for (int shard : cluster.openShards()) {
            if (cluster.leaderOf(shard) == null) operator.ask(AdminCommand.RECOVER, shard + " force");
        }
    }

    public void count() {
        ClusterMap map = cluster.map();
        world.count("forced on: the directory", map.directoryGroup().epoch());
        for (var shard : map.shards()) world.count("forced on: a shard", shard.epoch());
    }
}

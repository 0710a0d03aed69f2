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
    private int goneNode;
    private boolean wasDirectoryInDoubt;

    LostMajority(World world, SeededRandom random, Cluster cluster, SimulatedOperator operator) {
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
        wasDirectoryInDoubt |= isInDoubt(Refs.DIRECTORY);
        if (goneNode % 2 == 0) forceEachGroup();
        else if (cluster.leaderOf(Refs.DIRECTORY) != null) operator.ask(AdminCommand.RECOVER, removal());
        else operator.ask(random.pick(cluster.machines()), AdminCommand.RECOVER, removal());
    }

    private String removal() {
        IntStream groups = IntStream.concat(IntStream.of(Refs.DIRECTORY), IntStream.of(cluster.openShards()));
        String accepted = groups.filter(this::isInDoubt)
                .mapToObj(group -> " " + group)
                .findFirst()
                .orElse("");
        if (!accepted.isEmpty()) world.count("forced on: in spite of a torn last write");
        return "gone " + goneNode + " force" + accepted;
    }

    private boolean isInDoubt(int group) {
        return cluster.leaderOf(group) == null
                && cluster.machines().stream()
                        .map(machine -> machine.member(group))
                        .anyMatch(member -> member != null && member.endInDoubt());
    }

    /** What a directory that may have lost entries asks for, before it runs a cycle. Returns whether it still does. */
    public boolean sayAllStarted() {
        if (!wasDirectoryInDoubt || !cluster.map().lost().awaited()) return false;
        operator.ask(AdminCommand.RECOVER, "all-started force");
        return true;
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

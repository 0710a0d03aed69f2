package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.stream.IntStream;

/**
 * R4's last resort. One node is gone for good, and others restart before it has been replaced, so some groups wait for
 * an operator. Only one disk is lost, so to take them on, or to salvage the cluster, must break no promise, and no check is relaxed.
 */
public final class LostMajority {
    private static final int SALVAGE_PERCENT = 30;

    private final World world;
    private final SeededRandom random;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final AskedOperator askedOperator;
    private final SalvagingOperator salvaging;
    private int goneNode;

    LostMajority(
            World world,
            SeededRandom random,
            Cluster cluster,
            SimulatedOperator operator,
            AskedOperator askedOperator,
            SalvagingOperator salvaging) {
        this.salvaging = salvaging;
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
        if (random.chance(SALVAGE_PERCENT)) {
            salvageWithout(victim);
            return true;
        }
        world.log("FAULT: " + victim + " is gone for good, and " + cluster.addMachine() + " joins");
        world.count("fault: " + FaultKind.LOST_MAJORITY.word());
        var listed = cluster.map().nodeAt(victim.host().address());
        goneNode = listed == null ? 0 : listed.id();
        victim.destroy();
        int percent = random.oneOf(40, 100);
        for (Machine machine : cluster.machines()) {
            if (random.chance(percent)) world.after(random.below(50 * MS), () -> restart(machine));
        }
        // Time for every survivor to be heard from.
        world.runFor(3 * SECOND);
        return true;
    }

    /** A hasty operator salvages a cluster that is under load, and has only a node down. That one comes back later. */
    private void salvageWithout(Machine victim) {
        world.log("FAULT: " + victim + " is down");
        victim.crash(random.chance(50));
        world.runFor(random.below(SECOND));
        salvaging.salvage(List.of(victim));
        world.runFor(random.below(SECOND));
        victim.start();
    }

    private void restart(Machine machine) {
        machine.crash(random.chance(50));
        world.after(random.below(300 * MS), machine::start);
    }

    /**
     * The operator names the node, and the cluster must prove that nothing is lost. It can't if a power cut has torn a
     * survivor's last write (S12), and only then is it salvaged. Even so, the run's checks allow nothing to be lost.
     */
    public void recoverWhatIsStuck() {
        if (goneNode == 0) return;
        IntStream groups = IntStream.concat(IntStream.of(Refs.DIRECTORY), IntStream.of(cluster.openShards()));
        if (groups.anyMatch(group -> askedOperator.mayLose(group) && askedOperator.isInDoubt(group))) {
            world.count("salvage: for a torn last write");
            salvaging.salvage(List.of());
            goneNode = 0;
            return;
        }
        world.count("excused: a node that is gone");
        String removal = "gone " + goneNode + " force";
        if (cluster.leaderOf(Refs.DIRECTORY) != null) operator.ask(AdminCommand.RECOVER, removal);
        else operator.ask(random.pick(cluster.machines()), AdminCommand.RECOVER, removal);
    }
}

package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * R10, R11. One member of a shard is stopped gracefully while another is away. The shard must go on with whichever of the two
 * is back first, and with only one of its other members. Each scene begins in a cluster that is whole.
 */
public final class StopScenes {
    private static final long PATIENCE_NS = 40 * SECOND;

    private final World world;
    private final SimulatedNetwork net;
    private final SeededRandom random;
    private final Cluster cluster;
    private final AskedOperator askedOperator;

    StopScenes(World world, SimulatedNetwork net, SeededRandom random, Cluster cluster, AskedOperator askedOperator) {
        this.world = world;
        this.net = net;
        this.random = random;
        this.cluster = cluster;
        this.askedOperator = askedOperator;
    }

    public void playOne() {
        int shard = random.oneOf(cluster.openShards());
        List<Machine> members = new ArrayList<>(cluster.membersOf(shard));
        if (members.size() != 3) return;
        Machine stopped = members.remove(random.nextInt(3));
        Machine away = members.remove(random.nextInt(2));
        Machine staying = members.getFirst();
        world.log("FAULT: " + stopped + " is stopped while " + away + " is away, in shard " + shard);
        world.count("fault: " + FaultKind.STOP_BESIDE_ABSENCE.word());
        // After the grace period the member is suspended (R9), and stands in for no other, stopped or crashed.
        boolean isBackInTime = cluster.tuning().directory().graceNs() > 10 * SECOND;
        if (isBackInTime && random.chance(50)) absentOneReturns(shard, stopped, away);
        else if (random.chance(20)) restartsBesideCutLink(shard, stopped, staying, away);
        else if (random.chance(40)) bothReturn(shard, stopped, staying, away);
        else if (random.chance(50)) stoppedOneReturns(shard, stopped, away);
        else returnsTwice(stopped, away, staying);
        cluster.machines().forEach(Machine::start);
    }

    private void absentOneReturns(int shard, Machine stopped, Machine away) {
        Runnable mend = cutOff(away);
        stop(stopped);
        mend.run();
        if (!runUntil(() -> cluster.leaderOf(shard) != null))
            world.timedOut("a graceful stop does more harm than a crash", "shard " + shard + cluster.describe());
    }

    private void stoppedOneReturns(int shard, Machine stopped, Machine away) {
        Runnable mend = cutOff(away);
        if (random.chance(50)) away.crash(true);
        stop(stopped);
        stopped.start();
        if (!runUntil(() -> cluster.leaderOf(shard) != null))
            world.timedOut("a graceful restart waits for an absent node", "shard " + shard + cluster.describe());
        mend.run();
    }

    /** R11. The last member stops too, and the two go on by their pledges. Then one pledge is offered a second time. */
    private void bothReturn(int shard, Machine first, Machine second, Machine away) {
        Runnable mend = cutOff(away);
        stop(first);
        stop(second);
        SimulatedDisk snapshot = second.disk().copy();
        first.start();
        second.start();
        if (!runUntil(() -> cluster.leaderOf(shard) != null))
            world.timedOut("two graceful restarts wait for an absent node", "shard " + shard + cluster.describe());
        mend.run();
        world.runFor(3 * SECOND);
        runWithout(first, second);
        second.crash(true);
        second.replaceDisk(snapshot);
        askedOperator.spoilt(second);
        runWithout(away, second);
    }

    /** R12. The other two can elect a leader only through the member that has restarted. */
    private void restartsBesideCutLink(int shard, Machine restarted, Machine one, Machine other) {
        Runnable mend = net.cut(
                (from, to) -> (from == one.host() && to == other.host()) || (from == other.host() && to == one.host()));
        world.runFor(random.below(SECOND));
        restarted.crash(true);
        world.runFor(8 * cluster.tuning().replication().electionNs());
        restarted.start();
        if (!runUntil(() -> cluster.leaderOf(shard) != null))
            world.timedOut("a restart waits for a cut link", "shard " + shard + cluster.describe());
        mend.run();
    }

    /** It meets each of the others alone, both times on the disk that it stopped with. */
    private void returnsTwice(Machine stopped, Machine first, Machine second) {
        stopped.stop(() -> {});
        runUntil(() -> stopped.node() == null);
        SimulatedDisk snapshot = stopped.disk().copy();
        runWithout(second, stopped);
        stopped.crash(true);
        stopped.replaceDisk(snapshot);
        askedOperator.spoilt(stopped);
        runWithout(first, stopped);
    }

    private void runWithout(Machine away, Machine starting) {
        Runnable mend = cutOff(away);
        starting.start();
        world.runFor(3 * SECOND);
        mend.run();
    }

    private Runnable cutOff(Machine machine) {
        return net.cut((from, to) -> from == machine.host() || to == machine.host());
    }

    /** Returns once any leader that has lost its majority has stepped down. */
    private void stop(Machine machine) {
        world.runFor(random.below(SECOND));
        machine.stop(() -> {});
        if (!runUntil(() -> machine.node() == null)) world.timedOut("a graceful stop never ends", machine.toString());
        world.runFor(8 * cluster.tuning().replication().electionNs());
    }

    private boolean runUntil(BooleanSupplier goal) {
        return DiskScenes.runUntil(world, goal, PATIENCE_NS);
    }
}

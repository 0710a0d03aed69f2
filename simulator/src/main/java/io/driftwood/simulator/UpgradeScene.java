package io.driftwood.simulator;

import io.driftwood.shard.Shard;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A rolling upgrade, from a build that differs only in that it speaks no later version of the protocol than the last release.
 *
 * <ol>
 *   <li>Throughout the storm a node starts on either build, by chance, so nodes go forward and back (U1).
 *   <li>While one still has the earlier build, an operator tries to finish the upgrade, and must be refused (U2).
 *   <li>Those nodes are restarted on the later build, one at a time.
 *   <li>In a second storm, the operator finishes it. Afterwards every member of every shard must have switched. The version is part of a
 *       shard's digest, so the usual comparison shows that they all did at the same entry (U3).
 * </ol>
 *
 * No hello keeps the earlier build from what it can't read. If that ever reaches it, it throws, and so fails the run.
 */
final class UpgradeScene {
    private static final VersionRange LATER = VersionRange.SPOKEN;
    private static final VersionRange EARLIER = new VersionRange(LATER.oldest(), LATER.oldest());

    private final World world;
    private final Cluster cluster;
    private final SeededRandom random;
    private final SimulatedOperator operator;
    private final List<Machine> onEarlierBuild = new ArrayList<>();
    private boolean mayGoBack = true;
    private @Nullable Machine sentBack;

    UpgradeScene(World world, SimulatedNetwork net, SeededRandom random, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        this.random = random;
        net.install(LATER);
        operator = new SimulatedOperator(cluster, net, random.split());
        cluster.beforeStart(this::chooseBuild);
    }

    private void chooseBuild(Machine machine) {
        // A cluster is founded with the newest version that its first coordinator speaks.
        boolean isEarlier = cluster.map().cluster() == 0 || machine == sentBack || (mayGoBack && random.chance(40));
        boolean wasEarlier = onEarlierBuild.remove(machine);
        if (isEarlier) onEarlierBuild.add(machine);
        if (isEarlier && !wasEarlier && cluster.map().nodeAt(machine.host().address()) != null)
            world.count("upgrade: a node goes back");
        world.log("  on the " + (isEarlier ? "earlier" : "later") + " build");
        machine.host().install(isEarlier ? EARLIER : LATER);
    }

    /** A storm may restart no node twice, so this sends one forward for {@link #sendBack}. From now on every other start is on the later build. */
    Machine sendOneForward() {
        mayGoBack = false;
        return restart(random.pick(cluster.machines()));
    }

    void sendBack(Machine machine) {
        sentBack = machine;
        restart(machine);
        sentBack = null;
    }

    boolean hasEarlierBuilds() {
        onEarlierBuild.removeIf(Machine::isGone);
        return !onEarlierBuild.isEmpty();
    }

    /** Whether the coordinator knows of every node that has gone back. Until then it may rightly finish the upgrade. */
    boolean areBuildsKnown() {
        ClusterStatus status = cluster.status();
        return status != null
                && onEarlierBuild.stream()
                        .allMatch(machine -> status.nodes().stream()
                                .anyMatch(node ->
                                        node.address().equals(machine.host().address())
                                                && node.build().protocols().newest() == EARLIER.newest()));
    }

    void finishTooSoon() {
        operator.ask(AdminCommand.FINISH_UPGRADE, "");
        world.runFor(200 * World.MS);
        if (cluster.map().protocol() != EARLIER.newest())
            throw new AssertionError("U2: an upgrade was finished without " + onEarlierBuild);
    }

    void upgradeOneNode() {
        restart(random.pick(onEarlierBuild));
    }

    private static Machine restart(Machine machine) {
        machine.crash(false);
        machine.start();
        return machine;
    }

    /** Does what the manual says, as far as it can be done now. Returns whether every member has switched. */
    boolean finish() {
        if (cluster.map().protocol() == LATER.newest())
            return IntStream.of(cluster.openShards()).allMatch(this::hasSwitched);
        for (var node : cluster.map().nodes()) {
            if (cluster.machines().stream()
                    .noneMatch(machine -> machine.host().address().equals(node.address())))
                operator.ask(AdminCommand.FORGET, node.address());
        }
        operator.ask(AdminCommand.FINISH_UPGRADE, "");
        return false;
    }

    private boolean hasSwitched(int id) {
        return cluster.membersOf(id).stream().allMatch(machine -> {
            Shard member = machine.shard(id);
            return member != null && member.protocol() == LATER.newest();
        });
    }
}

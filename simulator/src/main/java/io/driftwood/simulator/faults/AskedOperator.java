package io.driftwood.simulator.faults;

import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.node.ServerNode;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.FullRestartRecovery;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R4. A full-restart recovery in which a member has no whole copy waits for an operator. This one does as the status
 * says, once every node is up, but only if the run did spoil the disk of a node that the status names. Any other group
 * must go on by itself. No check is relaxed.
 */
final class AskedOperator {
    /** Time for every node to be heard from. Until then a group may be waiting for one that is only slow. */
    private static final long LOOK_EVERY_NS = 3 * SECOND;

    private final World world;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final SalvagingOperator salvaging;
    private final Set<Machine> spoilt = new HashSet<>();
    /** Those of the spoilt that have their own volume back, and so must never be said to have lost its data. */
    private final Set<Machine> remounted = new HashSet<>();

    private long nextLookNs;

    AskedOperator(World world, Cluster cluster, SimulatedOperator operator, SalvagingOperator salvaging) {
        this.salvaging = salvaging;
        this.world = world;
        this.cluster = cluster;
        this.operator = operator;
    }

    /** Its disk has been emptied, damaged, or changed for an old one. */
    void spoilt(Machine machine) {
        spoilt.add(machine);
        remounted.remove(machine);
    }

    /** It has run for a while on an empty disk, and has its own again. */
    void remounted(Machine machine) {
        if (spoilt.add(machine)) remounted.add(machine);
    }

    /** Once the cluster has been whole with a node running, what was done to its disk excuses nothing. */
    void forgetWhatIsMadeGood() {
        if (!spoilt.isEmpty() && cluster.isRepaired()) spoilt.removeIf(machine -> machine.node() != null);
    }

    void waitAfresh() {
        nextLookNs = world.nowNs() + LOOK_EVERY_NS;
    }

    void look() {
        if (world.nowNs() < nextLookNs) return;
        waitAfresh();
        if (cluster.machines().stream().anyMatch(machine -> machine.node() == null)) return;
        IntStream.concat(IntStream.of(Refs.DIRECTORY), Arrays.stream(cluster.openShards()))
                .filter(group -> cluster.leaderOf(group) == null)
                .filter(this::doAsAsked)
                .findFirst()
                .ifPresent(_ -> salvaging.salvage(List.of()));
    }

    /** S12. Whether the group waits, and a power cut has torn the last write of one of its members. */
    boolean isInDoubt(int group) {
        return cluster.leaderOf(group) == null
                && cluster.machines().stream()
                        .filter(machine -> machine.disk().mayHaveTornItsEnd())
                        .map(machine -> machine.member(group))
                        .anyMatch(member -> member != null && member.endInDoubt());
    }

    /** Returns true if the group can't prove that it has every write, for a reason that the run has given it. */
    private boolean doAsAsked(int group) {
        List<Machine> asking = cluster.machines().stream()
                .filter(machine -> asks(machine.member(group)))
                .toList();
        if (asking.isEmpty()) return false;
        if (mayLose(group)) {
            boolean isMajorityLost = asking.stream()
                    .map(machine -> machine.member(group))
                    .anyMatch(member -> member != null && member.problem().contains(FullRestartRecovery.LOST_ITS_DATA));
            return isMajorityLost || isInDoubt(group);
        }
        world.log("an operator lets group " + group + " go on");
        world.count("excused: a copy that is not whole");
        if (group == Refs.DIRECTORY) operator.ask(asking.getFirst(), AdminCommand.RECOVER, group + " force");
        else operator.ask(AdminCommand.RECOVER, group + " force");
        return false;
    }

    boolean mayLose(int group) {
        return cluster.machines().stream()
                .map(machine -> machine.member(group))
                .anyMatch(member -> member != null && member.outlook().verdict() == Outlook.Verdict.MAY_LOSE);
    }

    private boolean asks(@Nullable MemberStatus member) {
        if (member == null) return false;
        List<Integer> ids = idsOf(spoilt);
        // An old disk from before its node had the group is an empty one, so one scene can lose two.
        List<Integer> lost = FullRestartRecovery.nodesThat(FullRestartRecovery.LOST_ITS_DATA, member.problem());
        return (!lost.isEmpty() && ids.containsAll(lost) && Collections.disjoint(lost, idsOf(remounted)))
                || FullRestartRecovery.nodesWithNoWholeCopy(member.problem()).stream()
                        .anyMatch(ids::contains);
    }

    private static List<Integer> idsOf(Set<Machine> machines) {
        return machines.stream()
                .map(Machine::node)
                .filter(Objects::nonNull)
                .map(ServerNode::id)
                .toList();
    }
}

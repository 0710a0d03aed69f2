package io.driftwood.directory.coordinator;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.RemovalPlan.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator says that some nodes are gone for good, and this finds what each group needs in order to do without
 * them. It remembers nothing: each request is judged from the map and the reports, so any can be repeated, of any
 * coordinator. The argument for what it says can't be lost is in journal/gone-for-good.md.
 */
public final class NodeRemoval {
    private final ClusterMap map;
    private final NodeLiveness liveness;
    private final AdminRequest request;
    private final NavigableSet<Integer> gone;

    private NodeRemoval(ClusterMap map, NodeLiveness liveness, AdminRequest request, NavigableSet<Integer> gone) {
        this.map = map;
        this.liveness = liveness;
        this.request = request;
        this.gone = gone;
    }

    /** Returns null if it has refused the request instead. */
    public static @Nullable NodeRemoval of(ClusterMap map, NodeLiveness liveness, AdminRequest request) {
        NavigableSet<Integer> gone = new TreeSet<>();
        for (String name : request.argument(1).split(",", -1)) {
            int id = idOf(name, map);
            if (id == 0) {
                request.refuse("There is no node '" + name + "'. Give its id or its address.");
                return null;
            }
            gone.add(id);
        }
        NodeRemoval removal = new NodeRemoval(map, liveness, request, gone);
        for (int node : gone) {
            String sign = removal.signOfLife(node);
            if (sign == null) continue;
            request.refuse("Node " + node + " is not gone: " + sign + ". To retire a node that runs, drain it.");
            return null;
        }
        return removal;
    }

    /** The id of a node that has been forgotten is still good, so that a repeat finds its work done. */
    private static int idOf(String name, ClusterMap map) {
        if (name.matches("\\d{1,9}")) return Integer.parseInt(name) <= map.highestNode() ? Integer.parseInt(name) : 0;
        NodeEntry node = map.nodeAt(name);
        return node == null ? 0 : node.id();
    }

    private @Nullable String signOfLife(int node) {
        if (liveness.isHeard(node)) return "it has just been heard from";
        for (ShardEntry group : groups()) {
            String name = StatusFormat.group(group.id());
            if (liveness.leaderNode(group) == node) return "other nodes say that it leads " + name;
            if (group.isOn(node) && liveness.isSettled(group)) return "it keeps up with the leader of " + name;
        }
        return null;
    }

    private List<ShardEntry> groups() {
        return Stream.concat(
                        Stream.of(map.directoryGroup()), map.shards().stream().filter(ShardEntry::open))
                .toList();
    }

    NavigableSet<Integer> nodes() {
        return gone;
    }

    boolean isForced() {
        return request.argument(2).equals("force");
    }

    /** Whether the request has this step forced now. A loss is accepted for one group at a time, by its id. */
    public boolean forces(Step step) {
        boolean accepted = request.argument(3).equals(String.valueOf(step.group()));
        return isForced() && (step.action() == Action.FORCE || (step.action() == Action.FORCE_WITH_LOSS && accepted));
    }

    public RemovalPlan plan() {
        List<Step> steps = new ArrayList<>();
        if (!liveness.isComplete()) {
            steps.add(new Step(Refs.DIRECTORY, Action.UNDECIDED, "Not every node has had time to report yet."));
        } else {
            for (ShardEntry group : groups()) {
                if (gone.stream().noneMatch(node -> countsOn(group, node))) continue;
                steps.add(liveness.leaderNode(group) != 0 ? ofLed(group) : ofLeaderless(group));
            }
            for (var copy : map.lost().leftOut()) {
                if (gone.contains(copy.node()))
                    steps.add(new Step(copy.shard(), Action.GIVE_UP, LeftOutCopies.costOfForgetting(copy)));
            }
        }
        return new RemovalPlan(
                map.nodes().stream().filter(node -> gone.contains(node.id())).toList(), steps);
    }

    private boolean countsOn(ShardEntry group, int node) {
        if (group.isOn(node)) return true;
        MemberReport leader = liveness.leader(group);
        if (leader != null) return leader.status().members().contains(node);
        return survivors(group).stream()
                .anyMatch(member ->
                        member.members().contains(node) || member.waitingFor().contains(node));
    }

    private List<MemberStatus> survivors(ShardEntry group) {
        return Survivors.of(group, liveness).stream().map(MemberReport::status).toList();
    }

    private Step ofLed(ShardEntry group) {
        boolean hasSpare = PlacementPlanner.hasSpareFor(group.id(), map, liveness);
        boolean isMoved = gone.stream().noneMatch(group::isOn);
        boolean canShrink = group.id() == Refs.DIRECTORY && group.nodes().length > REPLICATION_FACTOR;
        return hasSpare || isMoved || canShrink
                ? step(group, Action.REPLACE, "has a leader, and needs only to change its members. Nothing is lost.")
                : step(
                        group,
                        Action.NEEDS_NODE,
                        "has a leader, but no node with room for a new member. Start another.");
    }

    private Step ofLeaderless(ShardEntry group) {
        List<MemberStatus> survivors = survivors(group);
        NavigableSet<Integer> awaited = union(survivors, MemberStatus::waitingFor);
        String twoPasts = Survivors.twoPasts(group, Survivors.of(group, liveness));
        if (twoPasts != null) return step(group, Action.BLOCKED, twoPasts);
        if (LeftOutCopies.holdUp(group, liveness)) return stuckOtherwise(group);
        // A survivor that has yet to hear from a node that is up has not seen all the logs.
        if (mayElect(group)
                || awaited.stream().anyMatch(this::isUp)
                || survivors.stream().anyMatch(member -> member.problem().isEmpty()))
            return step(group, Action.UNDECIDED, "has no leader just now, and may go on by itself.");

        NavigableSet<Integer> others = new TreeSet<>(awaited);
        Arrays.stream(group.nodes()).forEach(others::add);
        others.removeIf(node -> isUp(node) || gone.contains(node) || map.node(node) == null);
        if (!others.isEmpty())
            return step(
                    group,
                    Action.BLOCKED,
                    "has no leader, and also lacks " + StatusFormat.nodes(others)
                            + ". Bring back what you can, which loses nothing, and name the rest as gone too.");
        String leftOut = ForcedRecovery.leftOut(group, liveness);
        if (leftOut != null) return step(group, Action.BLOCKED, leftOut);
        if (!survivors.isEmpty() && awaited.isEmpty()) return stuckOtherwise(group);
        if (!survivors.isEmpty() && survivors.stream().noneMatch(member -> waitsInVain(member, group)))
            return step(group, Action.UNDECIDED, "has been forced on, and is electing a leader.");
        if (group.epoch() >= GroupPlacement.MAX_EPOCH)
            return step(group, Action.BLOCKED, "cannot be forced again: " + Limit.FORCED_RECOVERIES.reached() + ".");
        if (ForcedRecovery.successor(map, group, liveness).nodes().length < 2)
            return step(group, Action.BLOCKED, "needs at least two nodes that are up. Start another.");
        Step step = ofStuck(group, liveness);
        String programs = step.action() == Action.FORCE_WITH_LOSS ? ForcedRecovery.aboutPrograms(group.id()) : "";
        return new Step(
                step.group(),
                step.action(),
                step.text() + programs + ForcedRecovery.aboutUnknownNodes(map, group, liveness));
    }

    private static Step stuckOtherwise(ShardEntry group) {
        return step(
                group,
                Action.BLOCKED,
                "is stuck for another reason. See what 'driftwood recover " + group.id() + "' says.");
    }

    /** While an ordinary election is on, its members wait for the missing node too. */
    private boolean mayElect(ShardEntry group) {
        List<MemberReport> voting = Survivors.of(group, liveness).stream()
                .filter(member -> member.status().role() == MemberStatus.Role.FOLLOWER)
                .toList();
        for (MemberReport candidate : voting) {
            if (lacksCommitted(candidate.status(), group)) continue;
            List<Integer> voters = candidate.status().voters();
            long votes =
                    voting.stream().filter(each -> voters.contains(each.node())).count();
            if (2 * votes > voters.size()) return true;
        }
        return false;
    }

    /** Such a member can't win. It may have been removed without hearing of it, and still see a majority among the old voters. */
    private boolean lacksCommitted(MemberStatus member, ShardEntry group) {
        return survivors(group).stream()
                .anyMatch(other -> other.epoch() == member.epoch() && other.appliedIndex() > member.lastIndex());
    }

    /** Not if it only has yet to hear of an epoch that does without the node: a repeat must not force another. */
    private boolean waitsInVain(MemberStatus member, ShardEntry group) {
        return member.waitingFor().stream().anyMatch(node -> member.epoch() >= group.epoch() || group.isOn(node));
    }

    /** Whether a group that has no leader can be shown to keep every committed entry, if it is forced on. */
    static boolean losesNothing(ShardEntry group, NodeLiveness liveness) {
        return ofStuck(group, liveness).action() == Action.FORCE;
    }

    /**
     * R1 puts each committed entry on two disks, and R4 says among which nodes those are. So if all of those but one
     * take part with their logs, the best log has every entry. Nothing else counts as proof.
     */
    private static Step ofStuck(ShardEntry group, NodeLiveness liveness) {
        List<MemberReport> survivors = Survivors.of(group, liveness);
        if (survivors.isEmpty())
            return step(
                    group,
                    Action.FORCE_WITH_LOSS,
                    "is stuck, and is started again EMPTY: " + ForcedRecovery.costOfEmpty(group.id()));
        NavigableSet<Integer> present =
                new TreeSet<>(survivors.stream().map(MemberReport::node).toList());
        List<MemberStatus> logs = survivors.stream().map(MemberReport::status).toList();
        NavigableSet<Integer> absent = union(logs, MemberStatus::witnesses);
        // A disk that is still being refilled has some of the log, but not what it had before it was lost.
        for (MemberReport survivor : survivors)
            if (survivor.status().whole() && !survivor.status().endInDoubt()) absent.remove(survivor.node());
        boolean known = logs.stream()
                .allMatch(
                        log -> log.epoch() == group.epoch() && !log.witnesses().isEmpty());
        String start = "is stuck, and is forced on from the best log of " + StatusFormat.nodes(present) + ". ";
        if (known && absent.size() < 2)
            return step(
                    group, Action.FORCE, start + "Nothing confirmed can be lost, unless one of those is an old copy.");
        String which = known
                ? "any entries that only " + StatusFormat.nodes(absent) + " had. "
                : "there may be entries that it lacks. ";
        return step(
                group,
                Action.FORCE_WITH_LOSS,
                start + "CONFIRMED WRITES MAY BE LOST: " + which + ForcedRecovery.costOfLostEntries(group.id())
                        + ForcedRecovery.aboutDoubtedEnds(group, liveness) + LeftOutCopies.about(group, liveness));
    }

    private static NavigableSet<Integer> union(
            List<MemberStatus> members, Function<MemberStatus, List<Integer>> nodes) {
        NavigableSet<Integer> all = new TreeSet<>();
        for (MemberStatus member : members) all.addAll(nodes.apply(member));
        return all;
    }

    private boolean isUp(int node) {
        return liveness.stateOf(node) == Liveness.UP;
    }

    private static Step step(ShardEntry group, Action action, String predicate) {
        return new Step(group.id(), action, StatusFormat.capital(StatusFormat.group(group.id())) + " " + predicate);
    }
}

package io.driftwood.directory.coordinator;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static java.util.Objects.requireNonNull;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.RemovalPlan.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator says that some nodes are gone for good, and this finds what each group needs in order to do without
 * them. It remembers nothing: each request is judged from the map and the reports, so any can be repeated, of any
 * coordinator. It proves nothing either. The members do that, and again before they go on (journal/gone-for-good.md).
 */
public final class NodeRemoval {
    private static final String SALVAGE = " Bring back what you can. Failing that, see what 'driftwood salvage' says.";

    /** Gives an operator's word to one identity. */
    public interface Excuser {
        void excuse(int group, Identity member, Excuse excuse);
    }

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
    static int idOf(String name, ClusterMap map) {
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

    /**
     * Answers a request about one group, of which no node is gone. It may be waiting because one has lost its disk.
     */
    public static void recoverGroup(
            ClusterMap map, ShardEntry group, NodeLiveness liveness, AdminRequest request, Excuser excuser) {
        var removal = new NodeRemoval(map, liveness, request, new TreeSet<>());
        Step step = liveness.leaderNode(group) != 0
                ? step(group, Action.BLOCKED, "has a leader, so it needs no recovery.")
                : removal.ofLeaderless(group);
        if (!liveness.isComplete()) {
            request.refuse("Not every node has " + AdminCommand.TOO_SOON);
        } else if (step.action() == Action.NEW_EPOCH) {
            request.refuse(step.text() + " Use 'driftwood recover --gone'.");
        } else if (step.action() != Action.EXCUSE) {
            request.refuse(step.text());
        } else if (request.isForced()) {
            removal.excuse(group, excuser);
            request.answerText(step.text());
        } else {
            request.answerText("Nothing has been done yet. With --force: " + step.text());
        }
    }

    public RemovalPlan plan() {
        List<Step> steps = new ArrayList<>();
        if (!liveness.isComplete()) {
            steps.add(new Step(Refs.DIRECTORY, Action.UNDECIDED, "Not every node has had time to report yet."));
        } else {
            for (ShardEntry group : groups()) {
                if (liveness.leaderNode(group) == 0 && (countsOnGone(group) || awaitsEpoch(group)))
                    steps.add(ofLeaderless(group));
                else if (countsOnGone(group)) steps.add(ofLed(group));
            }
        }
        return new RemovalPlan(
                map.nodes().stream().filter(node -> gone.contains(node.id())).toList(), steps);
    }

    /** Whether the plan is to be carried out. One group that may have lost writes stops all of it, since a salvage must follow. */
    public boolean isToBeDone(RemovalPlan plan) {
        // Until every node has had time to report, one that is running may only have yet to find this coordinator.
        return request.argument(2).equals("force") && liveness.isComplete() && !plan.needsSalvage();
    }

    /** Takes the steps that need no coordinator. The words may be lost, and the operator repeats the request. */
    public void carryOut(RemovalPlan plan, Excuser excuser) {
        for (ShardEntry group : groups()) if (plan.has(group.id(), Action.EXCUSE)) excuse(group, excuser);
    }

    private void excuse(ShardEntry group, Excuser excuser) {
        var excuse = new Excuse(List.copyOf(awaited(group)));
        for (MemberReport member : liveness.members(group.id()))
            if (isUp(member.node())) excuser.excuse(group.id(), member.status().identity(member.node()), excuse);
    }

    /** The groups that the planner would leave as they are, as they are to be listed, by id. */
    Map<Integer, ShardEntry> placements(RemovalPlan plan) {
        Map<Integer, ShardEntry> next = new TreeMap<>();
        for (ShardEntry group : groups()) {
            int[] nodes = remaining(group);
            // With two members a group restarts by itself. With a third that is gone it would wait for an operator each
            // time.
            if (plan.has(group.id(), Action.REPLACE) && nodes.length < group.nodes().length && hasNoOtherNode(group))
                next.put(
                        group.id(),
                        new ShardEntry(
                                group.id(),
                                nodes,
                                true,
                                group.limitBytes(),
                                group.epoch(),
                                group.heir(),
                                new long[0],
                                group.fullness()));
        }
        ClusterMap draft = map;
        for (ShardEntry shard : map.shards()) {
            if (!plan.has(shard.id(), Action.NEW_EPOCH)) continue;
            // Each is placed in view of the ones before, or all would go to the idlest node.
            next.put(shard.id(), inNewEpoch(draft, shard, requireNonNull(heir(shard))));
            draft = replaced(map, next);
        }
        return next;
    }

    /** The current map with those placements. One is left out if its group or its nodes have changed since it was chosen. */
    ClusterMap replaced(ClusterMap current, Map<Integer, ShardEntry> placements) {
        UnaryOperator<ShardEntry> replace = group -> {
            ShardEntry next = placements.get(group.id());
            ShardEntry before = group.id() == Refs.DIRECTORY ? map.directoryGroup() : map.shard(group.id());
            if (next == null || before == null) return group;
            boolean isUnchanged = group.epoch() == before.epoch() && Arrays.equals(group.nodes(), before.nodes());
            return isUnchanged && Arrays.stream(next.nodes()).allMatch(node -> current.node(node) != null)
                    ? next
                    : group;
        };
        return current.withDirectory(replace.apply(current.directoryGroup()))
                .withShards(current.shards().stream().map(replace).toList(), current.highestShard());
    }

    private ShardEntry inNewEpoch(ClusterMap draft, ShardEntry shard, MemberReport heir) {
        int[] nodes = PlacementPlanner.placeRecovered(drainingGone(draft), heir.node(), liveness);
        return new ShardEntry(
                shard.id(),
                nodes,
                true,
                shard.limitBytes(),
                heir.status().epoch() + 1,
                heir.node(),
                new long[0],
                shard.fullness());
    }

    /** The member from which a new epoch may begin, or null. An epoch that has been given to one is never given to another. */
    private @Nullable MemberReport heir(ShardEntry shard) {
        return survivors(shard).stream()
                .filter(member -> member.status().whole() && !member.status().endInDoubt())
                .filter(member -> member.status().epoch() == shard.epoch()
                        || (member.status().epoch() == shard.epoch() - 1 && member.node() == shard.heir()))
                .max(Comparator.comparingInt(
                                (MemberReport member) -> member.status().epoch())
                        .thenComparingLong(member -> member.status().appliedIndex()))
                .orElse(null);
    }

    private boolean awaitsEpoch(ShardEntry group) {
        return group.epoch() > 0
                && survivors(group).stream().allMatch(member -> member.status().epoch() < group.epoch());
    }

    private boolean countsOnGone(ShardEntry group) {
        if (gone.stream().anyMatch(group::isOn)) return true;
        MemberReport leader = liveness.leader(group);
        return (leader != null ? List.of(leader) : survivors(group))
                .stream()
                        .map(MemberReport::status)
                        .anyMatch(member -> !Collections.disjoint(member.members(), gone)
                                || !Collections.disjoint(member.waitingFor(), gone));
    }

    /** The members that are up, and have some of the group's log. */
    private List<MemberReport> survivors(ShardEntry group) {
        return liveness.members(group.id()).stream()
                .filter(member -> isUp(member.node()) && member.status().lastIndex() > 0)
                .toList();
    }

    private NavigableSet<Integer> awaited(ShardEntry group) {
        NavigableSet<Integer> awaited = new TreeSet<>();
        for (MemberReport member : survivors(group))
            awaited.addAll(member.status().waitingFor());
        return awaited;
    }

    private Step ofLed(ShardEntry group) {
        boolean hasSpare = gone.stream()
                .filter(group::isOn)
                .anyMatch(node -> PlacementPlanner.hasSpareFor(group.id(), node, drainingGone(map), liveness));
        boolean isMoved = gone.stream().noneMatch(group::isOn);
        boolean canShrink = group.id() == Refs.DIRECTORY && group.nodes().length > REPLICATION_FACTOR;
        if (!isMoved && !canShrink && hasNoOtherNode(group))
            return step(
                    group,
                    Action.REPLACE,
                    "has a leader, and goes on with two copies until another node is started. Nothing is lost.");
        return hasSpare || isMoved || canShrink
                ? step(group, Action.REPLACE, "has a leader, and needs only to change its members. Nothing is lost.")
                : step(
                        group,
                        Action.NEEDS_NODE,
                        "has a leader, but no node with room for a new member. Start another, away from its other members.");
    }

    /** R15. The planner is not to wait for their zones, racks or hosts. */
    private ClusterMap drainingGone(ClusterMap listed) {
        return listed.withEachNode(node -> gone.contains(node.id()) ? node.withDraining(true) : node);
    }

    private boolean hasNoOtherNode(ShardEntry group) {
        return remaining(group).length >= 2
                && map.nodes().stream().allMatch(node -> group.isOn(node.id()) || gone.contains(node.id()));
    }

    private int[] remaining(ShardEntry group) {
        return Arrays.stream(group.nodes()).filter(node -> !gone.contains(node)).toArray();
    }

    private Step ofLeaderless(ShardEntry group) {
        List<Outlook> outlooks = survivors(group).stream()
                .map(member -> member.status().outlook())
                .toList();
        NavigableSet<Integer> awaited = awaited(group);
        List<Integer> failing = liveness.members(group.id()).stream()
                .filter(member ->
                        member.status().lastIndex() > 0 && liveness.isHeard(member.node()) && !isUp(member.node()))
                .map(MemberReport::node)
                .sorted()
                .toList();
        if (!failing.isEmpty())
            return step(
                    group,
                    Action.BLOCKED,
                    "has a copy that may be the best on " + StatusFormat.nodes(failing)
                            + ", where the disk can't be used just now. Mend that, or stop the node to give its copy up.");
        // A survivor that has yet to hear from a node that is up has not seen all the logs.
        if (awaited.stream().anyMatch(this::isUp) || outlooks.contains(Outlook.NEEDS_NOTHING)) return undecided(group);
        NavigableSet<Integer> others = new TreeSet<>(awaited);
        if (outlooks.isEmpty()) Arrays.stream(group.nodes()).forEach(others::add);
        others.removeIf(node -> isUp(node) || gone.contains(node) || map.node(node) == null);
        if (!others.isEmpty())
            return step(
                    group,
                    Action.BLOCKED,
                    "has no leader, and " + (gone.isEmpty() ? "" : "also ") + "lacks " + StatusFormat.nodes(others)
                            + ". Bring back what you can, which loses nothing, and name the rest with 'driftwood recover --gone'.");
        Outlook worst =
                outlooks.stream().max(Comparator.comparing(Outlook::verdict)).orElse(Outlook.NO_DATA);
        return switch (worst.verdict()) {
            case NEEDS_NOTHING -> undecided(group);
            case NEEDS_EXCUSE ->
                step(
                        group,
                        Action.EXCUSE,
                        "is stuck, and goes on from the best log of " + survivorsOf(group)
                                + ". Nothing confirmed can be lost, unless one of those is an old copy.");
            case NEEDS_EPOCH -> ofLastMember(group);
            case MAY_LOSE -> mayLose(group, worst.doubt());
        };
    }

    private Step ofLastMember(ShardEntry group) {
        if (group.id() == Refs.DIRECTORY)
            return step(
                    group,
                    Action.SALVAGE,
                    "has one member left, and there is no other directory to record its new partner." + SALVAGE);
        MemberReport heir = heir(group);
        if (heir == null) return mayLose(group, "It may have gone on without the logs that are left.");
        if (heir.status().epoch() < group.epoch()
                && Arrays.stream(group.nodes()).filter(this::isUp).count() >= 2) return undecided(group);
        if (inNewEpoch(map, group, heir).nodes().length < 2)
            return step(group, Action.BLOCKED, "needs at least two nodes that are up. Start another.");
        return step(
                group,
                Action.NEW_EPOCH,
                "is stuck, and goes on from its last member, on node " + heir.node()
                        + ". Nothing confirmed can be lost, unless that is an old copy.");
    }

    private String survivorsOf(ShardEntry group) {
        return StatusFormat.nodes(
                survivors(group).stream().map(MemberReport::node).sorted().toList());
    }

    private static Step undecided(ShardEntry group) {
        return step(group, Action.UNDECIDED, "has no leader just now, and may go on by itself.");
    }

    private Step mayLose(ShardEntry group, String doubt) {
        String remedy = map.ancestry().isFounding() ? SALVAGE + " " + StatusFormat.FOUND_AGAIN : SALVAGE;
        return step(group, Action.SALVAGE, "can't go on, since CONFIRMED WRITES MAY BE LOST. " + doubt + remedy);
    }

    private boolean isUp(int node) {
        return liveness.stateOf(node) == Liveness.UP;
    }

    private static Step step(ShardEntry group, Action action, String predicate) {
        return new Step(group.id(), action, StatusFormat.capital(StatusFormat.group(group.id())) + " " + predicate);
    }
}

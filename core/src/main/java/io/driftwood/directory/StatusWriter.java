package io.driftwood.directory;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.NodeReport.Member;
import io.driftwood.directory.Observations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.ShardStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Puts a map and a census together into a {@link ClusterStatus}. */
public final class StatusWriter {
    private static final CycleStatus NO_CYCLE =
            new CycleStatus(0, "IDLE", 0, new int[0], new int[0], OutageBoundary.NONE, 0);

    private final ClusterMap map;
    private final Census census;

    public StatusWriter(ClusterMap map, Census census) {
        this.map = map;
        this.census = census;
    }

    ClusterStatus byCoordinator(Outlook outlook) {
        List<ClusterStatus.Node> nodes = map.nodes().stream().map(this::node).toList();
        List<ClusterStatus.Group> shards =
                map.shards().stream().map(this::group).toList();
        ClusterStatus.Group directory = group(map.directoryGroup());
        boolean ready = map.rootShard() != 0 && shards.stream().allMatch(shard -> shard.open() && shard.leader() != 0);
        boolean settled =
                ready && isAtRest(directory, map.directoryGroup()) && isEveryShardAtRest(shards) && outlook.isPlanned();
        Problems problems = new Problems(
                map, census, "The coordinator", !outlook.progress().boundary().isNone());
        CollectionProblems.of(outlook.cycle(), outlook.progress(), outlook.programs())
                .forEach(problems::add);
        problems.ofPrograms(outlook.programs().size(), outlook.aTokenIsFull());
        problems.ofPlacement(nodes, directory, shards);
        return new ClusterStatus(
                map.cluster(),
                map.version(),
                outlook.coordinator(),
                ready,
                settled,
                problems.list(),
                shards.stream().mapToLong(ClusterStatus.Group::objects).sum(),
                shards.stream().mapToLong(ClusterStatus.Group::bytes).sum(),
                outlook.counts().full(),
                outlook.counts().partial(),
                outlook.counts().lastFull(),
                outlook.cycle(),
                nodes,
                directory,
                shards,
                outlook.programs());
    }

    /** What a node has found by asking the others itself. */
    public ClusterStatus bySurvey(int surveyor) {
        List<ClusterStatus.Node> nodes = map.nodes().stream().map(this::node).toList();
        List<ClusterStatus.Group> shards =
                map.shards().stream().map(this::group).toList();
        Problems problems = new Problems(map, census, "Node " + surveyor, false);
        int coordinator = census.leaderNode(map.directoryGroup());
        problems.add(
                "Node " + surveyor + " has no answer from "
                        + (coordinator == 0 ? "a coordinator" : "the coordinator, node " + coordinator)
                        + ", so it has asked the others itself. Reads and writes need no coordinator; cycles, repairs and new programs do.");
        ClusterStatus.Group directory = group(map.directoryGroup());
        problems.ofPlacement(nodes, directory, shards);
        return withoutCoordinator(problems.list(), nodes, directory, shards);
    }

    /** One node and its own members. */
    public ClusterStatus byNode(NodeReport report, List<String> problems) {
        int id = report.node().id();
        List<ClusterStatus.Group> shards = map.shards().stream()
                .filter(shard -> shard.isOn(id) || !census.members(shard.id()).isEmpty())
                .map(shard -> group(shard, MemberState.UNKNOWN))
                .toList();
        NodeEntry listed = map.node(id);
        NodeState state = listed != null && listed.draining() ? NodeState.DRAINING : NodeState.UP;
        return withoutCoordinator(
                problems,
                List.of(node(report.node(), state, report)),
                group(map.directoryGroup(), MemberState.UNKNOWN),
                shards);
    }

    private ClusterStatus withoutCoordinator(
            List<String> problems,
            List<ClusterStatus.Node> nodes,
            ClusterStatus.Group directory,
            List<ClusterStatus.Group> shards) {
        return new ClusterStatus(
                map.cluster(),
                map.version(),
                0,
                false,
                false,
                problems,
                shards.stream().mapToLong(ClusterStatus.Group::objects).sum(),
                shards.stream().mapToLong(ClusterStatus.Group::bytes).sum(),
                0,
                0,
                0,
                NO_CYCLE,
                nodes,
                directory,
                shards,
                List.of());
    }

    private boolean isEveryShardAtRest(List<ClusterStatus.Group> shards) {
        for (int i = 0; i < shards.size(); i++) {
            ClusterStatus.Group shard = shards.get(i);
            if (shard.leader() != shard.nodes()[0]
                    || !isAtRest(shard, map.shards().get(i))) return false;
        }
        return true;
    }

    private boolean isAtRest(ClusterStatus.Group group, ShardEntry entry) {
        return census.isSettled(entry)
                && group.members().size() == entry.nodes().length
                && group.members().stream().allMatch(Problems::isCopy);
    }

    private ClusterStatus.Node node(NodeEntry node) {
        int id = node.id();
        NodeState state;
        if (node.draining() && !census.isNeeded(id, map)) state = NodeState.DRAINED;
        else if (census.isHeard(id)) state = node.draining() ? NodeState.DRAINING : NodeState.UP;
        else state = census.liveness(id) == Liveness.DEAD ? NodeState.DEAD : NodeState.SILENT;
        NodeReport report = census.report(id);
        return node(
                node, state, report != null ? report : new NodeReport(node, 0, 0, 0, ProcessStats.NONE, "", List.of()));
    }

    private ClusterStatus.Node node(NodeEntry node, NodeState state, NodeReport report) {
        return new ClusterStatus.Node(
                node.id(),
                node.address(),
                node.host(),
                state,
                NANOSECONDS.toMillis(census.silentNs(node.id())),
                report.incarnation(),
                NANOSECONDS.toMillis(report.uptimeNs()),
                node.memoryLimitBytes(),
                report.process());
    }

    private ClusterStatus.Group group(ShardEntry group) {
        return group(group, MemberState.SILENT);
    }

    private ClusterStatus.Group group(ShardEntry group, MemberState unheard) {
        List<Member> reported = census.members(group.id());
        List<ClusterStatus.Member> members = new ArrayList<>();
        for (int node : group.nodes()) {
            MemberState absent = census.isHeard(node) ? MemberState.MISSING : unheard;
            members.add(reported.stream()
                    .filter(member -> member.node() == node)
                    .findFirst()
                    .map(this::member)
                    .orElse(new ClusterStatus.Member(node, absent, 0, 0, ClusterStatus.Member.NO_STATS)));
        }
        reported.stream()
                .filter(member -> !group.isOn(member.node()) && census.isHeard(member.node()))
                .sorted(Comparator.comparingInt(Member::node))
                .forEach(member -> members.add(member(member)));
        Member furthest = census.furthest(group.id());
        ShardStats stats = furthest == null ? ClusterStatus.Member.NO_STATS : furthest.stats();
        return new ClusterStatus.Group(
                group.id(),
                group.open(),
                census.leaderNode(group),
                members.stream().mapToLong(ClusterStatus.Member::term).max().orElse(0),
                group.epoch(),
                stats.objects(),
                stats.bytes(),
                group.limitBytes(),
                group.nodes(),
                List.copyOf(members));
    }

    private ClusterStatus.Member member(Member member) {
        MemberState state = !census.isHeard(member.node())
                ? MemberState.SILENT
                : switch (member.status().role()) {
                    case LEADER -> MemberState.LEADER;
                    case FOLLOWER -> MemberState.FOLLOWER;
                    case LEARNER -> MemberState.LEARNER;
                    case RECOVERING -> MemberState.RECOVERING;
                };
        return new ClusterStatus.Member(
                member.node(), state, member.status().term(), member.status().appliedIndex(), member.stats());
    }
}

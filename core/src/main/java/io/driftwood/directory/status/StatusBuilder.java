package io.driftwood.directory.status;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.ShardStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Puts a map and the nodes' reports together into a {@link ClusterStatus}. */
public final class StatusBuilder {
    private static final CycleStatus NO_CYCLE =
            new CycleStatus(0, "IDLE", 0, new int[0], new int[0], OutageBoundary.NONE, 0);

    private final ClusterMap map;
    private final NodeLiveness liveness;

    public StatusBuilder(ClusterMap map, NodeLiveness liveness) {
        this.map = map;
        this.liveness = liveness;
    }

    ClusterStatus byCoordinator(StatusSnapshot snapshot) {
        List<ClusterStatus.Node> nodes = map.nodes().stream().map(this::node).toList();
        List<ClusterStatus.Group> shards =
                map.shards().stream().map(this::group).toList();
        ClusterStatus.Group directory = group(map.directoryGroup());
        boolean ready = map.rootShard() != 0
                && !map.ancestry().isFounding()
                && shards.stream().allMatch(shard -> shard.open() && shard.leader() != 0);
        boolean settled = ready
                && isAtRest(directory, map.directoryGroup())
                && isEveryShardAtRest(shards)
                && snapshot.isPlanned();
        ProblemList problems = new ProblemList(map, liveness, "The coordinator");
        snapshot.shortages().forEach(shortage -> problems.add(shortage.explanation()));
        CollectionProblems collection = new CollectionProblems(snapshot);
        collection.problems().forEach(problems::add);
        problems.ofPrograms(snapshot.programs().size(), snapshot.aTokenIsFull());
        problems.ofPlacement(nodes, directory, shards);
        return new ClusterStatus(
                map.cluster(),
                map.version(),
                map.protocol(),
                snapshot.coordinator(),
                ready,
                settled,
                problems.list(),
                Stream.of(
                                collection.notices(),
                                ContentionNotices.of(snapshot.attempts().recent(), snapshot.programs()),
                                StatusFormat.aboutHold(map.ancestry()),
                                HostWarnings.notices(nodes),
                                SiteProblems.notices(map),
                                new UpgradeProgress(map, liveness, snapshot.programs()).notices())
                        .flatMap(List::stream)
                        .toList(),
                snapshot.shortages(),
                shards.stream().mapToLong(ClusterStatus.Group::objects).sum(),
                shards.stream().mapToLong(ClusterStatus.Group::bytes).sum(),
                snapshot.counts().full(),
                snapshot.counts().partial(),
                snapshot.counts().lastFull(),
                snapshot.cycle(),
                nodes,
                directory,
                shards,
                snapshot.programs());
    }

    /** What a node has found by asking the others itself. */
    public ClusterStatus bySurvey(int surveyor) {
        List<ClusterStatus.Node> nodes = map.nodes().stream().map(this::node).toList();
        List<ClusterStatus.Group> shards =
                map.shards().stream().map(this::group).toList();
        ProblemList problems = new ProblemList(map, liveness, "Node " + surveyor);
        int coordinator = liveness.leaderNode(map.directoryGroup());
        problems.add(
                "Node " + surveyor + " has no answer from "
                        + (coordinator == 0 ? "a coordinator" : "the coordinator, node " + coordinator)
                        + ", so it has asked the others itself. Reads and writes need no coordinator; cycles, repairs and new programs do.");
        ClusterStatus.Group directory = group(map.directoryGroup());
        problems.ofPlacement(nodes, directory, shards);
        problems.ofFullShards(shards);
        return withoutCoordinator(problems.list(), nodes, directory, shards);
    }

    /** One node and its own members. */
    public ClusterStatus byNode(NodeReport report, List<String> problems) {
        int id = report.node().id();
        List<ClusterStatus.Group> shards = map.shards().stream()
                .filter(shard -> shard.isOn(id) || !liveness.members(shard.id()).isEmpty())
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
                map.protocol(),
                0,
                false,
                false,
                problems,
                List.of(),
                List.of(),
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
            if ((shard.leader() != shard.nodes()[0] && !map.isSlow(shard.nodes()[0]))
                    || !isAtRest(shard, map.shards().get(i))) return false;
        }
        return true;
    }

    private boolean isAtRest(ClusterStatus.Group group, ShardEntry entry) {
        return liveness.isSettled(entry)
                && group.members().size() == entry.nodes().length
                && group.members().stream().allMatch(ProblemList::isCopy);
    }

    private ClusterStatus.Node node(NodeEntry node) {
        int id = node.id();
        NodeState state;
        if (node.draining() && !liveness.isNeeded(id, map)) state = NodeState.DRAINED;
        else if (liveness.isHeard(id)) state = node.draining() ? NodeState.DRAINING : NodeState.UP;
        else state = liveness.stateOf(id) == Liveness.DEAD ? NodeState.DEAD : NodeState.SILENT;
        NodeReport report = liveness.report(id);
        return node(
                node,
                state,
                report != null
                        ? report
                        : new NodeReport(
                                node,
                                0,
                                0,
                                0,
                                ProcessStats.NONE,
                                DiskStats.NONE,
                                "",
                                List.of(),
                                List.of(),
                                NodeReport.Delays.NONE,
                                1,
                                Build.UNKNOWN));
    }

    private ClusterStatus.Node node(NodeEntry node, NodeState state, NodeReport report) {
        return new ClusterStatus.Node(
                node.id(),
                node.address(),
                node.site().zone(),
                node.site().rack(),
                node.host(),
                state,
                NANOSECONDS.toMillis(liveness.silentNs(node.id())),
                report.incarnation(),
                NANOSECONDS.toMillis(report.uptimeNs()),
                report.node().memoryLimitBytes(),
                report.process(),
                report.disk(),
                report.build());
    }

    private ClusterStatus.Group group(ShardEntry group) {
        return group(group, MemberState.SILENT);
    }

    private ClusterStatus.Group group(ShardEntry group, MemberState unheard) {
        List<MemberReport> reported = liveness.members(group.id());
        List<ClusterStatus.Member> members = new ArrayList<>();
        for (int node : group.nodes()) {
            MemberState absent = liveness.isHeard(node) ? MemberState.MISSING : unheard;
            members.add(reported.stream()
                    .filter(member -> member.node() == node)
                    .findFirst()
                    .map(this::member)
                    .orElse(new ClusterStatus.Member(node, absent, 0, 0, ClusterStatus.Member.NO_STATS)));
        }
        reported.stream()
                .filter(member -> !group.isOn(member.node()) && liveness.isHeard(member.node()))
                .sorted(Comparator.comparingInt(MemberReport::node))
                .forEach(member -> members.add(member(member)));
        MemberReport furthest = liveness.mostAdvanced(group.id());
        ShardStats stats = furthest == null ? ClusterStatus.Member.NO_STATS : furthest.stats();
        return new ClusterStatus.Group(
                group.id(),
                group.open(),
                liveness.leaderNode(group),
                members.stream().mapToLong(ClusterStatus.Member::term).max().orElse(0),
                stats.objects(),
                stats.bytes(),
                group.limitBytes(),
                group.nodes(),
                List.copyOf(members));
    }

    private ClusterStatus.Member member(MemberReport member) {
        MemberState state = !liveness.isHeard(member.node())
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

package io.driftwood.directory;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.NodeReport.Member;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Horizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Says what is wrong, in plain words. */
final class Problems {
    private static final int MOST = 60;
    private static final long SLOW_PHASE_MS = 2000;

    private final ClusterMap map;
    private final Census census;
    private final List<String> found = new ArrayList<>();

    Problems(ClusterMap map, Census census) {
        this.map = map;
        this.census = census;
    }

    void add(String problem) {
        found.add(problem);
    }

    List<String> list() {
        if (found.size() <= MOST) return List.copyOf(found);
        List<String> first = new ArrayList<>(found.subList(0, MOST));
        first.add("There are " + (found.size() - MOST) + " more problems.");
        return first;
    }

    static boolean isCopy(ClusterStatus.Member member) {
        return member.state() == MemberState.LEADER || member.state() == MemberState.FOLLOWER;
    }

    void ofCycle(CycleStatus cycle) {
        String waiting = parties(cycle.waitingForShards(), cycle.waitingForPrograms());
        // Marking a large heap takes a while with nothing wrong.
        if (cycle.phaseMs() >= SLOW_PHASE_MS
                && !waiting.isEmpty()
                && !cycle.phase().matches("IDLE|MARK|SWEEP")) {
            add("Cycle " + cycle.cycle() + " has waited " + Words.duration(cycle.phaseMs()) + " in " + cycle.phase()
                    + " for " + waiting + ".");
        }
        Horizon horizon = cycle.horizon();
        if (!horizon.isNone()) {
            add("Cycles are going on without " + parties(horizon.absentShards(), horizon.absentPrograms())
                    + ". Garbage from before cycle " + horizon.id() + " stays until they return"
                    + (horizon.absentPrograms().length > 0 ? ", expire or are evicted." : "."));
        }
    }

    void ofPrograms(int live, boolean aTokenIsFull) {
        if (live >= Programs.MAX_LIVE) add("No program can join: " + live + " is the limit.");
        else if (aTokenIsFull) add("A token has as many programs as it may, so no more can join with it.");
    }

    private static String parties(int[] shards, int[] programs) {
        List<String> parts = new ArrayList<>();
        if (shards.length > 0) parts.add(Words.list("shard", shards));
        if (programs.length > 0) parts.add(Words.list("program", programs));
        return String.join(" and ", parts);
    }

    /** The worst come first, in case the list is cut short. */
    void ofPlacement(List<ClusterStatus.Node> nodes, ClusterStatus.Group directory, List<ClusterStatus.Group> shards) {
        List<ClusterStatus.Group> groups = new ArrayList<>(List.of(directory));
        shards.stream().filter(ClusterStatus.Group::open).forEach(groups::add);
        if (map.rootShard() == 0) add("No shard has opened yet.");
        groups.stream().filter(group -> group.leader() == 0).forEach(this::ofLeaderless);
        if (census.isMassSilence()) {
            add("So many nodes are silent that the network may be at fault. Their members are not replaced for "
                    + Words.duration(NANOSECONDS.toMillis(census.graceNs())) + ".");
        }
        nodes.forEach(this::ofNode);
        groups.forEach(this::ofMembers);
        ofStranded(nodes);
        ofHosts(groups, nodes);
        int[] full = shards.stream()
                .filter(shard -> shard.open() && shard.bytes() >= shard.limitBytes() - shard.limitBytes() / 20)
                .mapToInt(ClusterStatus.Group::id)
                .toArray();
        if (full.length > 0)
            add("Memory is nearly or quite full on " + Words.list("shard", full) + ". Drop references, or add nodes.");
    }

    private void ofLeaderless(ClusterStatus.Group group) {
        TreeSet<Integer> waitingFor = new TreeSet<>();
        for (Member member : census.members(group.id())) {
            if (census.isHeard(member.node())) waitingFor.addAll(member.status().waitingFor());
        }
        Arrays.stream(group.nodes()).filter(node -> !census.isHeard(node)).forEach(waitingFor::add);
        String start = Words.capital(Words.group(group.id())) + " has no leader";
        String advice = "see what 'driftwood recover " + group.id() + "' says.";
        if (!waitingFor.isEmpty())
            add(start + ", and is waiting for " + Words.nodes(waitingFor) + ". If they are gone for good, " + advice);
        else if (census.members(group.id()).stream()
                .allMatch(member -> member.status().problem().isEmpty())) add(start + ".");
        else add(start + ". If that lasts, " + advice);
    }

    private void ofNode(ClusterStatus.Node node) {
        String name = "Node " + node.id() + " (" + node.address() + ")";
        NodeReport report = census.report(node.id());
        if (node.state() == NodeState.SILENT || node.state() == NodeState.DEAD) {
            String since = report == null && node.state() == NodeState.SILENT
                    ? " has not been heard from."
                    : " has been silent for " + Words.duration(node.silentMs()) + ".";
            boolean replaced = node.state() == NodeState.DEAD && !census.isNeeded(node.id(), map);
            add(name
                    + since
                    + (replaced ? " It holds nothing now: 'driftwood forget " + node.id() + "' unlists it." : ""));
        } else if (report != null && !report.diskProblem().isEmpty()) {
            add(name + " acknowledges nothing, because it can't write: " + report.diskProblem());
        }
    }

    private void ofMembers(ClusterStatus.Group group) {
        String name = Words.capital(Words.group(group.id()));
        long copies = group.members().stream().filter(Problems::isCopy).count();
        if (group.leader() != 0 && copies < Layout.MEMBERS) {
            String others = group.members().stream()
                    .filter(member -> !isCopy(member))
                    .map(member -> "node " + member.node() + describe(member.state()))
                    .collect(Collectors.joining(", "));
            add(name + " has only " + copies + " of 3 copies" + (others.isEmpty() ? "." : ": " + others + "."));
        }
        for (Member member : census.members(group.id())) {
            NodeReport report = census.report(member.node());
            boolean told = report == null
                    || !report.diskProblem().isEmpty()
                    || group.leader() == 0 && !member.status().waitingFor().isEmpty();
            if (!told
                    && census.isHeard(member.node())
                    && !member.status().problem().isEmpty())
                add(name + " on node " + member.node() + ": " + member.status().problem());
        }
    }

    private static String describe(MemberState state) {
        return switch (state) {
            case SILENT -> " is silent";
            case MISSING -> " has not started on it";
            case LEADER, FOLLOWER, LEARNER, RECOVERING -> " is catching up";
        };
    }

    /** Groups that could replace a dead or draining member, if any node could take one. */
    private void ofStranded(List<ClusterStatus.Node> nodes) {
        if (nodes.stream().noneMatch(node -> node.state() == NodeState.DEAD || node.state() == NodeState.DRAINING))
            return;
        Layout layout = new Layout(map, census);
        int[] stranded = layout.shards.stream()
                .filter(shard ->
                        shard.open && shard.isLed() && shard.members.stream().anyMatch(Layout.Site::isLeaving))
                .filter(shard -> layout.usable.stream()
                        .noneMatch(site -> !shard.members.contains(site) && site.freeBytes() >= shard.bytes))
                .mapToInt(shard -> shard.id)
                .toArray();
        if (stranded.length > 0)
            add("No other node has room for a member of " + Words.list("shard", stranded) + ". Add a node.");
    }

    private void ofHosts(List<ClusterStatus.Group> groups, List<ClusterStatus.Node> nodes) {
        Map<Integer, String> hostOf = new HashMap<>();
        for (ClusterStatus.Node node : nodes) hostOf.put(node.id(), node.host());
        int[] sharing = groups.stream()
                .filter(group -> group.id() != 0)
                .filter(group -> Arrays.stream(group.nodes())
                                .mapToObj(hostOf::get)
                                .distinct()
                                .count()
                        < group.nodes().length)
                .mapToInt(ClusterStatus.Group::id)
                .toArray();
        if (sharing.length == 0) return;
        long hosts = nodes.stream()
                .filter(node -> node.state() == NodeState.UP)
                .map(ClusterStatus.Node::host)
                .distinct()
                .count();
        add("Members share a host in " + Words.list("shard", sharing) + ", so losing that host could lose data."
                + (hosts < Layout.MEMBERS ? " Three hosts are needed, and the cluster has " + hosts + "." : ""));
    }
}

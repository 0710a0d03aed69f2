package io.driftwood.directory.status;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.ProgramTable;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.raft.MemberStatus;
import io.driftwood.routing.Detour;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Slowness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Says what is wrong, in plain words. Silence shows only that a node is not heard here: it may be serving everybody
 * else. So a sentence rests on what some node has reported, or else says who has not heard from whom; and {@code
 * recover} is named only for a group that is known to have no leader.
 */
final class ProblemList {
    private static final int MAX_PROBLEMS = 60;

    private final ClusterMap map;
    private final NodeLiveness liveness;
    private final String observer;
    private final List<String> found = new ArrayList<>();

    /** @param observer who has gathered the reports, as the start of a sentence */
    ProblemList(ClusterMap map, NodeLiveness liveness, String observer) {
        this.observer = observer;
        this.map = map;
        this.liveness = liveness;
    }

    void add(String problem) {
        found.add(problem);
    }

    List<String> list() {
        if (found.size() <= MAX_PROBLEMS) return List.copyOf(found);
        List<String> first = new ArrayList<>(found.subList(0, MAX_PROBLEMS));
        first.add("There are " + (found.size() - MAX_PROBLEMS) + " more problems.");
        return first;
    }

    static boolean isCopy(ClusterStatus.Member member) {
        return member.state() == MemberState.LEADER || member.state() == MemberState.FOLLOWER;
    }

    void ofPrograms(int live, boolean aTokenIsFull) {
        if (live >= ProgramTable.MAX_LIVE) add("No program can join: " + live + " is the limit.");
        else if (aTokenIsFull) add("A token has as many programs as it may, so no more can join with it.");
    }

    /** The worst come first, in case the list is cut short. */
    void ofPlacement(List<ClusterStatus.Node> nodes, ClusterStatus.Group directory, List<ClusterStatus.Group> shards) {
        List<ClusterStatus.Group> groups = new ArrayList<>(List.of(directory));
        shards.stream().filter(ClusterStatus.Group::open).forEach(groups::add);
        if (map.ancestry().isFounding()) add(StatusFormat.BEING_FOUNDED);
        if (map.rootShard() == 0) add("No shard has opened yet.");
        groups.stream().filter(group -> group.leader() == 0).forEach(this::ofLeaderless);
        if (liveness.isMassSilence()) {
            add(
                    "So many nodes are silent that the network may be at fault. Their members are replaced only after a silence of "
                            + StatusFormat.duration(NANOSECONDS.toMillis(liveness.graceNs())) + ".");
        }
        HostWarnings.problems(nodes).forEach(this::add);
        nodes.forEach(this::ofNode);
        ofLinks(nodes);
        groups.forEach(this::ofMembers);
        ofStranded(nodes);
        nodes.forEach(this::ofOverfull);
        SiteProblems.problems(map).forEach(this::add);
    }

    /** For a node that is not the coordinator, and so has no {@link RoomDiagnosis}. */
    void ofFullShards(List<ClusterStatus.Group> shards) {
        int[] full = shards.stream()
                .filter(shard -> shard.members().stream().anyMatch(ProblemList::isCopy))
                .filter(shard -> shard.open() && shard.bytes() >= shard.limitBytes() - shard.limitBytes() / 20)
                .mapToInt(ClusterStatus.Group::id)
                .toArray();
        if (full.length > 0)
            add("Memory is nearly or quite full on " + StatusFormat.list("shard", full)
                    + ". Some of it may be garbage that waits for a cycle.");
    }

    private void ofLeaderless(ClusterStatus.Group group) {
        if (group.leaderUnknown()) {
            int[] unheard = Arrays.stream(group.nodes())
                    .filter(node -> !liveness.isHeard(node))
                    .toArray();
            add(observer + " can't tell whether " + StatusFormat.group(group.id())
                    + " has a leader, since it does not hear from " + StatusFormat.nodes(unheard)
                    + ". If they are down, it has none: see 'When things fail' in docs/operating/failures.md.");
            return;
        }
        TreeSet<Integer> waitingFor = new TreeSet<>();
        boolean stuck = false;
        int voters = group.nodes().length;
        for (MemberReport member : currentMembers(group)) {
            // A replacement votes before the member that it replaces is dropped.
            voters = Math.max(voters, member.status().voters().size());
            waitingFor.addAll(member.status().waitingFor());
            stuck |= !member.status().problem().isEmpty()
                    && liveness.stateOf(member.node()) == NodeObservations.Liveness.UP;
        }
        String start = StatusFormat.capital(StatusFormat.group(group.id())) + " has no leader";
        boolean electing = group.members().stream().filter(ProblemList::isCopy).count() * 2 > voters;
        if (electing || !stuck || !liveness.isLongLeaderless(group.id())) add(start + ".");
        else if (waitingFor.isEmpty())
            add(start + ". If that lasts, see what 'driftwood recover " + group.id() + "' says.");
        else add(start + ", and is waiting for " + StatusFormat.nodes(waitingFor) + "." + aboutAwaited(waitingFor));
    }

    /** Those that are heard, but for a former member that has restarted and has yet to learn that it is out. */
    private List<MemberReport> currentMembers(ClusterStatus.Group group) {
        List<MemberReport> heard = liveness.members(group.id()).stream()
                .filter(member -> liveness.isHeard(member.node()))
                .toList();
        return heard.stream()
                .filter(member -> heard.stream()
                        .map(MemberReport::status)
                        .noneMatch(other -> other.term() > member.status().term()
                                && other.role() != MemberStatus.Role.RECOVERING
                                && !other.members().contains(member.node())))
                .toList();
    }

    /** One that is heard here is not gone, though the group's other members may not hear it. */
    private String aboutAwaited(Set<Integer> awaited) {
        List<Integer> unheard =
                awaited.stream().filter(node -> !liveness.isHeard(node)).toList();
        if (unheard.isEmpty()) return "";
        return " If " + StatusFormat.nodes(unheard) + " can never come back, see what 'driftwood recover --gone "
                + unheard.stream().map(String::valueOf).collect(Collectors.joining(",")) + "' says.";
    }

    private void ofNode(ClusterStatus.Node node) {
        String name = "node " + node.id() + " (" + node.address() + ")";
        NodeReport report = liveness.report(node.id());
        if (node.state() == NodeState.SILENT || node.state() == NodeState.DEAD) {
            boolean timed = report != null || node.state() == NodeState.DEAD;
            add(observer + " has not heard from " + name
                    + (timed ? " for " + StatusFormat.duration(node.silentMs()) : "") + "." + aboutSilent(node));
        } else if (liveness.hasTwin(node.id())) {
            add("Two processes say that they are " + name
                    + ". Stop the one that is not at that address, and correct its 'advertise'.");
        } else if (report != null && !report.diskProblem().isEmpty() && liveness.isHeard(node.id())) {
            add(StatusFormat.capital(name) + " " + report.diskProblem());
        } else if (node.disk().isRunningOut() && liveness.isHeard(node.id())) {
            add("The disk of " + name + " is running out" + aboutDisk(node.disk()));
        } else if (map.isSlow(node.id())) {
            add(StatusFormat.capital(name)
                    + " is much slower than its peers, so other nodes lead and relay in its place until it has kept up for a while. "
                    + aboutSlow(Objects.requireNonNull(map.node(node.id())).slowness()));
        }
    }

    private static String aboutSlow(Slowness cause) {
        return switch (cause) {
            case PROCESSOR -> "Its timers fire late: look for a CPU quota, swapping or a busy neighbour.";
            case DISK -> "Its syncs take long: see to its disk.";
            case NETWORK -> "Its messages take long: see to its network.";
            case NONE -> "";
        };
    }

    private static String aboutDisk(DiskStats disk) {
        String when = disk.leftMs() > 0 ? ", in about " + StatusFormat.duration(disk.leftMs()) + " at this rate" : "";
        return when + ". Its " + StatusFormat.bytes(disk.limitBytes()) + " hold about "
                + StatusFormat.bytes(disk.stateLimitBytes()) + " of objects, and it has "
                + StatusFormat.bytes(disk.stateBytes()) + ". Give it more disk.";
    }

    /** N6. Each of two nodes may report the same link. */
    private void ofLinks(List<ClusterStatus.Node> nodes) {
        Map<String, Integer> relays = new LinkedHashMap<>();
        for (ClusterStatus.Node node : nodes) {
            NodeReport report = liveness.report(node.id());
            if (report == null || !liveness.isHeard(node.id())) continue;
            for (Detour detour : report.detours()) {
                int first = Math.min(detour.party(), node.id());
                int second = Math.max(detour.party(), node.id());
                if (liveness.isLinkDown(node.id(), detour.party()))
                    relays.merge(
                            (first < 0 ? "program " + -first : "node " + first) + " and node " + second,
                            detour.relay(),
                            Math::max);
            }
        }
        relays.forEach((ends, relay) -> add("The link between " + ends + " is down."
                + (relay == Detour.NO_RELAY ? "" : " They reach each other through node " + relay + ".")));
    }

    private String aboutSilent(ClusterStatus.Node node) {
        int[] led = map.shards().stream()
                .filter(shard -> shard.isOn(node.id()) && liveness.leaderNode(shard) == node.id())
                .mapToInt(ShardEntry::id)
                .toArray();
        if (led.length > 0)
            return " Other nodes say that it still leads " + StatusFormat.list("shard", led)
                    + ", so look at the link between the two.";
        if (node.state() == NodeState.DEAD && !liveness.isNeeded(node.id(), map))
            return " No group needs it now. If it is gone for good, 'driftwood forget " + node.id() + "' unlists it.";
        return "";
    }

    /** A member counts if it says that it votes, if its followers say that it leads, or if its leader says that it keeps up. */
    private void ofCopies(ClusterStatus.Group group) {
        ShardEntry entry =
                group.id() == Refs.DIRECTORY ? map.directoryGroup() : Objects.requireNonNull(map.shard(group.id()));
        boolean settled = liveness.isSettled(entry);
        List<ClusterStatus.Member> doubtful = group.members().stream()
                .filter(member -> !isCopy(member) && member.node() != group.leader())
                .filter(member -> !settled || member.state() != MemberState.SILENT)
                .toList();
        int copies = group.members().size() - doubtful.size();
        if (copies >= REPLICATION_FACTOR) return;
        String others = doubtful.stream()
                .map(member -> "node " + member.node()
                        + (entry.suspends(member.node()) && liveness.isHeard(member.node())
                                ? " is left out for now"
                                : describe(member.state())))
                .collect(Collectors.joining(", "));
        add("Only " + copies + " of 3 copies of " + StatusFormat.group(group.id()) + " are known to be in service"
                + (others.isEmpty() ? "." : ": " + others + "."));
    }

    private void ofMembers(ClusterStatus.Group group) {
        String name = StatusFormat.capital(StatusFormat.group(group.id()));
        if (group.leader() != 0) ofCopies(group);
        for (MemberReport member : liveness.members(group.id())) {
            NodeReport report = liveness.report(member.node());
            String problem = member.status().problem();
            if (problem.isEmpty()
                    || report == null
                    || !report.diskProblem().isEmpty()
                    || !liveness.isHeard(member.node())) continue;
            if (member.status().waitingFor().isEmpty()) add(name + " on node " + member.node() + ": " + problem);
            // It believes that the group has no leader, and others know better.
            else if (group.leader() != 0)
                add(name + " is led by node " + group.leader() + ", but its member on node " + member.node()
                        + " does not hear from it.");
        }
    }

    private static String describe(MemberState state) {
        return switch (state) {
            case SILENT, UNKNOWN -> " is not heard from";
            case MISSING -> " has not started on it";
            case LEADER, FOLLOWER, LEARNER, RECOVERING -> " is catching up";
        };
    }

    private void ofStranded(List<ClusterStatus.Node> nodes) {
        if (nodes.stream().noneMatch(node -> node.state() == NodeState.DEAD || node.state() == NodeState.DRAINING))
            return;
        PlacementPlanner.strandedShards(map, liveness).forEach((domain, shards) -> {
            String which = StatusFormat.list(
                    "shard", shards.stream().mapToInt(id -> id).toArray());
            add("No other node has room for a member of " + which
                    + (domain.isEmpty()
                            ? ", of those that are heard from. Add a node."
                            : ", but for those beside its other members, where one failure could lose data. Add a node in "
                                    + domain + " or in a new one, or bring back those that are down."));
        });
    }

    private void ofOverfull(ClusterStatus.Node node) {
        NodeReport report = liveness.report(node.id());
        if (report == null || !liveness.isHeard(node.id())) return;
        long bytes = report.members().stream()
                .mapToLong(member -> member.stats().bytes())
                .sum();
        if (bytes > PlacementPlanner.MAX_FILL * node.memoryLimitBytes())
            add("Node " + node.id() + " holds " + 100 * bytes / Math.max(1, node.memoryLimitBytes())
                    + "% of its memory, so its shards take no new objects. It gives up members to any node that has room"
                    + " for them. If this lasts, give it more memory.");
    }
}

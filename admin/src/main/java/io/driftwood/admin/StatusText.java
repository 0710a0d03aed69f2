package io.driftwood.admin;

import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.ProcessStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster's status for a person. What is wrong comes last, where a long listing leaves it on the screen. */
public final class StatusText {
    private static final int MAX_MOVES_SHOWN = 6;

    private StatusText() {}

    public static String of(ClusterStatus status) {
        return nodes(status) + "\n" + groups(status) + "\n" + summary(status);
    }

    public static String summary(ClusterStatus status) {
        var text = new StringBuilder();
        if (status.coordinator() == 0) {
            text.append("No coordinator answered, so this is only what one node could find out.\n");
        } else {
            text.append("%s, %s, %s (%s), %s.\n"
                    .formatted(
                            headcount(status.nodes()),
                            Units.count(status.shards().size(), "shard"),
                            (status.shards().stream().anyMatch(shard -> shard.open() && shard.term() == 0)
                                            ? "at least "
                                            : "")
                                    + Units.count(status.objects(), "object"),
                            Units.bytes(status.bytes()),
                            Units.count(status.programs().size(), "program")));
            text.append(versions(status)).append(cycle(status)).append(rebalancing(status));
        }
        for (String problem : status.problems())
            text.append("! ").append(Table.printable(problem)).append('\n');
        for (String notice : status.notices())
            text.append("- ").append(Table.printable(notice)).append('\n');
        boolean isContended = status.notices().stream().anyMatch(each -> each.startsWith(ClusterStatus.CONTENTION));
        if (status.problems().isEmpty() && status.coordinator() != 0)
            text.append(
                    status.settled()
                            ? (isContended
                                    ? "The cluster is sound, but contention slows its programs.\n"
                                    : "All is well.\n")
                            : "No problem is known, but not every member and leader is in its place yet.\n");
        return text.toString();
    }

    /** A silent node may be up, and a drained one may have been stopped. */
    private static String headcount(List<ClusterStatus.Node> nodes) {
        long silent = nodes.stream().filter(StatusText::isSilent).count();
        long drained =
                nodes.stream().filter(node -> node.state() == NodeState.DRAINED).count();
        return "%d of %d nodes %s%s"
                .formatted(
                        nodes.size() - drained - silent,
                        nodes.size() - drained,
                        silent == 0 ? "up" : "heard from",
                        drained == 0 ? "" : " and " + drained + " drained");
    }

    /** Each build that a node was last heard to run. The table of nodes says which runs which. */
    private static String versions(ClusterStatus status) {
        Map<String, Long> counts = buildCounts(status);
        return counts.entrySet().stream()
                .map(build ->
                        build.getKey() + (counts.size() == 1 ? "" : " on " + Units.count(build.getValue(), "node")))
                .collect(Collectors.joining(", ", "Version: ", "; protocol " + status.protocol() + " is in force.\n"));
    }

    private static Map<String, Long> buildCounts(ClusterStatus status) {
        return status.nodes().stream()
                .map(node -> node.build().version())
                .filter(version -> !version.isEmpty())
                .collect(Collectors.groupingBy(version -> version, TreeMap::new, Collectors.counting()));
    }

    private static String cycle(ClusterStatus status) {
        CycleStatus cycle = status.cycle();
        String now = cycle.phase().equals("IDLE")
                ? "idle"
                : "cycle %d has been in %s for %s".formatted(cycle.cycle(), cycle.phase(), Units.time(cycle.phaseMs()));
        return "Collector: %s; %s full and %s partial cycles so far%s.\n"
                .formatted(
                        now,
                        Units.count(status.fullCycles()),
                        Units.count(status.partialCycles()),
                        cycle.lastCycleMs() == 0 ? "" : ", the latest in " + Units.time(cycle.lastCycleMs()));
    }

    /** Empty unless some member is on its way to a node, or has yet to leave one. */
    private static String rebalancing(ClusterStatus status) {
        List<String> moves = new ArrayList<>();
        for (var shard : status.shards()) {
            if (!shard.open() || shard.leader() == 0) continue;
            for (var member : shard.members()) {
                boolean stays = Arrays.stream(shard.nodes()).anyMatch(node -> node == member.node());
                boolean isNew = member.state() == MemberState.MISSING || member.state() == MemberState.LEARNER;
                if (stays && isNew)
                    moves.add("shard %d (%s) is being copied to node %d"
                            .formatted(shard.id(), Units.bytes(shard.bytes()), member.node()));
                else if (!stays) moves.add("shard %d is leaving node %d".formatted(shard.id(), member.node()));
            }
        }
        if (moves.isEmpty()) return "";
        Map<Integer, Long> held = heldBytes(status);
        LongSummaryStatistics percents = status.nodes().stream()
                .filter(node -> node.state() == NodeState.UP)
                .mapToLong(node -> 100 * held.getOrDefault(node.id(), 0L) / Math.max(1, node.memoryLimitBytes()))
                .summaryStatistics();
        int shown = Math.min(moves.size(), MAX_MOVES_SHOWN);
        return "Rebalancing: %s%s.%s\n"
                .formatted(
                        String.join("; ", moves.subList(0, shown)),
                        shown == moves.size() ? "" : "; and " + (moves.size() - shown) + " more",
                        percents.getCount() == 0
                                ? ""
                                : " Nodes are from %d%% to %d%% full.".formatted(percents.getMin(), percents.getMax()));
    }

    private static Map<Integer, Long> heldBytes(ClusterStatus status) {
        Map<Integer, Long> held = new HashMap<>();
        for (var shard : status.shards()) {
            for (var member : shard.members())
                held.merge(member.node(), member.stats().bytes(), Long::sum);
        }
        return held;
    }

    private static Table nodes(ClusterStatus status) {
        Map<Integer, Integer> leads = new HashMap<>();
        Map<Integer, Integer> members = new HashMap<>();
        for (var shard : status.shards()) {
            leads.merge(shard.leader(), 1, Integer::sum);
            for (var member : shard.members()) members.merge(member.node(), 1, Integer::sum);
        }
        Map<Integer, Long> held = heldBytes(status);
        var table = new Table(
                "NODE",
                "ADDRESS",
                "HOST",
                "STATE",
                "LEADS",
                "SHARDS",
                "HOLDS",
                "HEAP LIMIT",
                "RESIDENT",
                "BUFFERS",
                "DISK",
                "UP",
                "JVM PAUSE",
                "GC SLICE",
                "VERSION");
        for (var node : status.nodes()) {
            boolean stale = isSilent(node) || node.state() == NodeState.DRAINED;
            // Only a coordinator has been listening all along.
            boolean timed = isSilent(node) && status.coordinator() != 0;
            table.row(
                    node.id(),
                    node.address(),
                    Stream.of(node.zone(), node.rack(), node.host())
                            .filter(label -> !label.isEmpty())
                            .collect(Collectors.joining("/")),
                    word(node.state()) + (timed ? " for " + Units.time(node.silentMs()) : ""),
                    leads.getOrDefault(node.id(), 0),
                    members.getOrDefault(node.id(), 0),
                    stale ? "-" : Units.bytes(held.getOrDefault(node.id(), 0L)),
                    node.memoryLimitBytes() == 0 ? "-" : Units.bytes(node.memoryLimitBytes()),
                    stale ? "-" : Units.bytes(node.process().residentBytes()),
                    stale ? "-" : buffers(node.process()),
                    stale
                            ? "-"
                            : Units.bytes(node.disk().usedBytes()) + " of "
                                    + Units.bytes(node.disk().limitBytes()),
                    stale ? "-" : Units.time(node.uptimeMs()),
                    stale ? "-" : jvmPause(node.process()),
                    stale ? "-" : slices(status, node.id()),
                    node.build().version().isEmpty() ? "-" : node.build().version());
        }
        return table;
    }

    private static String jvmPause(ProcessStats process) {
        long pauseNs = process.longestJvmPauseNs();
        return pauseNs == ProcessStats.UNKNOWN ? "unknown" : Units.time(pauseNs / 1_000_000);
    }

    /** The longest slice of collection on the node, and the most processor time that any used. */
    private static String slices(ClusterStatus status, int node) {
        long wallNs = 0;
        long cpuNs = 0;
        for (var shard : status.shards()) {
            for (var member : shard.members()) {
                if (member.node() != node) continue;
                wallNs = Math.max(wallNs, member.stats().longestSliceNs());
                cpuNs = Math.max(cpuNs, member.stats().longestSliceCpuNs());
            }
        }
        return String.format(Locale.ROOT, "%.1f ms (%.1f CPU)", wallNs / 1e6, cpuNs / 1e6);
    }

    private static String buffers(ProcessStats process) {
        String used = Units.bytes(process.bufferBytes()) + " of " + Units.bytes(process.bufferLimitBytes());
        return process.bufferRefusals() == 0 ? used : used + ", " + Units.count(process.bufferRefusals(), "refusal");
    }

    private static boolean isSilent(ClusterStatus.Node node) {
        return node.state() == NodeState.SILENT || node.state() == NodeState.DEAD;
    }

    private static Table groups(ClusterStatus status) {
        var table = new Table("SHARD", "LEADER", "TERM", "OBJECTS", "SIZE", "LIMIT", "MEMBERS");
        var directory = status.directory();
        table.row("directory", leader(directory), directory.term(), "-", "-", "-", members(directory));
        for (var shard : status.shards()) {
            boolean reported = shard.term() != 0;
            table.row(
                    shard.id() + (shard.open() ? "" : " (opening)"),
                    leader(shard),
                    reported ? shard.term() : "?",
                    reported ? Units.count(shard.objects()) : "?",
                    reported ? Units.bytes(shard.bytes()) : "?",
                    Units.bytes(shard.limitBytes()),
                    members(shard));
        }
        return table;
    }

    public static String programs(List<ClusterStatus.Program> programs) {
        if (programs.isEmpty()) return "No programs are connected.\n";
        var table = new Table("PROGRAM", "NAME", "HOLDS", "SILENT FOR", "LEASE", "PROTOCOL");
        for (var program : programs) {
            String lease = program.leaseMs() < 0 ? "never ends" : Units.time(program.leaseMs());
            if (program.minLeaseMs() != program.leaseMs()) lease = Units.time(program.minLeaseMs()) + " to " + lease;
            table.row(
                    program.id(),
                    program.name(),
                    program.handles() < 0 ? "?" : Units.count(program.handles()),
                    Units.time(program.silentMs()),
                    lease,
                    program.newestProtocol());
        }
        return table.toString();
    }

    private static String leader(ClusterStatus.Group group) {
        if (group.leaderUnknown()) return "unknown";
        return group.leader() == 0 ? "none" : String.valueOf(group.leader());
    }

    private static String members(ClusterStatus.Group group) {
        return group.members().stream()
                .map(member -> member.state() == MemberState.LEADER || member.state() == MemberState.FOLLOWER
                        ? String.valueOf(member.node())
                        : member.node() + " (" + word(member.state()) + ")")
                .collect(Collectors.joining(", "));
    }

    private static String word(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}

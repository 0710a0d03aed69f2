package io.driftwood.directory.coordinator;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Strain;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.DiskWrites;
import io.driftwood.wire.Slowness;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes that are much slower than their peers, though never silent for long enough to lose an election.
 *
 * <ol>
 *   <li>Each heartbeat says how late the node's timers fired, how long its syncs took, and how long others took to answer it.
 *   <li>A node is an outlier while one of those is long, and several times the median of all nodes. So when most are slow, none is.
 *   <li>It is marked slow once it has been an outlier for {@link #MARK_HEARTBEATS} more than it has not. One pause is not enough.
 *   <li>A6: it is marked at once if it is falling behind its programs, and is starved for far more of its time than the median node. Only
 *       a few may be marked so, since the rest must take on their work.
 *   <li>The mark goes in the same way, but more slowly, and twice as slowly each time. A node that is only slow while it leads would
 *       otherwise be given the lead and lose it for ever. It also goes more slowly in a large cluster, where one slow leader holds up
 *       every program and every cycle. Not if many are marked, which is the trace of some common trouble.
 * </ol>
 */
final class SlowNodes {
    private static final long MIN_SLOW_NS = 20_000_000;
    private static final int MIN_TIMES_MEDIAN = 5;
    private static final int MIN_STARVED_POINTS = 30;
    private static final int MARK_HEARTBEATS = 40;
    private static final int UNMARK_HEARTBEATS = 120;
    private static final int MAX_DOUBLINGS = 6;
    private static final int NODES_PER_LASTING_MARK = 10;

    /** A slow processor makes everything else look slow, so it comes first. */
    private static final List<Slowness> CAUSES = List.of(Slowness.PROCESSOR, Slowness.DISK, Slowness.NETWORK);

    private static final class History {
        final Map<Slowness, Long> delaysNs = new EnumMap<>(Slowness.class);

        @Nullable
        NodeReport last;

        Strain strain = Strain.NONE;

        /** In how many more reviews it has contradicted the map than agreed with it. */
        int contrary;

        int marks;
        boolean wasMarked;

        long delayNs(Slowness cause) {
            return delaysNs.getOrDefault(cause, 0L);
        }
    }

    private final Map<Integer, History> nodes = new HashMap<>();

    void heard(NodeReport report, Strain strain) {
        History node = nodes.computeIfAbsent(report.node().id(), _ -> new History());
        DiskWrites now = report.process().diskWrites();
        boolean isSameProcess = node.last != null && node.last.incarnation() == report.incarnation();
        DiskWrites before =
                isSameProcess ? Objects.requireNonNull(node.last).process().diskWrites() : DiskWrites.NONE;
        node.last = report;
        node.strain = strain;
        node.delaysNs.put(Slowness.PROCESSOR, report.delays().timerNs());
        node.delaysNs.put(Slowness.NETWORK, report.delays().roundTripNs());
        // An idle disk's last sync says less and less about its next.
        long syncs = now.syncs() - before.syncs();
        node.delaysNs.put(
                Slowness.DISK,
                syncs > 0 ? (now.syncNs() - before.syncNs()) / syncs : node.delayNs(Slowness.DISK) * 3 / 4);
    }

    /** Call it once in each heartbeat. Returns the nodes whose marks are to change. */
    Map<Integer, Slowness> review(ClusterMap map, DirectorySettings settings, IntPredicate isHeard) {
        nodes.keySet().removeIf(id -> map.node(id) == null);
        List<NodeEntry> heard = map.nodes().stream()
                .filter(node -> isHeard.test(node.id()) && nodes.containsKey(node.id()))
                .toList();
        Map<Integer, Slowness> outliers = new HashMap<>();
        for (Slowness cause : CAUSES) {
            long[] sorted = heard.stream()
                    .mapToLong(node -> history(node).delayNs(cause))
                    .sorted()
                    .toArray();
            for (NodeEntry node : heard)
                if (history(node).delayNs(cause) >= Math.max(MIN_SLOW_NS, MIN_TIMES_MEDIAN * sorted[sorted.length / 2]))
                    outliers.putIfAbsent(node.id(), cause);
        }
        long unmarkHeartbeats = unmarkHeartbeats(map, settings);
        Map<Integer, Slowness> changes = new HashMap<>();
        for (NodeEntry node : heard) {
            Slowness found = outliers.getOrDefault(node.id(), Slowness.NONE);
            if (hasLasted(history(node), node.isSlow(), found != Slowness.NONE, unmarkHeartbeats))
                changes.put(node.id(), found);
        }
        for (NodeEntry node : starved(heard)) changes.put(node.id(), Slowness.PROCESSOR);
        return changes;
    }

    /** Those to be marked at once. */
    private List<NodeEntry> starved(List<NodeEntry> heard) {
        if (heard.isEmpty()) return List.of();
        int[] percents = heard.stream()
                .mapToInt(node -> history(node).strain.starvedPercent())
                .sorted()
                .toArray();
        int leastPercent = percents[percents.length / 2] + MIN_STARVED_POINTS;
        long marked = heard.stream().filter(NodeEntry::isSlow).count();
        return heard.stream()
                .filter(node -> !node.isSlow() && history(node).strain.isFallingBehind())
                .filter(node -> history(node).strain.starvedPercent() >= leastPercent)
                .limit(Math.max(0, 1 + heard.size() / NODES_PER_LASTING_MARK - marked))
                .toList();
    }

    private static long unmarkHeartbeats(ClusterMap map, DirectorySettings settings) {
        int size = map.nodes().size();
        boolean areMany = map.nodes().stream().filter(NodeEntry::isSlow).count() * NODES_PER_LASTING_MARK > size;
        return areMany ? UNMARK_HEARTBEATS : UNMARK_HEARTBEATS * settings.intervalNs(size) / settings.heartbeatNs();
    }

    private boolean hasLasted(History node, boolean isMarked, boolean isOutlier, long unmarkHeartbeats) {
        // Counted here, since a mark may be asked for in several reviews before the map has it.
        if (isMarked != node.wasMarked) node.contrary = 0;
        if (isMarked && !node.wasMarked) node.marks++;
        node.wasMarked = isMarked;
        node.contrary = Math.max(0, node.contrary + (isMarked == isOutlier ? -1 : 1));
        long heartbeats = isMarked ? unmarkHeartbeats << Math.clamp(node.marks - 1, 0, MAX_DOUBLINGS) : MARK_HEARTBEATS;
        if (node.contrary < heartbeats) return false;
        node.contrary = 0;
        return true;
    }

    private History history(NodeEntry node) {
        return Objects.requireNonNull(nodes.get(node.id()));
    }
}

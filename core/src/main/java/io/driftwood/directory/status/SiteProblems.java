package io.driftwood.directory.status;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Site.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What the map alone says about zones, racks and hosts. */
final class SiteProblems {
    private SiteProblems() {}

    static List<String> problems(ClusterMap map) {
        List<String> found = new ArrayList<>();
        for (Level level : List.of(Level.HOST, Level.RACK, Level.ZONE)) {
            long domains = map.nodes().stream()
                    .filter(node ->
                            !node.draining() && !node.site().label(level).isEmpty())
                    .map(node -> node.site().domain(level))
                    .distinct()
                    .count();
            // A cluster in one zone or one rack was meant to be so.
            if (level != Level.HOST && domains <= 1) continue;
            if (domains >= REPLICATION_FACTOR) ofDirectory(map, level, found);
            ofShards(map, level, domains, found);
        }
        return found;
    }

    private static void ofDirectory(ClusterMap map, Level level, List<String> found) {
        byDomain(map, map.directoryGroup(), level).forEach((domain, members) -> {
            if (members.size() > 1 && 2 * members.size() >= map.directory().length)
                found.add("The directory would have no majority without " + StatusFormat.nodes(members)
                        + ", which share the " + domain + ".");
        });
    }

    private static void ofShards(ClusterMap map, Level level, long domains, List<String> found) {
        int[] sharing = map.shards().stream()
                .filter(shard -> shard.open() && byDomain(map, shard, level).size() < shard.nodes().length)
                .mapToInt(ShardEntry::id)
                .toArray();
        if (sharing.length == 0) return;
        String word = level.word();
        found.add("Members share a " + word + " in " + StatusFormat.list("shard", sharing) + ", so losing that " + word
                + " could lose data."
                + (domains < REPLICATION_FACTOR
                        ? " Three " + word + "s are needed, and the cluster has " + domains + "."
                        : ""));
    }

    private static Map<String, List<Integer>> byDomain(ClusterMap map, ShardEntry group, Level level) {
        Map<String, List<Integer>> members = new TreeMap<>();
        for (int node : group.nodes())
            members.computeIfAbsent(
                            Objects.requireNonNull(map.node(node)).site().domain(level), _ -> new ArrayList<>())
                    .add(node);
        return members;
    }

    static List<String> notices(ClusterMap map) {
        List<String> found = new ArrayList<>();
        List<NodeEntry> held =
                map.nodes().stream().filter(node -> node.maintenanceMs() > 0).toList();
        held.stream()
                .mapToLong(NodeEntry::maintenanceMs)
                .max()
                .ifPresent(leftMs -> found.add("For maintenance, the repair of "
                        + StatusFormat.nodes(held.stream().map(NodeEntry::id).toList()) + " is held off for up to "
                        + StatusFormat.duration(leftMs) + " more."));
        List<Integer> zoneless = map.nodes().stream()
                .filter(node -> node.site().zone().isEmpty())
                .map(NodeEntry::id)
                .toList();
        if (!zoneless.isEmpty() && zoneless.size() < map.nodes().size())
            found.add("There is no `zone` for " + StatusFormat.nodes(zoneless)
                    + ", so each of their racks or hosts is taken for a zone.");
        return found;
    }
}

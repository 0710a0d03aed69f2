package io.driftwood.directory.status;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** How far a rolling upgrade has come, by the nodes' latest reports. {@link VersionRange} has its steps. */
public record UpgradeProgress(ClusterMap map, NodeLiveness liveness, List<ClusterStatus.Program> programs) {
    /** The version that finishing would put in force. With nothing to finish, it is the one in force. */
    public int target() {
        return map.nodes().stream()
                .mapToInt(node -> buildOf(node.id()).protocols().newest())
                .reduce(map.protocol(), Math::max);
    }

    /** U2. Who keeps that from being put in force, or nothing. */
    public String obstacles() {
        int target = target();
        List<String> obstacles = new ArrayList<>();
        int[] earlier = nodesThat(
                build -> !build.equals(Build.UNKNOWN) && !build.protocols().contains(target));
        if (earlier.length > 0) obstacles.add("Upgrade " + StatusFormat.nodes(earlier) + ".");
        // A silent node may be on its way back to the earlier release, whatever it last said.
        int[] silent = nodesThat(Build.UNKNOWN::equals);
        if (silent.length > 0) obstacles.add("Start or forget " + StatusFormat.nodes(silent) + ".");
        int[] old = programs.stream()
                .filter(program -> program.newestProtocol() < target)
                .mapToInt(ClusterStatus.Program::id)
                .toArray();
        if (old.length > 0) obstacles.add("Upgrade or evict " + StatusFormat.list("program", old) + ".");
        return String.join(" ", obstacles);
    }

    /** Who has yet to switch to the version that is in force, or nothing. */
    public String switching() {
        if (map.protocol() == VersionRange.FIRST) return "";
        String start = AdminCommand.SWITCHING + map.protocol() + ", and waits for ";
        int[] nodes = nodesThat(
                build -> !build.equals(Build.UNKNOWN) && build.protocols().oldest() < map.protocol());
        if (nodes.length > 0) return start + StatusFormat.nodes(nodes) + ".";
        int[] shards = map.shards().stream()
                .filter(ClusterMap.ShardEntry::open)
                .mapToInt(ClusterMap.ShardEntry::id)
                .filter(shard ->
                        liveness.members(shard).stream().noneMatch(member -> member.protocol() >= map.protocol()))
                .toArray();
        if (shards.length == 0) return "";
        return start + StatusFormat.list("shard", shards)
                + ". A shard with objects from before version 10 needs a few full collections, which a salvage's hold puts off.";
    }

    List<String> notices() {
        if (target() == map.protocol()) return switching().isEmpty() ? List.of() : List.of(switching());
        String state = "An upgrade from protocol version %d to %d is under way, and can still be taken back. "
                .formatted(map.protocol(), target());
        String obstacles = obstacles();
        return List.of(state + (obstacles.isEmpty() ? "To finish it, run" : obstacles + " Then run")
                + " `driftwood finish-upgrade`.");
    }

    private int[] nodesThat(Predicate<Build> test) {
        return map.nodes().stream()
                .mapToInt(ClusterMap.NodeEntry::id)
                .filter(node -> test.test(buildOf(node)))
                .toArray();
    }

    private Build buildOf(int node) {
        NodeReport report = liveness.report(node);
        return report == null || !liveness.isHeard(node) ? Build.UNKNOWN : report.build();
    }
}

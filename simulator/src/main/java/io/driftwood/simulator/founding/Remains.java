package io.driftwood.simulator.founding;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.founding.Moments.Moment;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * What is left of a cluster, and the plan that an operator makes from it.
 *
 * @param disks by address. Each has the plan on it
 * @param mustHave how far each shard that is not said to have lost writes had got
 * @param secondCopies for each shard, what is known to be committed on a second disk, unless that may be of another past
 */
record Remains(
        FoundingPlan plan,
        SortedMap<String, SimulatedDisk> disks,
        Map<Integer, LogPosition> mustHave,
        Map<Integer, LogPosition> secondCopies,
        boolean isRestore) {
    private record Held(ShardCopy copy, LogPosition committed) {}

    /** The last of the moments is the truth. Only the shards whose best copy differs from the truth's are said to have a loss. */
    static Remains of(List<Moment> moments, StorageSettings settings, SeededRandom random) {
        for (Moment moment : moments) moment.disks().values().forEach(SimulatedDisk::crash);
        Moment truth = moments.getLast();
        ClusterMap former =
                random.chance(80) ? truth.map() : random.pick(moments).map();
        SortedMap<String, SimulatedDisk> disks = new TreeMap<>(truth.disks());
        int olderPercent = random.oneOf(0, 70, 70, 90, 90);
        int lostPercent = random.oneOf(0, 0, 30, 70, 70);
        Moment older = random.pick(moments);
        for (String address : truth.disks().keySet()) {
            if (random.chance(30)) older = random.pick(moments);
            SimulatedDisk disk = older.disks().get(address);
            if (disk != null && random.chance(olderPercent)) disks.put(address, disk);
            if (random.chance(lostPercent) && listed(former, disks).size() > 2) disks.remove(address);
        }
        if (listed(former, disks).size() < 2) former = truth.map();
        List<Held> held = held(former, disks, settings);
        List<ShardCopy> copies = held.stream().map(Held::copy).toList();
        Map<Integer, LogPosition> mustHave = ends(copies(truth, settings));
        Map<Integer, LogPosition> left = ends(copies);
        Set<Integer> losses = new TreeSet<>();
        mustHave.forEach((shard, end) -> {
            if (LogPosition.ORDER.compare(end, left.getOrDefault(shard, LogPosition.START)) != 0) losses.add(shard);
        });
        mustHave.keySet().removeAll(losses);
        // An operator would not know the number of a shard that no map and no disk has any more.
        ClusterMap map = former;
        losses.removeIf(shard -> map.shard(shard) == null && !left.containsKey(shard));
        if (former.version() != truth.map().version()) losses.add(Refs.DIRECTORY);
        Set<Integer> absent = new TreeSet<>();
        for (NodeEntry node : former.nodes()) if (!disks.containsKey(node.address())) absent.add(node.id());
        var others = random.pick(List.of(FoundingPlan.OtherCopies.values()));
        FoundingPlan drawn = FoundingPlan.draw(Cluster.NAME, former, absent, copies, losses, others, random);
        // The first cluster did go on from these disks.
        if (losses.isEmpty()) drawn = drawn.asRestore();
        FoundingPlan plan = random.chance(50) ? drawn : drawn.forgetting();
        for (SimulatedDisk disk : disks.values())
            plan.files(SimulatedDisk.BLOCK_BYTES).forEach(disk::put);
        return new Remains(
                plan,
                disks,
                mustHave,
                others == FoundingPlan.OtherCopies.KEEP ? secondCopies(held) : Map.of(),
                losses.isEmpty());
    }

    private static Map<Integer, LogPosition> secondCopies(List<Held> held) {
        Map<Integer, LogPosition> seconds = new TreeMap<>();
        held.stream()
                .collect(Collectors.groupingBy(each -> each.copy().shard()))
                .forEach((shard, all) -> {
                    all.sort(Comparator.comparing((Held each) -> each.copy().end(), LogPosition.ORDER.reversed()));
                    long pasts = all.stream()
                            .map(each -> each.copy().end().configuration().lineage())
                            .distinct()
                            .count();
                    if (all.size() > 1 && pasts == 1)
                        seconds.put(shard, all.get(1).committed());
                });
        return seconds;
    }

    /** It cuts the moment's power. */
    static List<ShardCopy> copies(Moment moment, StorageSettings settings) {
        moment.disks().values().forEach(SimulatedDisk::crash);
        return held(moment.map(), moment.disks(), settings).stream()
                .map(Held::copy)
                .toList();
    }

    private static List<NodeEntry> listed(ClusterMap map, Map<String, SimulatedDisk> disks) {
        return map.nodes().stream()
                .filter(node -> disks.containsKey(node.address()))
                .toList();
    }

    private static List<Held> held(ClusterMap map, Map<String, SimulatedDisk> disks, StorageSettings settings) {
        List<Held> copies = new ArrayList<>();
        disks.forEach((address, disk) -> {
            NodeEntry node = map.nodeAt(address);
            if (node == null) return;
            for (Storage storage : disk.inspect(settings))
                for (GroupLog group : storage.groups()) {
                    var log = new RaftLog(group.id(), storage, new EntryCache(1));
                    if (group.id() != Refs.DIRECTORY && !log.isEmpty())
                        copies.add(new Held(
                                new ShardCopy(group.id(), node.id(), log.positionAt(log.lastIndex())),
                                log.positionAt(log.commitIndex())));
                }
        });
        return copies;
    }

    private static Map<Integer, LogPosition> ends(List<ShardCopy> copies) {
        Map<Integer, LogPosition> ends = new TreeMap<>();
        for (ShardCopy copy : copies) ends.merge(copy.shard(), copy.end(), BinaryOperator.maxBy(LogPosition.ORDER));
        return ends;
    }
}

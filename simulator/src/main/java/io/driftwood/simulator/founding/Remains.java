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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * What is left of a cluster, and the plan that an operator makes from it.
 *
 * @param disks by address. Each has the plan on it
 * @param mustHave how far each shard that is not said to have lost writes had got
 */
record Remains(FoundingPlan plan, SortedMap<String, SimulatedDisk> disks, Map<Integer, LogPosition> mustHave) {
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
        List<ShardCopy> copies = copies(former, disks, settings);
        Map<Integer, LogPosition> mustHave = ends(copies(truth.map(), truth.disks(), settings));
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
        FoundingPlan plan = random.chance(50) ? drawn : drawn.forgetting();
        for (SimulatedDisk disk : disks.values())
            plan.files(SimulatedDisk.BLOCK_BYTES).forEach(disk::put);
        return new Remains(plan, disks, mustHave);
    }

    private static List<NodeEntry> listed(ClusterMap map, Map<String, SimulatedDisk> disks) {
        return map.nodes().stream()
                .filter(node -> disks.containsKey(node.address()))
                .toList();
    }

    private static List<ShardCopy> copies(ClusterMap map, Map<String, SimulatedDisk> disks, StorageSettings settings) {
        List<ShardCopy> copies = new ArrayList<>();
        disks.forEach((address, disk) -> {
            NodeEntry node = map.nodeAt(address);
            if (node == null) return;
            Storage storage = disk.inspect(settings);
            for (GroupLog group : storage.groups()) {
                var log = new RaftLog(group.id(), storage, new EntryCache(1));
                if (group.id() != Refs.DIRECTORY && !log.isEmpty())
                    copies.add(new ShardCopy(group.id(), node.id(), log.positionAt(log.lastIndex())));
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

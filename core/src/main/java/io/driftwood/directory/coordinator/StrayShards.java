package io.driftwood.directory.coordinator;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R8. Puts back in the map what lost maps had, from the reports of the nodes that return: a shard that is not listed, or
 * one that is listed in an older epoch than it has reached.
 */
final class StrayShards {
    private static final Logger LOG = LoggerFactory.getLogger(StrayShards.class);

    private static final Comparator<MemberReport> BY_LOG = Comparator.comparing(
            MemberReport::status,
            Comparator.comparingInt(MemberStatus::epoch)
                    .thenComparingLong(MemberStatus::term)
                    .thenComparingLong(MemberStatus::lastIndex));

    private final NodeLiveness liveness;
    private final LongSupplier clockNs;
    private final long patienceNs;

    /** When each was first reported. */
    private final TreeMap<Integer, Long> foundAtNs = new TreeMap<>();

    private final Map<Integer, Integer> listedEpochs = new HashMap<>();
    private ClusterMap map = ClusterMap.EMPTY;

    /** @param patienceNs how long to wait for all of a shard's nodes, before others are named in their place */
    StrayShards(NodeLiveness liveness, LongSupplier clockNs, long patienceNs) {
        this.liveness = liveness;
        this.clockNs = clockNs;
        this.patienceNs = patienceNs;
    }

    /** Call with each map that is committed. */
    void track(ClusterMap next) {
        map = next;
        listedEpochs.clear();
        for (ShardEntry shard : next.shards()) listedEpochs.put(shard.id(), shard.epoch());
        foundAtNs.keySet().removeIf(shard -> liveness.members(shard).stream().noneMatch(this::isStray));
    }

    void heard(NodeReport report) {
        for (MemberReport member : report.members()) {
            if (isStray(member)) foundAtNs.putIfAbsent(member.status().group(), clockNs.getAsLong());
        }
    }

    private boolean isStray(MemberReport member) {
        int shard = member.status().group();
        if (shard == Refs.DIRECTORY) return false;
        Integer epoch = listedEpochs.get(shard);
        if (epoch != null) return member.status().epoch() > epoch;
        return !map.hasGivenUp(shard) || member.stats().allocated() > 0;
    }

    boolean isEmpty() {
        return foundAtNs.isEmpty();
    }

    /** The map with each that can be listed by now. */
    ClusterMap listIn(ClusterMap draft) {
        foundAtNs.keySet().removeIf(shard -> liveness.members(shard).stream().noneMatch(this::isStray));
        ClusterMap next = draft;
        for (var found : foundAtNs.entrySet()) {
            ShardEntry entry = entryOf(found.getKey(), next, clockNs.getAsLong() - found.getValue() >= patienceNs);
            if (entry == null) continue;
            LOG.warn(
                    "Shard {} has turned up in epoch {}, which a lost map had. It is listed again",
                    entry.id(),
                    entry.epoch());
            List<ShardEntry> shards = new ArrayList<>(next.shards());
            shards.removeIf(shard -> shard.id() == entry.id());
            shards.add(entry);
            shards.sort(Comparator.comparingInt(ShardEntry::id));
            next = next.withShards(shards, Math.max(next.highestShard(), entry.id()));
        }
        return next;
    }

    private @Nullable ShardEntry entryOf(int shard, ClusterMap draft, boolean isOverdue) {
        MemberReport best = liveness.members(shard).stream().max(BY_LOG).orElseThrow();
        ShardEntry listed = draft.shard(shard);
        if (listed != null && listed.epoch() >= best.status().epoch()) return null;
        Set<Integer> holders = new LinkedHashSet<>(best.status().members());
        if (holders.isEmpty()) holders.add(best.node());
        boolean lacksNodes = holders.removeIf(node -> draft.node(node) == null)
                || best.status().members().isEmpty();
        if (lacksNodes && !isOverdue) return null;
        int[] nodes = PlacementPlanner.placeRecovered(draft, shard, List.copyOf(holders), liveness);
        if (nodes.length < 2) return null;
        long limitBytes = Math.max(best.stats().bytes(), listed == null ? 0 : listed.limitBytes());
        return new ShardEntry(shard, nodes, true, limitBytes, best.status().epoch(), new long[0]);
    }
}

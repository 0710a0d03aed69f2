package io.driftwood.torture.fault;

import io.driftwood.wire.ClusterStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * Follows the number of objects through an outage. A coordinator that was elected during it has never heard from the
 * absent shards, and shows them as empty, so each shard's last real figures are kept.
 */
final class StoredObjectTracker {
    private final Map<Integer, Long> storedByShard = new HashMap<>();
    private final Map<Integer, Long> allocatedByShard = new HashMap<>();
    private final long allocatedBefore;
    private long maxStored;

    StoredObjectTracker(ClusterStatus first) {
        update(first);
        allocatedBefore = sum(allocatedByShard);
    }

    void update(ClusterStatus status) {
        for (ClusterStatus.Group shard : status.shards()) {
            if (shard.objects() > 0) storedByShard.put(shard.id(), shard.objects());
            for (ClusterStatus.Member member : shard.members())
                allocatedByShard.merge(shard.id(), member.stats().allocated(), Math::max);
        }
        maxStored = Math.max(maxStored, sum(storedByShard));
    }

    long allocated() {
        return sum(allocatedByShard) - allocatedBefore;
    }

    long maxStored() {
        return maxStored;
    }

    private static long sum(Map<Integer, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}

package io.driftwood.directory.coordinator;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ShardStats;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Whether the heap has room to go on waiting for a silent program (T3), and how long its room will last. It expects each
 * shard to grow in the near future as it did in the recent past. That is growth in stored bytes, not allocation: garbage
 * that is freed in spite of the silence costs no room. See journal/leases.md.
 */
final class HeapForecast {
    /** How many samples of each shard are kept. */
    static final int SAMPLES = 64;

    /** The rest is for the forecast's error. The pace of cycles keeps garbage that they can free below 0.9. */
    private static final double USABLE = 0.95;

    private static final class SizeHistory {
        final long[] bytes = new long[SAMPLES];
        long firstBytes;
        long limitBytes;
        int leader;
        long refusals;

        /** Whether it has refused an allocation since the sample before. */
        boolean isRefusing;

        long refusedAtNs = -1;

        /** The most that it has grown within one minimum lease, since programs began to be silent. */
        long steepestGrowth;
    }

    private final long[] sampledAtNs = new long[SAMPLES];
    private final Map<Integer, SizeHistory> shards = new TreeMap<>();
    private long samples;

    /** The latest sample at which no program was absent. */
    private long lastCalmSample;

    void sample(long nowNs, ClusterMap map, NodeLiveness liveness) {
        advance(nowNs);
        if (shards.size() > map.shards().size()) shards.keySet().removeIf(id -> map.shard(id) == null);
        for (ShardEntry shard : map.shards()) {
            // A member that is still replaying its log would seem to grow at a great rate.
            MemberReport leader = liveness.leader(shard);
            if (shard.open() && leader != null && leader.status().caughtUp())
                record(shard.id(), leader.node(), leader.stats(), shard.limitBytes());
        }
    }

    /** Begins a sample, in which each shard is as it was last until {@link #record} says otherwise. */
    private void advance(long nowNs) {
        samples++;
        sampledAtNs[slot(0)] = nowNs;
        for (SizeHistory shard : shards.values()) {
            shard.bytes[slot(0)] = shard.bytes[slot(1)];
            shard.isRefusing = false;
        }
    }

    private void record(int id, int leader, ShardStats stats, long limitBytes) {
        SizeHistory shard = shards.get(id);
        if (shard == null) {
            shard = new SizeHistory();
            Arrays.fill(shard.bytes, stats.bytes());
            shard.firstBytes = stats.bytes();
            shards.put(id, shard);
        }
        shard.bytes[slot(0)] = stats.bytes();
        // Each member has a count of its own.
        shard.isRefusing = leader == shard.leader && stats.refusedAllocations() > shard.refusals;
        if (shard.isRefusing) shard.refusedAtNs = sampledAtNs[slot(0)];
        shard.leader = leader;
        shard.refusals = stats.refusedAllocations();
        shard.limitBytes = limitBytes;
    }

    /** By how much the shards have grown, each since it was first heard of. After a restart that is late for some. */
    long grownBytes() {
        long total = 0;
        for (SizeHistory shard : shards.values()) total += shard.bytes[slot(0)] - shard.firstBytes;
        return total;
    }

    /** Call at each sample while some program is absent. */
    void measureOutage(long minLeaseNs) {
        // Growth from before, such as the loading of data, says nothing of what a silence costs.
        int age = (int) Math.min(ageOf(minLeaseNs), samples - lastCalmSample);
        for (SizeHistory shard : shards.values())
            shard.steepestGrowth = Math.max(shard.steepestGrowth, growth(shard, age));
    }

    void forgetOutage() {
        lastCalmSample = samples;
        for (SizeHistory shard : shards.values()) shard.steepestGrowth = 0;
    }

    /**
     * A shard that would be full before an expiry made now had freed anything, or 0. One is enough: objects have homes,
     * so room elsewhere does not save its allocations.
     *
     * @param leadNs the time from an expiry until old garbage is gone
     * @param waits also keep room to sit out so many minimum leases
     */
    int shardOutOfRoom(long leadNs, int waits) {
        int age = ageOf(leadNs);
        double stretch = Math.max(1, (double) leadNs / Math.max(1, elapsedNs(age)));
        for (var entry : shards.entrySet()) {
            SizeHistory shard = entry.getValue();
            double needed = growth(shard, age) * stretch + (double) waits * shard.steepestGrowth;
            // Size alone says too little. A nearly full shard may be idle, and an emptier one refuse large objects.
            boolean isFilling = needed > 0 && shard.bytes[slot(0)] + needed >= USABLE * shard.limitBytes;
            if (isFilling || shard.isRefusing) return entry.getKey();
        }
        return 0;
    }

    /** Whether every shard has room for all that it will allocate in so long, even if nothing is freed meanwhile. */
    boolean hasRoomWithoutCycles(long spanNs) {
        int age = ageOf(spanNs);
        double stretch = (double) spanNs / Math.max(1, elapsedNs(age));
        return shards.values().stream()
                .allMatch(shard -> shard.bytes[slot(0)] + stretch * rises(shard, age) < shard.limitBytes);
    }

    /** About what it has allocated since the sample of that age. A count of objects would not do, since the young may be far smaller than the old. */
    private long rises(SizeHistory shard, int age) {
        long sum = 0;
        for (int i = 0; i < age; i++) sum += Math.max(0, shard.bytes[slot(i)] - shard.bytes[slot(i + 1)]);
        return sum;
    }

    boolean hasRefusedWithin(int id, long spanNs) {
        SizeHistory shard = shards.get(id);
        return shard != null && shard.refusedAtNs >= 0 && sampledAtNs[slot(0)] - shard.refusedAtNs <= spanNs;
    }

    /** The shard's growth over at most about that span. */
    double bytesPerSecond(int id, long spanNs) {
        SizeHistory shard = shards.get(id);
        if (shard == null) return 0;
        int age = ageOf(spanNs);
        if (age > 1 && elapsedNs(age) > spanNs) age--;
        return age == 0 ? 0 : growth(shard, age) * 1e9 / elapsedNs(age);
    }

    /** From its lowest point since the sample of that age, so that a sweep in between hides nothing. */
    private long growth(SizeHistory shard, int age) {
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i <= age; i++) lowest = Math.min(lowest, shard.bytes[slot(i)]);
        return shard.bytes[slot(0)] - lowest;
    }

    /** The age of the latest sample that is at least so old, or else of the oldest. */
    private int ageOf(long spanNs) {
        int age = 0;
        while (age + 1 < Math.min(samples, SAMPLES) && elapsedNs(age) < spanNs) age++;
        return age;
    }

    private long elapsedNs(int age) {
        return sampledAtNs[slot(0)] - sampledAtNs[slot(age)];
    }

    private int slot(int age) {
        return Math.floorMod(samples - age, SAMPLES);
    }
}

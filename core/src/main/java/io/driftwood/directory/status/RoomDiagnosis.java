package io.driftwood.directory.status;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static io.driftwood.wire.Shortage.UNKNOWN;

import io.driftwood.directory.status.RoomFacts.Contents;
import io.driftwood.directory.status.RoomFacts.Cycles;
import io.driftwood.directory.status.RoomFacts.NodeRoom;
import io.driftwood.directory.status.RoomFacts.ShardRoom;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards that are running out of room, and why. A shard's size does not tell live data from garbage; only a
 * full cycle does. So live data is blamed only on a full cycle's word, and garbage only while something is known to keep
 * cycles from freeing it. See journal/out-of-room.md.
 */
public final class RoomDiagnosis {
    /** How far ahead it warns. */
    static final long HORIZON_MS = 300_000;

    /** Under this share of its ceiling a shard has the room for garbage that it was sized for, however fast it grows. */
    private static final double COMFORTABLE = 2.0 / 3;

    /** The pace of cycles keeps garbage that they can free below 0.9. */
    private static final double NEARLY_FULL = 0.95;

    private static final double NEARLY_ALL = 0.9;

    /** A shard that refuses under this share was asked for too much at once, or is about to be given a higher limit. */
    private static final double MAY_REFUSE = 0.85;

    /** How much fuller than the cluster a shard may be, and still be typical of it. */
    private static final double UNEVEN = 0.15;

    private static final long SLOW_CYCLE_MS = 2000;
    private static final long NEVER = Long.MAX_VALUE;

    /** @param ceiling null if it is not memory that is short, but disks to write to */
    private record Finding(
            Cause cause, ShardEntry shard, @Nullable Ceiling ceiling, long fullInMs) {}

    private static final Comparator<Finding> MOST_URGENT = Comparator.comparingLong(
                    (Finding finding) -> finding.fullInMs == UNKNOWN ? NEVER : finding.fullInMs)
            .thenComparingDouble(finding -> finding.ceiling == null ? 0 : -finding.ceiling.fill());

    private final List<ShardRoom> shards;
    private final Cycles cycles;
    private final long shardCapBytes;

    // By node.
    private final Map<Integer, Ceiling> memories = new HashMap<>();
    private final Map<Integer, Long> diskFullInMs = new HashMap<>();

    /** The live data, as a share of what the nodes could hold. */
    private final double clusterFill;

    private RoomDiagnosis(RoomFacts facts) {
        shards = facts.shards();
        cycles = facts.cycles();
        shardCapBytes = facts.shardCapBytes();
        Map<Integer, Contents> held = new HashMap<>();
        long live = 0;
        long limits = 0;
        for (ShardRoom shard : facts.shards()) {
            for (int node : shard.entry().nodes()) held.merge(node, shard.contents(), Contents::plus);
            live += Math.max(0, shard.contents().liveBytes());
            limits += shard.entry().limitBytes();
        }
        for (NodeRoom node : facts.nodes()) {
            Contents contents = held.get(node.id());
            // A plan of a founding lists each node with no memory, until it has said what it has.
            if (contents != null && node.memoryBytes() > 0)
                memories.put(node.id(), new Ceiling(node, node.memoryBytes(), contents));
            DiskStats disk = node.disk();
            if (node.hasDiskStopped()) diskFullInMs.put(node.id(), 0L);
            else if (disk.isRunningOut())
                diskFullInMs.put(node.id(), disk.leftMs() == DiskStats.NOT_FILLING ? NEVER : disk.leftMs());
        }
        clusterFill = (double) live / Math.max(1, Math.max(limits, capacityBytes(facts.nodes())));
    }

    /** At most one for each cause. */
    public static List<Shortage> of(RoomFacts facts) {
        RoomDiagnosis diagnosis = new RoomDiagnosis(facts);
        Map<Cause, List<Finding>> byCause = new EnumMap<>(Cause.class);
        for (ShardRoom shard : facts.shards()) {
            for (Finding finding : new Finding[] {diagnosis.ofMemory(shard), diagnosis.ofDisks(shard)}) {
                if (finding != null)
                    byCause.computeIfAbsent(finding.cause, _ -> new ArrayList<>())
                            .add(finding);
            }
        }
        return byCause.values().stream().map(diagnosis::summarize).toList();
    }

    /** No node can hold two copies of an object, so the largest nodes may have memory that is of no use. */
    private static long capacityBytes(List<NodeRoom> nodes) {
        long[] sizes = nodes.stream()
                .filter(NodeRoom::isStaying)
                .mapToLong(NodeRoom::memoryBytes)
                .sorted()
                .toArray();
        long rest = Arrays.stream(sizes).sum();
        long capacity = rest / REPLICATION_FACTOR;
        for (int largest = 1; largest < REPLICATION_FACTOR && largest <= sizes.length; largest++) {
            rest -= sizes[sizes.length - largest];
            capacity = Math.min(capacity, rest / (REPLICATION_FACTOR - largest));
        }
        return capacity;
    }

    private @Nullable Finding ofMemory(ShardRoom shard) {
        Ceiling ceiling = nearestCeiling(shard);
        if (ceiling.fill() < COMFORTABLE) return null;
        boolean isRefusing = shard.isRefusing() && ceiling.fill() >= MAY_REFUSE;
        Cause cause = causeOf(ceiling, isRefusing || ceiling.fill() >= NEARLY_FULL);
        if (cause == null) return null;
        boolean isLive = cause == Cause.LIVE_DATA;
        long fullInMs = isLive && !isHeldUp() ? ceiling.fullOfLiveDataInMs(cycles.sinceFullMs()) : ceiling.fullInMs();
        return new Finding(isLive ? whyNoMoreRoom(ceiling) : cause, shard.entry(), ceiling, isRefusing ? 0 : fullInMs);
    }

    private Ceiling nearestCeiling(ShardRoom shard) {
        Ceiling nearest = new Ceiling(null, shardCapBytes, shard.contents());
        Ceiling slots = Ceiling.ofSlots(shard);
        if (slots.fill() > nearest.fill()) nearest = slots;
        for (int node : shard.entry().nodes()) {
            Ceiling memory = memories.get(node);
            if (memory != null && memory.fill() > nearest.fill()) nearest = memory;
        }
        return nearest;
    }

    /** What is filling the room, or null if there will be enough. */
    private @Nullable Cause causeOf(Ceiling ceiling, boolean isTight) {
        if (isTight && ceiling.liveFill() >= NEARLY_ALL * ceiling.fill()) return Cause.LIVE_DATA;
        if (isHeldUp()) return isTight || isWithin(ceiling.fullInMs(), HORIZON_MS) ? holdUp() : null;
        if (ceiling.liveFill() >= COMFORTABLE && isWithin(ceiling.fullOfLiveDataInMs(cycles.sinceFullMs()), HORIZON_MS))
            return Cause.LIVE_DATA;
        // Between cycles every busy shard is on its way to its ceiling. That matters only if it will get there first.
        boolean isSlow = Math.max(cycles.lastMs(), cycles.underWayMs()) >= SLOW_CYCLE_MS;
        if (isSlow && (isTight || isWithin(ceiling.fullInMs(), cycles.lastMs() - cycles.underWayMs())))
            return Cause.SLOW_CYCLE;
        return isTight ? Cause.NOT_YET_KNOWN : null;
    }

    private boolean isHeldUp() {
        return cycles.silentPrograms().length > 0 || cycles.absentShards().length > 0 || isOverdue();
    }

    /** Nobody can say when such a cycle will end. */
    private boolean isOverdue() {
        return cycles.underWayMs() >= Math.max(SLOW_CYCLE_MS, cycles.lastMs() * 3 / 2);
    }

    /** An absent shard comes first: until it is back, to evict a program would free nothing. */
    private Cause holdUp() {
        if (cycles.absentShards().length > 0) return Cause.ABSENT_SHARD;
        return cycles.silentPrograms().length > 0 ? Cause.SILENT_PROGRAM : Cause.SLOW_CYCLE;
    }

    /** For a ceiling that live data has reached, or will. */
    private Cause whyNoMoreRoom(Ceiling ceiling) {
        NodeRoom node = ceiling.node();
        if (node != null && node.disk().isBottleneck()) return Cause.DISK;
        return clusterFill >= Math.min(1, ceiling.liveFill()) - UNEVEN ? Cause.LIVE_DATA : Cause.FULL_SHARD;
    }

    private static boolean isWithin(long fullInMs, long spanMs) {
        return fullInMs != UNKNOWN && fullInMs <= spanMs;
    }

    /** A shard goes on until most of its members have no disk to grow into. */
    private @Nullable Finding ofDisks(ShardRoom shard) {
        if (diskFullInMs.isEmpty()) return null;
        int[] nodes = shard.entry().nodes();
        long[] times = Arrays.stream(nodes)
                .filter(diskFullInMs::containsKey)
                .mapToLong(node -> Objects.requireNonNull(diskFullInMs.get(node)))
                .sorted()
                .toArray();
        int spare = (nodes.length - 1) / 2;
        if (times.length <= spare) return null;
        long fullInMs = times[spare] == NEVER ? UNKNOWN : times[spare];
        return new Finding(Cause.DISK, shard.entry(), null, shard.isRefusing() ? 0 : fullInMs);
    }

    private Shortage summarize(List<Finding> findings) {
        Finding worst = findings.stream().min(MOST_URGENT).orElseThrow();
        int[] ids = findings.stream()
                .mapToInt(finding -> finding.shard.id())
                .distinct()
                .sorted()
                .toArray();
        Ceiling ceiling = worst.ceiling;
        String explanation = ceiling == null
                ? ShortageText.ofDisks(ids, worst.fullInMs, troubledDisks(findings))
                : ShortageText.ofMemory(ids, worst.shard.id(), ceiling, worst.fullInMs) + " "
                        + ShortageText.cause(worst.cause, ceiling, cycles, clusterFill, hasEveryShard(ceiling.node()));
        return new Shortage(worst.cause, ids, worst.fullInMs, explanation);
    }

    private boolean hasEveryShard(@Nullable NodeRoom node) {
        return node != null && shards.stream().allMatch(shard -> shard.entry().isOn(node.id()));
    }

    private int[] troubledDisks(List<Finding> findings) {
        return findings.stream()
                .flatMapToInt(finding -> Arrays.stream(finding.shard.nodes()))
                .filter(diskFullInMs::containsKey)
                .distinct()
                .sorted()
                .toArray();
    }
}

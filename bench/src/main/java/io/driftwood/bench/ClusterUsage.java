package io.driftwood.bench;

import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.Member;
import io.driftwood.wire.ClusterStatus.Node;
import io.driftwood.wire.DiskWrites;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.ShardStats;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** What the cluster did and used between one sample of its status and some later ones. */
final class ClusterUsage {
    private final ClusterStatus first;
    private final Map<Integer, NodeUsage> nodes = new HashMap<>();

    /** By shard and node, the member's count when last seen; and by shard, how much its members' counts have grown. */
    private final Map<List<Integer>, Long> marksSeen = new HashMap<>();

    private final Map<Integer, Long> marksReceived = new HashMap<>();
    private final List<Double> cyclesS = new ArrayList<>();
    private ClusterStatus last;
    private ClusterStatus fullest;
    private long longestSliceNs;
    private long longestSliceCpuNs;
    private long longestJvmPauseNs;
    private boolean jvmPauseUnknown;
    private long longestTurnNs;
    private long residentBytesMax;

    /** A node's counters are as of its heartbeats, so its rates go by its own uptime and not by when we asked. */
    private static final class NodeUsage {
        Node last;
        long cpuNs;
        long packets;
        long javaAllocatedBytes;
        long diskBytes;
        long syncs;
        long syncNs;
        long stalledNs;
        long elapsedMs;

        NodeUsage(Node first) {
            last = first;
        }

        void add(Node next) {
            if (next.incarnation() == last.incarnation()) {
                cpuNs += next.process().cpuNs() - last.process().cpuNs();
                packets += next.process().packetsSent() - last.process().packetsSent();
                javaAllocatedBytes +=
                        next.process().javaAllocatedBytes() - last.process().javaAllocatedBytes();
                add(last.process().diskWrites(), next.process().diskWrites());
                elapsedMs += next.uptimeMs() - last.uptimeMs();
            }
            last = next;
        }

        private void add(DiskWrites before, DiskWrites after) {
            diskBytes += after.bytes() - before.bytes();
            syncs += after.syncs() - before.syncs();
            syncNs += after.syncNs() - before.syncNs();
            stalledNs += after.stalledNs() - before.stalledNs();
        }

        double perSecond(double amount) {
            return elapsedMs == 0 ? 0 : 1e3 * amount / elapsedMs;
        }
    }

    ClusterUsage(ClusterStatus first) {
        this.first = first;
        last = first;
        fullest = first;
        add(first);
    }

    void add(ClusterStatus status) {
        for (Node node : status.nodes()) {
            // A coordinator that has just taken over has no figures for a node until it hears from it.
            if (node.uptimeMs() == 0) continue;
            nodes.computeIfAbsent(node.id(), _ -> new NodeUsage(node)).add(node);
            longestJvmPauseNs = Math.max(longestJvmPauseNs, node.process().recentJvmPauseNs());
            jvmPauseUnknown |= node.process().recentJvmPauseNs() == ProcessStats.UNKNOWN;
            longestTurnNs = Math.max(longestTurnNs, node.process().recentTurnNs());
        }
        if (status.fullCycles() + status.partialCycles() > last.fullCycles() + last.partialCycles()) {
            cyclesS.add(status.cycle().lastCycleMs() / 1e3);
        }
        members(status).forEach(member -> longestSliceNs = Math.max(longestSliceNs, member.recentSliceNs()));
        members(status).forEach(member -> longestSliceCpuNs = Math.max(longestSliceCpuNs, member.recentSliceCpuNs()));
        residentBytesMax = Math.max(residentBytesMax, largestResidentBytes(status));
        if (status.objects() > fullest.objects()) fullest = status;
        status.shards().forEach(this::countMarks);
        last = status;
    }

    private void countMarks(ClusterStatus.Group shard) {
        for (Member member : shard.members()) {
            if (member.stats().equals(Member.NO_STATS)) continue;
            long now = member.stats().marksReceived();
            Long before = marksSeen.put(List.of(shard.id(), member.node()), now);
            marksReceived.merge(shard.id(), before == null ? 0 : Math.max(0, now - before), Long::sum);
        }
    }

    long marksReceived(int shard) {
        return marksReceived.getOrDefault(shard, 0L);
    }

    /** By the shard at this place in the order, from 0 for the one that received the fewest to 1 for the most. */
    long marksReceivedAt(double quantile) {
        List<Long> sorted = marksReceived.values().stream().sorted().toList();
        return sorted.isEmpty() ? 0 : sorted.get((int) (quantile * (sorted.size() - 1)));
    }

    /** Full cycles that both began and ended in this time. */
    long cycles() {
        boolean oneHadBegun = !first.cycle().phase().equals("IDLE");
        return Math.max(0, last.fullCycles() - first.fullCycles() - (oneHadBegun ? 1 : 0));
    }

    long partialCycles() {
        return last.partialCycles() - first.partialCycles();
    }

    double longestCycleS() {
        return cyclesS.stream().max(Double::compare).orElse(0.0);
    }

    /** The length of each that was seen to end, in order. Of several that end between two samples, only the last is seen. */
    List<Double> cyclesS() {
        return cyclesS;
    }

    long storedMax() {
        return fullest.objects();
    }

    double coresBusy() {
        return perSecond(node -> node.cpuNs).sum() / 1e9;
    }

    /** By the node at this place in the order, from 0 for the least busy to 1 for the most. */
    double nodeCoresAt(double quantile) {
        double[] sorted = perSecond(node -> node.cpuNs).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(int) (quantile * (sorted.length - 1))] / 1e9;
    }

    double packetsPerS() {
        return perSecond(node -> node.packets).sum();
    }

    double javaGarbageBytesPerS() {
        return perSecond(node -> node.javaAllocatedBytes).sum();
    }

    double diskBytesPerS() {
        return perSecond(node -> node.diskBytes).sum();
    }

    double syncsPerS() {
        return perSecond(node -> node.syncs).sum();
    }

    double syncingMsPerS() {
        return perSecond(node -> node.syncNs).sum() / 1e6;
    }

    /** The share of the time that the worst node's log spent in syncs of over {@link DiskWrites#STALL_NS}. */
    double stalledShare() {
        return perSecond(node -> node.stalledNs).max().orElse(0) / 1e9;
    }

    private DoubleStream perSecond(ToLongFunction<NodeUsage> counter) {
        return nodes.values().stream().mapToDouble(node -> node.perSecond((double) counter.applyAsLong(node)));
    }

    /** This and the next three reach back a few seconds before the first sample. */
    double longestSliceMs() {
        return longestSliceNs / 1e6;
    }

    double longestSliceCpuMs() {
        return longestSliceCpuNs / 1e6;
    }

    double longestTurnMs() {
        return longestTurnNs / 1e6;
    }

    /** Empty if some node can't see its JVM's pauses. */
    Optional<Double> longestJvmPauseMs() {
        return jvmPauseUnknown ? Optional.empty() : Optional.of(longestJvmPauseNs / 1e6);
    }

    double collectorCpuS() {
        return Math.max(0, sum(last, ShardStats::collectorNs) - sum(first, ShardStats::collectorNs)) / 1e9;
    }

    /** The heaps' memory over the copies of objects in them, when the cluster was at its fullest. */
    double bytesPerObjectCopy() {
        return (double) sum(fullest, ShardStats::residentBytes) / Math.max(1, sum(fullest, ShardStats::objects));
    }

    long nodeResidentBytesMax() {
        return residentBytesMax;
    }

    static long largestResidentBytes(ClusterStatus status) {
        return status.nodes().stream()
                .mapToLong(node -> node.process().residentBytes())
                .max()
                .orElse(0);
    }

    private static long sum(ClusterStatus status, ToLongFunction<ShardStats> counter) {
        return members(status).mapToLong(counter).sum();
    }

    private static Stream<ShardStats> members(ClusterStatus status) {
        return status.shards().stream()
                .flatMap(shard -> shard.members().stream())
                .map(Member::stats);
    }
}

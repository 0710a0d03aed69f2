package io.driftwood.directory.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.status.RoomDiagnosis;
import io.driftwood.directory.status.RoomFacts;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.Shortage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Gathers the facts for a {@link RoomDiagnosis} from what the coordinator hears anyway. It changes nothing. */
final class RoomMonitor {
    /** A program renews its lease twice a second. */
    private static final long SILENT_NS = 1_000_000_000L;

    private static final long RECENT_NS = 2_000_000_000L;

    private final DirectoryState state;
    private final NodeLiveness liveness;
    private final LeaseManager leases;
    private final long shardCapBytes;

    /** Not that of {@link EarlyExpiry}, whose samples grow sparse with long leases and long cycles. */
    private final HeapForecast forecast = new HeapForecast();

    /** What full cycles have kept of each shard, in this term. */
    private final Map<Integer, Trend> live = new HashMap<>();

    private long fullCycleAtNs;

    /** When the first cycle began of those since the latest to be completed, or -1. */
    private long collectingSinceNs = -1;

    RoomMonitor(DirectoryState state, NodeLiveness liveness, LeaseManager leases, long shardCapBytes) {
        this.shardCapBytes = shardCapBytes;
        this.state = state;
        this.liveness = liveness;
        this.leases = leases;
    }

    void cycleBegun(long nowNs) {
        if (collectingSinceNs < 0) collectingSinceNs = nowNs;
    }

    /** A partial cycle keeps all old garbage, so it says nothing of what is live. */
    void cycleCompleted(long nowNs, boolean isFull, Map<Integer, Long> keptBytes) {
        collectingSinceNs = -1;
        if (!isFull) return;
        fullCycleAtNs = nowNs;
        live.keySet().retainAll(keptBytes.keySet());
        keptBytes.forEach(
                (shard, bytes) -> live.computeIfAbsent(shard, _ -> new Trend()).add(nowNs, bytes));
    }

    List<Shortage> diagnose(long nowNs, CycleStatus cycle) {
        forecast.sample(nowNs, state.map(), liveness);
        List<RoomFacts.ShardRoom> shards = new ArrayList<>();
        for (ShardEntry shard : state.map().shards()) {
            if (shard.open()) shards.add(shardRoom(shard, nowNs));
        }
        List<RoomFacts.NodeRoom> nodes =
                state.map().nodes().stream().map(this::nodeRoom).toList();
        return RoomDiagnosis.of(new RoomFacts(shards, nodes, shardCapBytes, collection(nowNs, cycle)));
    }

    private RoomFacts.ShardRoom shardRoom(ShardEntry shard, long nowNs) {
        MemberReport leader = liveness.leader(shard);
        Trend kept = live.get(shard.id());
        // Growth from before the latest full cycle, such as the loading of data, says nothing of what waits for the
        // next.
        long spanNs = Math.max(RECENT_NS, nowNs - fullCycleAtNs);
        long bytes = leader != null ? leader.stats().bytes() : liveness.bytes(shard.id());
        double growth = forecast.bytesPerSecond(shard.id(), spanNs);
        RoomFacts.Contents contents = kept == null
                ? new RoomFacts.Contents(bytes, growth, -1, 0, 0)
                : new RoomFacts.Contents(bytes, growth, kept.bytes(), kept.recentSlope(), kept.slope());
        return new RoomFacts.ShardRoom(
                shard, contents, liveness.objects(shard.id()), forecast.hasRefusedWithin(shard.id(), RECENT_NS));
    }

    private RoomFacts.NodeRoom nodeRoom(NodeEntry node) {
        NodeReport report = liveness.report(node.id());
        boolean isStaying = !node.draining() && liveness.stateOf(node.id()) != Liveness.DEAD;
        if (report == null || !liveness.isHeard(node.id()))
            return new RoomFacts.NodeRoom(node.id(), node.memoryLimitBytes(), isStaying, DiskStats.NONE, false);
        return new RoomFacts.NodeRoom(
                node.id(),
                node.memoryLimitBytes(),
                isStaying,
                report.disk(),
                !report.diskProblem().isEmpty());
    }

    private RoomFacts.Cycles collection(long nowNs, CycleStatus cycle) {
        int[] silentPrograms = IntStream.concat(
                        IntStream.of(state.boundary().absentPrograms()), IntStream.of(cycle.waitingForPrograms()))
                .filter(program -> state.programs.live(program) != null && leases.silenceNs(program) >= SILENT_NS)
                .distinct()
                .sorted()
                .toArray();
        return new RoomFacts.Cycles(
                state.cycles().lastMs(),
                collectingSinceNs < 0 ? 0 : NANOSECONDS.toMillis(nowNs - collectingSinceNs),
                NANOSECONDS.toMillis(nowNs - fullCycleAtNs),
                silentPrograms,
                state.boundary().absentShards());
    }
}

package io.driftwood.directory.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import java.util.Arrays;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends leases between their minimum and their maximum (T3). While a program is silent nothing older than its silence
 * can be freed (Q2), even if it holds nothing, so the heap grows. Such programs are expired at the last moment at which
 * that still saves every allocation. Expiring is safe at any time: all of this only decides who is inconvenienced.
 */
final class EarlyExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyExpiry.class);

    /** The cycle under way still counts them absent, and the next frees their garbage. The third is slack. */
    private static final int CYCLES_TO_RELIEF = 3;

    private final DirectoryState state;
    private final NodeLiveness liveness;
    private final LeaseManager leases;
    private final DirectorySettings settings;
    private final Runnable collect;
    private final HeapForecast forecast = new HeapForecast();
    private long nextSampleNs;

    /** @param collect asks for a cycle soon */
    EarlyExpiry(
            DirectoryState state,
            NodeLiveness liveness,
            LeaseManager leases,
            DirectorySettings settings,
            Runnable collect) {
        this.state = state;
        this.liveness = liveness;
        this.leases = leases;
        this.settings = settings;
        this.collect = collect;
    }

    boolean isDue(long nowNs) {
        return nowNs >= nextSampleNs;
    }

    void tick(long nowNs, CycleStatus cycle) {
        int nodes = state.map().nodes().size();
        long minLeaseNs = MILLISECONDS.toNanos(settings.lease().minMs());
        long cycleNs = MILLISECONDS.toNanos(
                Math.max(state.cycles().lastMs(), cycle.phase().equals("IDLE") ? 0 : cycle.phaseMs()));
        // The sizes are as old as the heartbeats that brought them.
        long leadNs = CYCLES_TO_RELIEF * cycleNs + settings.silenceNs(nodes);
        // The samples must reach back over both spans.
        long gapNs = Math.max(settings.intervalNs(nodes), Math.max(minLeaseNs, leadNs) / (HeapForecast.SAMPLES - 2));
        nextSampleNs = nowNs + gapNs;
        if (!liveness.isComplete()) return;
        forecast.sample(nowNs, state.map(), liveness);
        leases.setGrownBytes(forecast.grownBytes());

        Set<Integer> overdue = leases.pastMinimum();
        if (overdue.isEmpty() && state.boundary().absentPrograms().length == 0) forecast.forgetOutage();
        else forecast.measureOutage(minLeaseNs);
        if (overdue.isEmpty() || isFutile(overdue)) return;
        // Where deaths come one after another, the next may come just before this decision, and put it off.
        int shard = forecast.shardOutOfRoom(leadNs + gapNs, overdue.size() > 1);
        if (shard == 0) return;
        LOG.warn("Shard {} has no room to wait any longer for the silent programs {}", shard, overdue);
        for (int program : overdue) leases.expireEarly(program, collect);
    }

    /** Old garbage waits for every absent party, so nobody is expired for nothing while another must be waited for. */
    private boolean isFutile(Set<Integer> overdue) {
        OutageBoundary boundary = state.boundary();
        return boundary.absentShards().length > 0
                || Arrays.stream(boundary.absentPrograms())
                        .anyMatch(program -> state.programs.live(program) != null && !overdue.contains(program));
    }
}

package io.driftwood.directory.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.wire.CycleStatus;
import java.util.Arrays;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends leases between their minimum and their maximum (T3). While a program is silent nothing older than its silence
 * can be freed (Q2), even if it holds nothing, so the heap grows. Such programs are expired at the last moment at which
 * that still saves every allocation. Expiring is safe at any time: all of this only decides who is inconvenienced.
 *
 * <p>Q5. When programs keep dying, one of them is always within its minimum, and that moment would never come. So one full
 * cycle then waits for the programs that it has listed, and each of those is expired as it passes its minimum. Those that
 * join and die meanwhile are not on its list.
 */
final class EarlyExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyExpiry.class);

    /** The cycle under way still counts them absent, and the next frees their garbage. The third is slack. */
    private static final int CYCLES_TO_RELIEF = 3;

    /** A cycle that waits takes one minimum lease. Each change of coordinator starts that again, and this allows for two. */
    private static final int WAITS_AMONG_DEATHS = 3;

    private final DirectoryState state;
    private final NodeLiveness liveness;
    private final LeaseManager leases;
    private final DirectorySettings settings;
    private final HeapForecast forecast = new HeapForecast();
    private long nextSampleNs;

    /** When no shard was last short of room on the silent programs' account. */
    private long hadRoomAtNs;

    EarlyExpiry(DirectoryState state, NodeLiveness liveness, LeaseManager leases, DirectorySettings settings) {
        this.state = state;
        this.liveness = liveness;
        this.leases = leases;
        this.settings = settings;
    }

    boolean isDue(long nowNs) {
        return nowNs >= nextSampleNs;
    }

    void tick(long nowNs, GcCoordinator gc) {
        CycleStatus cycle = gc.status();
        int nodes = state.map().nodes().size();
        long minLeaseNs = MILLISECONDS.toNanos(settings.lease().minMs());
        long cycleNs = Math.max(
                MILLISECONDS.toNanos(state.cycles().lastMs()) - gc.lastWaitNs(),
                cycle.phase().equals("IDLE") || gc.waitsForSilentPrograms()
                        ? 0
                        : MILLISECONDS.toNanos(cycle.phaseMs()));
        // The sizes are as old as the heartbeats that brought them.
        long leadNs = CYCLES_TO_RELIEF * cycleNs + settings.silenceNs(nodes);
        // The samples must reach back over both spans.
        long gapNs = Math.max(settings.intervalNs(nodes), Math.max(minLeaseNs, leadNs) / (HeapForecast.SAMPLES - 2));
        nextSampleNs = nowNs + gapNs;
        if (!liveness.isComplete()) return;
        forecast.sample(nowNs, state.map(), liveness);
        leases.setGrownBytes(forecast.grownBytes());

        Set<Integer> overdue = leases.pastMinimum();
        int[] safe = gc.silentPrograms()
                .filter(program -> !leases.mayExpireWithin(program, 0))
                .toArray();
        int silent = overdue.size() + safe.length;
        if (silent == 0 && state.boundary().absentPrograms().length == 0) forecast.forgetOutage();
        else forecast.measureOutage(minLeaseNs);
        if (isFutile(safe, gc)) {
            gc.waitForSilentPrograms(false);
            hadRoomAtNs = nowNs;
            return;
        }
        if (gc.waitsForSilentPrograms()) {
            // Until the next heartbeats, the sizes will not show what that cycle has freed.
            hadRoomAtNs = nowNs + gapNs + settings.silenceNs(nodes);
        } else {
            if (nowNs < hadRoomAtNs) return;
            int waits = safe.length > 1 ? WAITS_AMONG_DEATHS : silent > 1 ? 1 : 0;
            int shard = silent == 0 ? 0 : forecast.shardOutOfRoom(leadNs + gapNs, waits);
            if (shard == 0) hadRoomAtNs = nowNs;
            if (shard == 0 || (safe.length > 0 && !(silent > 1 && mayWait(nowNs, minLeaseNs, overdue)))) return;
            LOG.warn(
                    "Shard {} has no room to keep old garbage for {} silent programs, whose leases will end early",
                    shard,
                    silent);
            gc.waitForSilentPrograms(safe.length > 0);
        }
        for (int program : overdue) leases.expireEarly(program, gc::hurry);
    }

    /** Old garbage waits for every absent party, so nobody is expired for nothing while another must be waited for long. */
    private boolean isFutile(int[] safe, GcCoordinator gc) {
        long patienceMs = Math.max(0, settings.lease().minMs());
        return gc.isAnyShardAbsent()
                || Arrays.stream(safe).anyMatch(program -> !leases.mayExpireWithin(program, patienceMs));
    }

    /**
     * While a cycle waits, no partial one frees young garbage. If there is no room for that, it is better to hope that the deaths
     * stop. When they have not in a whole lease, the heap would otherwise fill for good. A coordinator that is newer than that
     * can't know for how long earlier ones have hoped, and may not last for a lease itself. It goes by the silences that they logged.
     */
    private boolean mayWait(long nowNs, long minLeaseNs, Set<Integer> overdue) {
        boolean hasHopedEnough = nowNs <= minLeaseNs ? !overdue.isEmpty() : nowNs - hadRoomAtNs > minLeaseNs;
        return forecast.hasRoomWithoutCycles(minLeaseNs) || hasHopedEnough;
    }
}

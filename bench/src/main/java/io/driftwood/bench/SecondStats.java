package io.driftwood.bench;

import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.wire.ClusterStatus;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;

/**
 * One second of a run. Its replans are those that ended in it.
 *
 * @param second from 1, counting the warm-up
 * @param endedAt the time of day, in UTC
 * @param failedStarved those of its misses and wrong answers that were starved planners'
 * @param cycles full cycles since the warm-up ended
 */
record SecondStats(
        int second,
        String endedAt,
        boolean warmUp,
        long replans,
        long won,
        long missed,
        long failedStarved,
        int plannersStarved,
        Map<String, Long> failures,
        long refused,
        double refusalP99Ms,
        double acknowledgedP99Ms,
        double p50Ms,
        double p99Ms,
        double maxMs,
        long live,
        long stored,
        long cycles,
        String phase,
        long nodesUp,
        long nodeResidentMbMax,
        HostStallMonitor.Stalls machine) {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.S").withZone(ZoneOffset.UTC);

    static SecondStats of(
            int second,
            boolean warmUp,
            LoadDriver.Second reports,
            long live,
            long cycles,
            ClusterStatus status,
            HostStallMonitor.Stalls machine) {
        Tally tally = reports.tally();
        return new SecondStats(
                second,
                TIME.format(reports.end()),
                warmUp,
                tally.acknowledged(),
                tally.get(Count.WON),
                tally.get(Count.MISSED),
                reports.failedStarved(),
                reports.starved(),
                tally.failures(),
                tally.refused(),
                tally.refusalPercentileMs(99),
                tally.acknowledgedPercentileMs(99),
                tally.percentileMs(50),
                tally.percentileMs(99),
                tally.percentileMs(100),
                live,
                status.objects(),
                cycles,
                status.cycle().phase(),
                status.nodes().stream()
                        .filter(node -> node.state() == ClusterStatus.NodeState.UP)
                        .count(),
                ClusterUsage.largestResidentBytes(status) / 1_000_000,
                machine);
    }

    static String heading() {
        return "  second   ended UTC   replans    p50 ms    p99 ms  missed  starved           live         stored  cycles  nodes up  disk ms  stolen ms  phase";
    }

    String line() {
        return "%8d %11s %,9d %9.1f %9.1f %7d %8d %,14d %,14d %7s %9d %8.1f %10d  %s"
                .formatted(
                        second,
                        endedAt,
                        replans,
                        p50Ms,
                        p99Ms,
                        missed,
                        failedStarved,
                        live,
                        stored,
                        warmUp ? "warm-up" : cycles,
                        nodesUp,
                        machine.syncMs(),
                        machine.stolenMs(),
                        phase);
    }
}

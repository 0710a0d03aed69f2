package io.driftwood.bench;

import io.driftwood.bench.load.Failures;
import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.wire.ClusterStatus;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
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
        List<Failure> failures,
        Map<String, Long> failedByPlanner,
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

    private static final int FAILURES_SHOWN = 3;

    /**
     * @param shard 0 if the message names none
     * @param leader the node that led it at about that time, or 0
     */
    record Failure(String kind, int shard, int leader, long failed) {
        static Failure of(Failures.Cause cause, ClusterStatus status) {
            int leader = status.shards().stream()
                    .filter(shard -> shard.id() == cause.shard())
                    .mapToInt(ClusterStatus.Group::leader)
                    .findAny()
                    .orElse(0);
            return new Failure(cause.kind(), cause.shard(), leader, cause.failed());
        }

        String line() {
            String where = shard == 0 ? "" : " at shard %d, led by node %d".formatted(shard, leader);
            return "%n%,19d%s: %s".formatted(failed, where, kind);
        }
    }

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
                tally.causes().stream().map(cause -> Failure.of(cause, status)).toList(),
                reports.failedByPlanner(),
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

    /** With a few more below it, if anything failed. The JSON has them all. */
    String lines() {
        if (failedByPlanner.isEmpty()) return line();
        StringBuilder text = new StringBuilder(line());
        failures.stream().limit(FAILURES_SHOWN).forEach(failure -> text.append(failure.line()));
        var worst = Collections.max(failedByPlanner.entrySet(), Map.Entry.comparingByValue());
        return text
                + "%n%,19d of them by %s. In all: shards %d, planners %d"
                        .formatted(
                                worst.getValue(),
                                worst.getKey(),
                                failures.stream()
                                        .mapToInt(Failure::shard)
                                        .filter(shard -> shard != 0)
                                        .distinct()
                                        .count(),
                                failedByPlanner.size());
    }

    private String line() {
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

package io.driftwood.bench;

import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.load.Tally.Count;
import java.util.ArrayList;
import java.util.List;

/**
 * One spell of the workload at one rate. Only the timeline includes the warm-up.
 *
 * @param live how many objects were reachable, counted before it began
 * @param hubShard where the object with the most referrers is
 */
record Trial(
        double rate,
        int warmUpS,
        LoadDriver.Totals planners,
        ClusterUsage cluster,
        long live,
        int hubShard,
        List<SecondStats> timeline,
        CalmSeconds calm) {
    static final double P99_LIMIT_MS = 10;
    static final double MAX_STORED_OVER_LIVE = 1.5;
    static final int MIN_CYCLES = 10;

    Tally tally() {
        return planners.tally();
    }

    double replansPerS() {
        return tally().acknowledged() / planners.seconds();
    }

    double p99Ms() {
        return tally().percentileMs(99);
    }

    double storedOverLive() {
        return (double) cluster.storedMax() / live;
    }

    /** The machine's worst, in any measured second. */
    HostStallMonitor.Stalls machine() {
        List<HostStallMonitor.Stalls> each = timeline.stream()
                .filter(stats -> !stats.warmUp())
                .map(SecondStats::machine)
                .toList();
        return new HostStallMonitor.Stalls(
                each.stream().mapToDouble(HostStallMonitor.Stalls::syncMs).max().orElse(0),
                each.stream().mapToLong(HostStallMonitor.Stalls::stolenMs).max().orElse(0));
    }

    /** The ways in which the rate was too much for the cluster. */
    List<String> strains(double limitMs) {
        List<String> strains = new ArrayList<>();
        if (tally().acknowledged() == 0) strains.add("no replan was acknowledged");
        if (p99Ms() > limitMs) strains.add("p99 is over %.1f ms".formatted(limitMs));
        if (storedOverLive() > MAX_STORED_OVER_LIVE)
            strains.add("stored is over " + MAX_STORED_OVER_LIVE + " times live");
        return strains;
    }

    double wonPerS() {
        return tally().get(Count.WON) / planners.seconds();
    }

    String line() {
        return ("%,9.0f/s offered, %,9.0f/s done, %,9.0f/s won, p50 %5.1f ms, p99 %7.1f ms, stored/live %.2f, cores busy %.1f + %.1f"
                        + ", disk %.0f ms, stolen %d ms")
                .formatted(
                        rate,
                        replansPerS(),
                        wonPerS(),
                        tally().percentileMs(50),
                        p99Ms(),
                        storedOverLive(),
                        cluster.coresBusy(),
                        planners.cores(),
                        machine().syncMs(),
                        machine().stolenMs());
    }
}

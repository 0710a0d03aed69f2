package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import java.util.Locale;
import java.util.Objects;

/**
 * How long a cycle over a small heap takes in a large simulated cluster, and what it costs replans. It is a measurement, not a
 * test: journal/rationed-marks.md says how to run it.
 */
final class CycleLength {
    private static final int ORDERS_PER_NODE = 1024;

    private CycleLength() {}

    /** The arguments are the nodes, and the replans a second for each, which may be 0. */
    public static void main(String[] arguments) {
        int nodes = Integer.parseInt(arguments[0]);
        int rate = nodes * Integer.parseInt(arguments[1]);
        Tuning tuning = Tuning.PRODUCTION.withEntryCache(1 << 20);
        try (var timed = new TimedCluster(
                nodes, nodes * 3 / 10, ORDERS_PER_NODE, CostModel.ORDINARY, 1, options -> options, tuning)) {
            if (rate > 0) timed.offer(rate);
            // The first may have begun while the heap was being loaded, and routes take a while to settle.
            timed.run(700 * MS);
            for (int cycle = 0; cycle < 2; cycle++) {
                timed.collect();
                for (long before = timed.cluster.fullCycles(); timed.cluster.fullCycles() == before; ) {
                    ReplanTimes times = timed.run(50 * MS);
                    if (rate > 0) System.out.printf(Locale.ROOT, "%.1f/%.1f ", times.doneMs(50), times.doneMs(99));
                }
            }
            System.out.println("The cycle took "
                    + Objects.requireNonNull(timed.cluster.cycle()).lastCycleMs() + " ms.");
        }
    }
}

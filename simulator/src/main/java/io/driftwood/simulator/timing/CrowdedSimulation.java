package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;

import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.timing.CriticalPath.Stage;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The run at full size in miniature, for its tail: on {@link SharedHost shared hosts}, with planners that change shards, through
 * several cycles. Each planner asks as much of each shard as it did there, over as slow a way. Work costs more by as much as there
 * are fewer to ask for it, so every loop is about as busy. journal/slow-shards.md says what it shows, and what it can't.
 */
public final class CrowdedSimulation {
    private static final int FULL_NODES = 400;
    private static final int FULL_PLANNERS = 120;
    private static final double FULL_REPLANS_PER_S = 833_000;

    // At full size.
    private static final long REQUEST_NS = 30 * US;
    private static final long REPLAN_NS = 50 * US;

    /** Between nodes, with the waits for a turn to send and for a core. */
    private static final long ROUND_TRIP_NS = 8 * MS;

    /** What a relay adds to a planner's packets, each way. */
    private static final long RELAY_NS = 12 * MS;

    /** The most that a planner starts as it gets busy. */
    private static final int LOOPS = 2;

    /** On each node, for each planner. A quiet order then rests for a deadline between its replans. */
    private static final int ORDERS = 96;

    // The beginning of a mark: how often, for how long, and what it adds to each packet of a node's.
    private static final long MARK_PERIOD_NS = 15 * SECOND;
    private static final long MARK_NS = 4 * SECOND;
    private static final long MARK_DELAY_NS = 15 * MS;

    private static final long ELECTION_NS = 2 * SECOND;
    private static final int ENTRY_CACHE_BYTES = 2 << 20;
    private static final long WARM_UP_NS = 3 * SECOND;

    /** How often planners move on by a shard, as the bench's do. */
    private static final int STRETCH_S = 5;

    private final TimedCluster timed;
    private final PrintStream out;
    private final List<CriticalPath> done = new ArrayList<>();
    private final Map<String, Integer> failures = new TreeMap<>();
    private long failed;
    private long failedStarved;

    private CrowdedSimulation(TimedCluster timed, PrintStream out) {
        this.timed = timed;
        this.out = out;
    }

    public static void run(int nodes, int planners, int seconds, long seed, PrintStream out) {
        if (nodes < 5 || planners < 1 || seconds < 1)
            throw new IllegalArgumentException("it needs at least 5 nodes, a planner and a second");
        CostModel costs = CostModel.ORDINARY
                .with(new CostModel.Delays(ROUND_TRIP_NS, 0, 0))
                .with(CostModel.Overheads.MEASURED.withoutTls())
                .withWork(REQUEST_NS * FULL_PLANNERS / planners, REPLAN_NS * FULL_NODES / nodes);
        Tuning tuning = Tuning.PRODUCTION.withEntryCache(ENTRY_CACHE_BYTES).withElection(ELECTION_NS);
        try (var timed = new TimedCluster(
                nodes, planners, ORDERS * planners, costs, seed, options -> options.loops(LOOPS), tuning)) {
            var orders = new SkewedOrders(nodes, FULL_NODES, ORDERS * planners, new SeededRandom(seed));
            for (TimedPlanner planner : timed.planners) planner.pickFrom(orders);
            for (SimulatedHost host : timed.plannerHosts) host.delayPackets(RELAY_NS);
            timed.offer(FULL_REPLANS_PER_S * nodes / FULL_NODES * planners / FULL_PLANNERS);
            timed.run(WARM_UP_NS);
            new CrowdedSimulation(timed, out).run(seconds, new SeededRandom(seed));
        }
    }

    private void run(int seconds, SeededRandom random) {
        for (Machine machine : timed.cluster.machines()) {
            var host = new SharedHost(requireNonNull(machine.process()), timed.world, random.split());
            timed.world.after(MARK_PERIOD_NS / 2, () -> mark(machine, host, true));
        }
        for (TimedPlanner planner : timed.planners) {
            var host = new SharedHost(planner.process, timed.world, random.split());
            planner.trace((path, failure) -> ended(path, failure, host));
        }
        out.printf("%7s %10s %7s %7s %7s %7s%n", "seconds", "replans/s", "p50 ms", "p99 ms", "missed", "cycles");
        for (int from = 0; from < seconds; from += STRETCH_S) {
            int length = Math.min(STRETCH_S, seconds - from);
            timed.planners.forEach(TimedPlanner::moveOn);
            ReplanTimes times = timed.run(length * SECOND);
            out.printf(
                    "%7d %,10d %7.0f %7.0f %7d %7d%n",
                    from + length,
                    times.done() / length,
                    times.doneMs(50),
                    times.doneMs(99),
                    times.refused() + times.failed(),
                    timed.cluster.fullCycles());
        }
        printTotals();
    }

    private void mark(Machine machine, SharedHost host, boolean begins) {
        host.setMarking(begins);
        machine.host().delayPackets(begins ? MARK_DELAY_NS : 0);
        timed.world.after(begins ? MARK_NS : MARK_PERIOD_NS - MARK_NS, () -> mark(machine, host, !begins));
    }

    private void ended(CriticalPath path, @Nullable Throwable failure, SharedHost host) {
        if (failure == null) {
            done.add(path);
            return;
        }
        boolean wasStarved = host.wasStarvedSince(timed.world.nowNs() - path.tookNs());
        failed++;
        if (wasStarved) failedStarved++;
        String why = String.valueOf(failure.getMessage()).replaceAll("\\d+", "N");
        failures.merge((wasStarved ? "starved: " : "not starved: ") + why, 1, Integer::sum);
    }

    private void printTotals() {
        done.sort(Comparator.comparingLong(CriticalPath::tookNs));
        long all = done.size() + failed;
        out.printf(
                "%nOf %d replans %d failed (%.3f%%), %d of them on planners that were not starved.%n",
                all, failed, 100.0 * failed / all, failed - failedStarved);
        failures.forEach((why, count) -> out.printf("%9d  %s%n", count, why));
        out.printf(
                "With those as the slowest: p50 %s, p90 %s, p99 %s, p99.9 %s ms.%n", ms(50), ms(90), ms(99), ms(99.9));
        out.println("Mean ms of all that were done: " + means(done));
        out.println("Mean ms of their slowest 1%:   " + means(done.subList(done.size() * 99 / 100, done.size())));
    }

    private String ms(double percentile) {
        int rank = (int) (percentile / 100 * (done.size() + failed));
        return rank < done.size() ? String.valueOf(done.get(rank).tookNs() / MS) : "never";
    }

    private static String means(List<CriticalPath> paths) {
        return Arrays.stream(Stage.values())
                .map(stage -> "%s %.1f"
                        .formatted(
                                stage.title,
                                paths.stream()
                                        .mapToDouble(path -> (double) path.stageNs()[stage.ordinal()] / MS)
                                        .average()
                                        .orElse(0)))
                .collect(Collectors.joining("; "));
    }
}

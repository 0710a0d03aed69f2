package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.Options;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.CycleStatus;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * How long replans would take in a cluster of any size, on any network. It is a simulation: it has queues, turns and
 * batches, but only the {@link Stalls} that it is given. results/earlier-scaling.md says how well it predicts real runs.
 *
 * <p>Cycles run back to back throughout. Each rate has a warm-up, a steady stretch, a burst, and then the steady rate again. If the
 * last differs from the first, the cluster was not steady, or the burst has tipped it into a worse state.
 */
public final class LatencySimulation {
    private static final int ENTRY_CACHE_BYTES = 2 << 20;

    /** Processes review their routes four times a second, and change them at the second review. */
    private static final long WARM_UP_NS = 800 * MS;

    private static final long BURST_NS = 100 * MS;
    private static final double BURST_FACTOR = 1.5;
    private static final int MAX_STRETCHES_PER_CYCLE = 40;
    private static final int MAX_PLANNER_LOOPS = 16;
    private static final String ROW = "%-9s %10s %7s %7s %7s %5s %6s %7s %9s %9s %5s  %s%n";

    private final TimedCluster timed;
    private final List<SimulatedProcess> nodes;
    private final List<SimulatedProcess> planners;
    private final PrintStream out;

    /**
     * @param plannerLoops the most that each may use. Its client adds them as a real one does
     * @param measuredMs the length of the steady stretch, and of the one after the burst
     * @param cycles if above 0, there is no burst, and steady stretches follow each other until so many full cycles have ended at that rate
     */
    public record Load(
            int nodes,
            int planners,
            int plannerLoops,
            int ordersPerNode,
            List<Integer> replansPerNodePerS,
            int measuredMs,
            int cycles,
            Stalls stalls) {}

    private LatencySimulation(TimedCluster timed, PrintStream out) {
        this.timed = timed;
        this.out = out;
        nodes = timed.cluster.machines().stream()
                .map(machine -> Objects.requireNonNull(machine.process()))
                .toList();
        planners = timed.planners.stream().map(planner -> planner.process).toList();
    }

    public static void run(Load load, CostModel costs, long seed, PrintStream out) {
        if (load.nodes < 3) throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        if (load.planners < 1
                || load.ordersPerNode < 1
                || load.replansPerNodePerS.stream().anyMatch(rate -> rate < 1)
                || load.measuredMs < 1)
            throw new IllegalArgumentException("the planners, the orders, the rate and the time must be at least 1");
        if (load.plannerLoops < 1 || load.plannerLoops > MAX_PLANNER_LOOPS)
            throw new IllegalArgumentException("a planner has from 1 to " + MAX_PLANNER_LOOPS + " loops");
        if (load.cycles < 0) throw new IllegalArgumentException("the cycles can't be fewer than 0");
        out.printf("A simulation of %s, with %s.%n", load, costs);
        Tuning tuning = Tuning.PRODUCTION.withEntryCache(ENTRY_CACHE_BYTES);
        UnaryOperator<Options> loops = options -> options.loops(load.plannerLoops);
        try (var timed = new TimedCluster(load.nodes, load.planners, load.ordersPerNode, costs, seed, loops, tuning)) {
            int shards = timed.cluster.openShards().length;
            var orders = new SkewedOrders(shards, shards, load.ordersPerNode, new SeededRandom(seed));
            for (TimedPlanner planner : timed.planners) planner.pickFrom(orders);
            new LatencySimulation(timed, out).run(load, new SeededRandom(seed));
        }
    }

    private void run(Load load, SeededRandom random) {
        out.println(
                "Packets are for each replan. The loops' busy time is given as the mean and the most, and then how many the planners have started.");
        out.println("The time in line is the mean, with the share of waits that were over 10 ms.");
        out.printf(
                ROW,
                "",
                "replans/s",
                "p50 ms",
                "p99 ms",
                "p99.9",
                "lost",
                "missed",
                "packets",
                "nodes",
                "planners",
                "loops",
                "cycles");
        timed.offer(load.nodes * load.replansPerNodePerS.getFirst() / 10.0);
        measure("a tenth", SECOND);
        timed.collectForEver();
        for (SimulatedProcess process : nodes) load.stalls.afflict(process, timed.world, random);
        for (SimulatedProcess process : planners) load.stalls.afflict(process, timed.world, random);
        for (int ratePerNode : load.replansPerNodePerS) {
            double rate = (double) load.nodes * ratePerNode;
            timed.offer(rate);
            measure("warm-up", WARM_UP_NS);
            if (load.cycles > 0) measureCycles(load.cycles, load.measuredMs * MS);
            else measureAroundABurst(rate, load.measuredMs * MS);
        }
    }

    private void measureCycles(int cycles, long stretchNs) {
        long goal = timed.cluster.fullCycles() + cycles;
        for (long left = (long) cycles * MAX_STRETCHES_PER_CYCLE; left > 0; left--) {
            out.println("  " + measure("steady", stretchNs));
            if (timed.cluster.fullCycles() >= goal) return;
        }
        out.println("The cycles have not ended.");
    }

    private void measureAroundABurst(double rate, long stretchNs) {
        out.println("  " + measure("steady", stretchNs));
        timed.offer(rate * BURST_FACTOR);
        measure("burst", BURST_NS);
        timed.offer(rate);
        measure("draining", BURST_NS);
        out.println("  " + measure("after", stretchNs));
    }

    /** Prints a row and its routing, and returns its packets by kind. */
    private String measure(String name, long durationNs) {
        var packets = new PacketCensus();
        timed.net.tapPackets(packets::count);
        var nodesBefore = busyNs(nodes);
        var plannersBefore = busyNs(planners);
        RoutingTotals routingBefore = RoutingTotals.of(timed);
        ReplanTimes times = timed.run(durationNs);
        CycleStatus cycle = timed.cluster.cycle();
        out.printf(
                ROW,
                name,
                String.format("%,.0f", times.done() * 1e9 / durationNs),
                String.format("%.2f", times.doneMs(50)),
                String.format("%.2f", times.doneMs(99)),
                String.format("%.2f", times.doneMs(99.9)),
                String.format("%.1f%%", 100.0 * times.conflicts() / times.done()),
                times.refused() + times.failed(),
                String.format("%.1f", (double) packets.total() / times.done()),
                busySince(nodesBefore, nodes, durationNs),
                busySince(plannersBefore, planners, durationNs),
                busyNs(planners).size(),
                cycle == null
                        ? ""
                        : String.format(
                                "%d, the last in %d ms; %s",
                                timed.cluster.fullCycles(), cycle.lastCycleMs(), cycle.phase()));
        out.println("  " + RoutingTotals.of(timed).since(routingBefore));
        return packets.forEachOf(times.done());
    }

    private static Map<SimulatedProcess, Long> busyNs(List<SimulatedProcess> processes) {
        Map<SimulatedProcess, Long> byLoop = new LinkedHashMap<>();
        for (SimulatedProcess process : processes)
            for (SimulatedProcess loop : process.loops()) byLoop.put(loop, loop.busyNs());
        return byLoop;
    }

    private static String busySince(
            Map<SimulatedProcess, Long> before, List<SimulatedProcess> processes, long durationNs) {
        var all = busyNs(processes).entrySet().stream()
                .mapToLong(loop -> loop.getValue() - before.getOrDefault(loop.getKey(), 0L))
                .summaryStatistics();
        return String.format("%.0f/%.0f%%", 100 * all.getAverage() / durationNs, 100.0 * all.getMax() / durationNs);
    }
}

package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.CycleStatus;
import java.io.PrintStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How long replans would take in a cluster of any size, on any network. It is a simulation: it has queues, turns and
 * batches, but no stalls of a machine, a disk or a JVM. docs/scaling.md says how well it predicts real runs.
 */
public final class LatencySimulation {
    private static final int ORDERS_PER_NODE = 1024;
    private static final long STEP_NS = 100 * MS;

    private final TimedCluster timed;
    private final List<SimulatedProcess> nodes;
    private final List<SimulatedProcess> planners;
    private final PrintStream out;

    /** @param measuredMs after a warm-up as long, and one at a tenth of the rate, for links, routes and blanks */
    public record Load(int nodes, int planners, int replansPerNodePerS, int measuredMs) {}

    private record Usage(long packets, long nodesBusyNs, long plannersBusyNs) {}

    private LatencySimulation(TimedCluster timed, PrintStream out) {
        this.timed = timed;
        this.out = out;
        nodes = timed.cluster.machines().stream()
                .map(machine -> Objects.requireNonNull(machine.process()))
                .toList();
        planners = timed.planners.stream().map(planner -> planner.process).toList();
    }

    /** Returns the measured replans. */
    public static ReplanTimes run(Load load, CostModel costs, long seed, PrintStream out) {
        if (load.nodes < 3) throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        if (load.planners < 1 || load.replansPerNodePerS < 1 || load.measuredMs < 1)
            throw new IllegalArgumentException("the planners, the rate and the time must be at least 1");
        out.printf("A simulation of %s, with %s.%n", load, costs);
        try (TimedCluster timed = new TimedCluster(load.nodes, load.planners, ORDERS_PER_NODE, costs, seed)) {
            return new LatencySimulation(timed, out).run(load);
        }
    }

    private ReplanTimes run(Load load) {
        double rate = (double) load.nodes * load.replansPerNodePerS;
        out.printf(
                "%-10s %10s %8s %8s %8s %7s %7s %8s %6s %8s  %s%n",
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
                "cycle");
        timed.offer(rate / 10);
        measure("a tenth", 10 * STEP_NS);
        timed.offer(rate);
        for (long leftNs = load.measuredMs * MS; leftNs > 0; leftNs -= STEP_NS) measure("warm-up", STEP_NS);
        return measure("measured", load.measuredMs * MS);
    }

    /** Packets are for each replan, and the loops are busy for the mean share of the time that is shown. */
    private ReplanTimes measure(String name, long durationNs) {
        Usage before = usage();
        ReplanTimes times = timed.run(durationNs);
        Usage after = usage();
        CycleStatus cycle = timed.cluster.cycle();
        out.printf(
                "%-10s %,10.0f %8.2f %8.2f %8.2f %6.1f%% %7d %8.1f %5.0f%% %7.0f%%  %s%n",
                name,
                times.done() * 1e9 / durationNs,
                times.doneMs(50),
                times.doneMs(99),
                times.doneMs(99.9),
                100.0 * times.conflicts() / times.done(),
                times.refused() + times.failed(),
                (after.packets - before.packets) / 2.0 / times.done(),
                100.0 * (after.nodesBusyNs - before.nodesBusyNs) / nodes.size() / durationNs,
                100.0 * (after.plannersBusyNs - before.plannersBusyNs) / planners.size() / durationNs,
                cycle == null ? "" : cycle.cycle() + " " + cycle.phase());
        return times;
    }

    private Usage usage() {
        Stream<SimulatedHost> hosts =
                Stream.concat(timed.cluster.machines().stream().map(Machine::host), timed.plannerHosts.stream());
        return new Usage(hosts.mapToLong(host -> host.traffic().packets()).sum(), busyNs(nodes), busyNs(planners));
    }

    private static long busyNs(List<SimulatedProcess> processes) {
        return processes.stream().mapToLong(SimulatedProcess::busyNs).sum();
    }
}

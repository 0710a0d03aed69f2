package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.ReplanWorkload;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.HostTraffic;
import io.driftwood.simulator.world.InvariantViolation;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.agrona.collections.LongArrayList;

/**
 * Counts what each node sends and receives in a cluster of any size, with production's settings, to show whether some
 * node's share grows with the cluster. Work costs no virtual time, so the times are the protocol's alone.
 */
public final class ScaleSimulation {
    /** Larchmont's: 833,000 replans a second on 400 nodes, from 120 planners. */
    private static final int REPLANS_PER_NODE_PER_SECOND = 2083;

    private static final int PLANNERS_PER_100_NODES = 30;
    private static final long LATENCY_NS = 400 * US;
    private static final Set<MessageType> OF_CYCLES = EnumSet.of(
            MessageType.CYCLE,
            MessageType.ROOTS,
            MessageType.REPORTED,
            MessageType.BARRIERS,
            MessageType.GATHER,
            MessageType.MARK,
            MessageType.MARK_ACK,
            MessageType.SHARD_MARK,
            MessageType.PACKED_MARK,
            MessageType.SHARD_MARK_ACK);

    private final World world = new World(null);
    private final int nodes;
    private final PrintStream out;
    private final SeededRandom random;
    private final SimulatedNetwork net;
    private final ShadowShards shadows;
    private final Cluster cluster;
    private final SimulatedOperator operator;
    private final Workload workload;

    private ScaleSimulation(int nodes, long seed, PrintStream out) {
        this.nodes = nodes;
        this.out = out;
        random = new SeededRandom(seed);
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(LATENCY_NS));
        shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, nodes);
        operator = new SimulatedOperator(cluster, net, random.split());
        workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
        world.allowEvents(Long.MAX_VALUE);
    }

    /** Returns whether nothing was violated. */
    public static boolean run(int nodes, long seed, PrintStream out) {
        if (nodes < 3) throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        ScaleSimulation scale = new ScaleSimulation(nodes, seed, out);
        try {
            scale.run();
        } finally {
            scale.cluster.close();
            scale.shadows.close();
        }
        InvariantViolation violation = scale.world.violation();
        if (violation == null) return true;
        out.printf("FAILED at %.1f s: %s: %s%n", violation.atNs() / 1e9, violation.kind(), violation.detail());
        if (violation.cause() != null) violation.cause().printStackTrace(out);
        return false;
    }

    private void run() {
        long formedNs = await(
                "the cluster does not form",
                250 * MS,
                () -> cluster.openShards().length >= nodes && cluster.isRepaired());
        out.printf(
                "%,d nodes formed in %.1f s. Counts are of both directions, and the busiest node is not the coordinator.%n",
                nodes, formedNs / 1e9);
        out.printf("%-44s %10s %10s %12s%n", "", "median", "busiest", "coordinator");
        world.runFor(3 * SECOND);
        measureIdle();
        ReplanWorkload planners = new ReplanWorkload(workload, Math.ceilDiv(nodes * PLANNERS_PER_100_NODES, 100));
        await("the planners cannot load", 100 * MS, planners::areReady);
        measureLoad(planners);
        measureCycle();
        row("connections made", new Meter(new long[nodes], HostTraffic::connections), 1);
        surviveFaults(planners);
        checkHeap();
    }

    private void measureIdle() {
        Meter packets = meter(HostTraffic::packets);
        Meter bytes = meter(HostTraffic::bytes);
        world.runFor(10 * SECOND);
        row("idle: packets a second", packets, 10);
        row("idle: kilobytes a second", bytes, 10_000);
    }

    private void measureLoad(ReplanWorkload planners) {
        // Gently at first, until every order has a plan and every planner has its stocks of blanks.
        planners.work(150L * nodes);
        world.runFor(400 * MS);
        planners.work((long) REPLANS_PER_NODE_PER_SECOND * nodes);
        world.runFor(40 * MS);
        Meter packets = meter(HostTraffic::packets);
        long before = planners.replans();
        world.runFor(60 * MS);
        row("full load: packets for each replan", packets, (double) (planners.replans() - before) / nodes);
        planners.work(0);
    }

    private void measureCycle() {
        collect();
        await("cycles do not rest", MS, () -> cycle().phase().equals("IDLE") && cycle().phaseMs() > 50);
        Meter messages =
                meter(traffic -> OF_CYCLES.stream().mapToLong(traffic::frames).sum());
        long before = cluster.fullCycles();
        collect();
        row("messages for each cycle", messages, (double) (cluster.fullCycles() - before));
        out.printf("A cycle over %,d objects took %,d ms.%n", shadows.objects().size(), cycle().lastCycleMs());
    }

    /** Under a light load: the coordinator is killed in a mark, and a tenth are cut off. */
    private void surviveFaults(ReplanWorkload planners) {
        planners.work(5L * nodes);
        operator.ask(AdminCommand.COLLECT, "");
        await("no mark begins", MS / 2, () -> cycle().phase().equals("MARK"));
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (coordinator == null) return;
        List<Machine> directory = cluster.membersOf(Refs.DIRECTORY);
        Set<SimulatedHost> side = cluster.machines().stream()
                .filter(machine -> !directory.contains(machine) && random.chance(10))
                .map(Machine::host)
                .collect(Collectors.toSet());
        coordinator.crash(true);
        Runnable heal = net.cut((from, to) -> side.contains(from) != side.contains(to));
        long before = planners.replans();
        world.runFor(5 * SECOND);
        long percent = 100 * (planners.replans() - before) / (25L * nodes);
        heal.run();
        coordinator.start();
        long repairedNs = await("the cluster does not repair itself", 250 * MS, cluster::isRepaired);
        planners.work(0);
        out.printf(
                "With the coordinator killed and %d nodes cut off for 5 s, %d%% of replans were done. Repair took %.1f s.%n",
                side.size(), percent, repairedNs / 1e9);
    }

    /** Checking each free would take too long, but one that was wrong leaves a dangling reference. */
    private void checkHeap() {
        await("a call never ends", 100 * MS, workload::isIdle);
        for (int cycle = 0; cycle < 3; cycle++) collect();
        int garbage = new Oracle(world, shadows, workload)
                .garbageButBlanks(new LongArrayList())
                .size();
        if (garbage > 0) world.fail("garbage outlived three complete cycles", garbage + " objects");
        if (world.violation() == null)
            out.println("Three cycles later all that is reachable is there, and no garbage is.");
    }

    private void collect() {
        long before = cluster.fullCycles();
        operator.ask(AdminCommand.COLLECT, "");
        await("a cycle does not complete", MS, () -> cluster.fullCycles() > before);
    }

    private CycleStatus cycle() {
        return Objects.requireNonNull(cluster.cycle(), "there is no coordinator");
    }

    /** Returns how long it took. */
    private long await(String complaint, long stepNs, BooleanSupplier goal) {
        long startNs = world.nowNs();
        while (world.violation() == null && !goal.getAsBoolean()) {
            if (world.nowNs() - startNs > 120 * SECOND) world.fail(complaint, "in two minutes");
            world.runFor(stepNs);
        }
        return world.nowNs() - startNs;
    }

    private record Meter(long[] atStart, ToLongFunction<HostTraffic> count) {}

    private Meter meter(ToLongFunction<HostTraffic> count) {
        return new Meter(
                cluster.machines().stream()
                        .map(machine -> machine.host().traffic())
                        .mapToLong(count)
                        .toArray(),
                count);
    }

    private void row(String name, Meter meter, double per) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        if (world.violation() != null || coordinator == null) return;
        long[] counts = meter(meter.count).atStart;
        Arrays.setAll(counts, i -> counts[i] - meter.atStart[i]);
        long ofCoordinator = counts[cluster.machines().indexOf(coordinator)];
        counts[cluster.machines().indexOf(coordinator)] = 0;
        Arrays.sort(counts);
        out.printf(
                "%-44s %,10.1f %,10.1f %,12.1f%n",
                name, counts[nodes / 2] / per, counts[nodes - 1] / per, ofCoordinator / per);
    }
}

package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.Options;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.InvariantViolation;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CycleStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster with production's settings and a cost for all its work, loaded with orders, and its planners. */
final class TimedCluster implements AutoCloseable {
    /** More nodes than this would fill a large machine's memory with their files. */
    private static final int MAX_UNCOMPRESSED_NODES = 100;

    private static final long COMPRESSION_PERIOD_NS = 100 * MS;

    final World world = new World(null);
    final Cluster cluster;
    final List<TimedPlanner> planners = new ArrayList<>();
    final List<SimulatedHost> plannerHosts = new ArrayList<>();
    final SimulatedNetwork net;
    private ReplanTimes times = new ReplanTimes();

    TimedCluster(int nodes, int plannerCount, int ordersPerNode, CostModel costs, long seed) {
        this(nodes, plannerCount, ordersPerNode, costs, seed, UnaryOperator.identity());
    }

    TimedCluster(
            int nodes,
            int plannerCount,
            int ordersPerNode,
            CostModel costs,
            long seed,
            UnaryOperator<Options> options) {
        this(nodes, plannerCount, ordersPerNode, costs, seed, options, Tuning.PRODUCTION);
    }

    TimedCluster(
            int nodes,
            int plannerCount,
            int ordersPerNode,
            CostModel costs,
            long seed,
            UnaryOperator<Options> options,
            Tuning base) {
        SeededRandom random = new SeededRandom(seed);
        net = new SimulatedNetwork(world, random.split(), costs);
        Tuning tuning = base.withSync(costs.syncNs());
        cluster = new Cluster(world, net, random.split(), tuning, new ShadowShards(world, tuning.collector()), nodes);
        world.allowEvents(Long.MAX_VALUE);
        if (nodes > MAX_UNCOMPRESSED_NODES) compressFilesForEver();
        await("the cluster does not form", () -> cluster.openShards().length >= nodes && cluster.isRepaired());
        run(3 * SECOND);

        int[] shards = cluster.openShards();
        for (int i = 0; i < plannerCount; i++) {
            SimulatedHost host = net.addHost("p" + (i + 1), Link.Role.PROGRAM);
            plannerHosts.add(host);
            planners.add(new TimedPlanner(
                    host.start(random),
                    random.split(),
                    options.apply(Options.seeds(cluster.seeds()).name(host.toString())),
                    costs,
                    shards,
                    i * shards.length / plannerCount,
                    ordersPerNode,
                    () -> times));
        }
        awaitAll(shards.length, page -> planners.get(page % plannerCount).makePage(page));
        for (TimedPlanner planner : planners) awaitAll(1, _ -> planner.findPages());
        awaitAll(shards.length, page -> planners.get(page % plannerCount).load(page));
    }

    private void compressFilesForEver() {
        for (Machine machine : cluster.machines()) machine.disk().compressIdleFiles();
        world.after(COMPRESSION_PERIOD_NS, this::compressFilesForEver);
    }

    Stream<ServerNode> runningNodes() {
        return cluster.machines().stream().map(Machine::node).flatMap(Stream::ofNullable);
    }

    /** At this rate in all, until the next call. */
    void offer(double replansPerS) {
        for (TimedPlanner planner : planners) planner.offer(replansPerS / planners.size());
    }

    /** Asks for a cycle, as an operator would. */
    void collect() {
        new SimulatedOperator(cluster, net, new SeededRandom(1)).ask(AdminCommand.COLLECT, "");
    }

    /** From now on each cycle is asked for soon after the last has ended. */
    void collectForEver() {
        askAgain(new SimulatedOperator(cluster, net, new SeededRandom(1)));
    }

    private void askAgain(SimulatedOperator operator) {
        CycleStatus cycle = cluster.cycle();
        if (cycle != null && cycle.phase().equals("IDLE")) operator.ask(AdminCommand.COLLECT, "");
        world.after(20 * MS, () -> askAgain(operator));
    }

    /** Returns what ended meanwhile. */
    ReplanTimes run(long durationNs) {
        times = new ReplanTimes();
        world.runFor(durationNs);
        InvariantViolation violation = world.violation();
        if (violation != null)
            throw new AssertionError(violation.kind() + ": " + violation.detail(), violation.cause());
        return times;
    }

    private void awaitAll(int count, IntFunction<CompletableFuture<?>> work) {
        var all =
                CompletableFuture.allOf(IntStream.range(0, count).mapToObj(work).toArray(CompletableFuture[]::new));
        await("the planners cannot load", all::isDone);
        all.join();
    }

    private void await(String complaint, BooleanSupplier goal) {
        for (long startNs = world.nowNs(); !goal.getAsBoolean(); run(10 * MS))
            if (world.nowNs() - startNs > 120 * SECOND) world.fail(complaint, "in two minutes");
    }

    @Override
    public void close() {
        cluster.close();
    }
}

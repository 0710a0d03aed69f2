package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.SteadyPlans;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Refs;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A scale model of a large cluster in which something is always restarting, with production's timers. A shard takes longer
 * to mark than the time between two restarts, a quarter of a percent of the heap becomes garbage in each second, and each
 * shard has room for 1.67 times its live data.
 */
public final class ChurnScene implements AutoCloseable {
    static final int ORDERS_PER_SHARD = 660;
    static final long SHARD_BYTES = 1725 << 10;
    static final long PLAN_LIFE_NS = 400 * SECOND;
    static final int SECONDS_BETWEEN_RESTARTS = 5;
    static final Tuning TUNING =
            Tuning.PRODUCTION.withSync(MS / 2).withSlowMarks(4 * MS).withShardCap(SHARD_BYTES);

    /** How long a cycle waits for a silent shard in a cluster of 400. */
    private static final long PATIENCE_NS = 6 * SECOND;

    private static final int SECONDS_PER_LINE = 50;

    final World world = new World(null);
    final Cluster cluster;
    final Workload workload;
    private final int nodes;
    private final ShadowShards shadows;
    private final Oracle oracle;
    private long cycles;

    ChurnScene(int nodes, Tuning tuning, long seed) {
        this.nodes = nodes;
        var random = new SeededRandom(seed);
        shadows = new ShadowShards(world, tuning.collector());
        var net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
        cluster = new Cluster(world, net, random.split(), tuning, shadows, nodes);
        workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
        oracle = new Oracle(world, shadows, workload);
    }

    /**
     * Restarts random nodes, and prints how the collector fares. Returns false if a promise was broken.
     *
     * @param traces whether to say in each second what the cycle waits for
     */
    public static boolean run(int nodes, int downSeconds, int seconds, long seed, boolean traces, PrintStream out) {
        if (nodes < 6 || downSeconds < 1 || seconds < 1)
            throw new IllegalArgumentException("restarts need at least 6 nodes, and times of at least a second");
        out.printf(
                "A simulation of %d nodes, of which one goes down for %d s in every %d.%n",
                nodes, downSeconds, SECONDS_BETWEEN_RESTARTS);
        try (var scene = new ChurnScene(nodes, TUNING.withEntryCache(2 << 20).withPatience(PATIENCE_NS), seed)) {
            scene.play(downSeconds, seconds, new SeededRandom(seed), traces, out);
            if (scene.world.violation() != null) out.println(scene.world.violation());
            return scene.world.violation() == null;
        }
    }

    private void play(int downSeconds, int seconds, SeededRandom random, boolean traces, PrintStream out) {
        SteadyPlans plans = start();
        List<Integer> cycleEnds = new ArrayList<>();
        long fullest = 0;
        for (int second = 1; second <= seconds && world.violation() == null; second++) {
            if (second % SECONDS_BETWEEN_RESTARTS == 1) {
                List<Machine> running = outsideTheDirectory();
                running.removeIf(machine -> machine.node() == null);
                if (!running.isEmpty()) restart(random.pick(running), downSeconds);
            }
            if (runASecond()) cycleEnds.add(second);
            fullest = Math.max(fullest, fullestBytes());
            if (traces) out.printf("%4d s: %s%n", second, describe());
            if (second % SECONDS_PER_LINE == 0 || second == seconds)
                out.printf(
                        "%4d s: full cycles ended at %s, a shard has been %d%% full, %,d replans done and %,d refused%n",
                        second,
                        cycleEnds,
                        100 * fullest / SHARD_BYTES,
                        plans.replans(),
                        plans.refusals().size());
        }
    }

    private String describe() {
        int[] shards = cluster.openShards();
        return "%d%% full; down: %s; of %d shards, leaderless: %s; %s"
                .formatted(
                        100 * fullestBytes() / SHARD_BYTES,
                        cluster.machines().stream()
                                .filter(machine -> machine.node() == null)
                                .toList(),
                        shards.length,
                        Arrays.stream(shards)
                                .filter(shard -> cluster.leaderOf(shard) == null)
                                .mapToObj(shard -> shard + " on " + cluster.membersOf(shard))
                                .toList(),
                        describe(cluster.cycle()));
    }

    private static String describe(@Nullable CycleStatus cycle) {
        if (cycle == null) return "no coordinator";
        return "%s cycle %d, %s, waiting for %s"
                .formatted(
                        cycle.boundary().isNone() ? "full" : "partial",
                        cycle.cycle(),
                        cycle.phase(),
                        Arrays.toString(cycle.waitingForShards()));
    }

    /** Loads the plans, and begins to replace them. */
    SteadyPlans start() {
        world.allowEvents(Long.MAX_VALUE);
        // To check each free would take too long. A wrong one leaves a dangling reference, which is found after its
        // cycle.
        shadows.watch(ShardObserver.NONE);
        shadows.compareSeldom();
        shadows.keepNoHistory();
        if (!world.runUntil(() -> cluster.openShards().length == nodes && cluster.isAtRest(), 60 * SECOND))
            throw new AssertionError("the cluster does not form: " + world.violation());
        SteadyPlans plans = new SteadyPlans(workload, ORDERS_PER_SHARD);
        if (!world.runUntil(plans::isLoaded, 25L * nodes * SECOND))
            throw new AssertionError("the plans are not loaded: " + plans.refusals() + " " + world.violation());
        plans.replan(PLAN_LIFE_NS);
        cycles = cluster.fullCycles();
        return plans;
    }

    /** Returns whether a full cycle ended in it. The heap has then been checked. */
    boolean runASecond() {
        world.runFor(SECOND);
        if (cluster.fullCycles() == cycles) return false;
        cycles = cluster.fullCycles();
        var _ = oracle.garbage(new LongArrayList());
        return true;
    }

    long fullestBytes() {
        return Arrays.stream(cluster.openShards())
                .mapToLong(shard ->
                        Objects.requireNonNull(shadows.shard(shard)).stats().bytes())
                .max()
                .orElseThrow();
    }

    List<Machine> outsideTheDirectory() {
        List<Machine> others = new ArrayList<>(cluster.machines());
        others.removeAll(cluster.membersOf(Refs.DIRECTORY));
        return others;
    }

    void restart(Machine machine, int downSeconds) {
        machine.crash(false);
        world.after(downSeconds * SECOND, machine::start);
    }

    @Override
    public void close() {
        cluster.close();
        shadows.close();
    }
}

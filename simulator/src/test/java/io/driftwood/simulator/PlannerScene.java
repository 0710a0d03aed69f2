package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.LongLivedPlans;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Three nodes with production's timers, and a planner whose plans fill one shard to a given part of its limit. */
final class PlannerScene implements AutoCloseable {
    static final long PLAN_LIFE_NS = 120 * SECOND;
    static final long SHARD_BYTES = 400 << 10;

    /** @param fill of the fullest shard, just before */
    record Expiry(long silentSeconds, double fill) {}

    final World world = new World(null);
    final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    final SimulatedNetwork net;
    final Cluster cluster;
    final Workload workload;
    final SimulatedOperator operator;
    final LongLivedPlans plans;
    final List<Expiry> expiries = new ArrayList<>();
    private final boolean pools;
    private final Map<Integer, Long> killedAtNs = new LinkedHashMap<>();

    /** @param room the fullest shard's limit, as a multiple of its live data */
    PlannerScene(long seed, double room) {
        this(seed, room, true);
    }

    PlannerScene(long seed, double room, boolean replans) {
        this(seed, room, replans, false);
    }

    /** @param pools whether a shard may take its neighbours' memory. Room and fill are then those of a whole node */
    PlannerScene(long seed, double room, boolean replans, boolean pools) {
        this.pools = pools;
        Tuning tuning = pools
                ? Tuning.PRODUCTION.withMemory(SHARD_BYTES)
                : Tuning.PRODUCTION.withMemory(3 * SHARD_BYTES).withShardCap(SHARD_BYTES);
        SeededRandom random = new SeededRandom(seed);
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
        world.allowEvents(Long.MAX_VALUE);
        cluster = new Cluster(world, net, random.split(), tuning, shadows, 3);
        workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
        operator = new SimulatedOperator(cluster, net, random.split());
        var _ = new Oracle(world, shadows, workload);
        assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
        plans = new LongLivedPlans(workload);
        for (; fill() < 1 / room; world.runFor(20 * MS)) plans.addPlan();
        if (replans) plans.replan(plans.plans(), PLAN_LIFE_NS);
        run(10);
    }

    private double fill() {
        long bytes = pools ? bytesOn(1) + bytesOn(2) + bytesOn(3) : bytesOn(LongLivedPlans.FULLEST_SHARD);
        return (double) bytes / SHARD_BYTES;
    }

    private long bytesOn(int shard) {
        return Objects.requireNonNull(shadows.shard(shard)).stats().bytes();
    }

    /** Starts a program, kills it, and returns its id. */
    int kill(int leaseMs) {
        List<SimulatedProgram> joined = new ArrayList<>();
        workload.launch(leaseMs, 5000, joined::add);
        assertTrue(world.runUntil(() -> !joined.isEmpty(), SECOND));
        joined.getFirst().die(true);
        killedAtNs.put(joined.getFirst().id(), world.nowNs());
        return joined.getFirst().id();
    }

    void run(int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            double fill = fill();
            world.runFor(100 * MS);
            assertNull(world.violation());
            for (int program : List.copyOf(killedAtNs.keySet())) {
                if (!cluster.hasExpired(program)) continue;
                long silentSeconds = (world.nowNs() - Objects.requireNonNull(killedAtNs.remove(program))) / SECOND;
                assertTrue(silentSeconds >= 30, "a silent program is safe for 30 s");
                expiries.add(new Expiry(silentSeconds, fill));
            }
        }
    }

    ClusterStatus status() {
        return Objects.requireNonNull(cluster.status());
    }

    @Override
    public void close() {
        cluster.close();
        shadows.close();
    }
}

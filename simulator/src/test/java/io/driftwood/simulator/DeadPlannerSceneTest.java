package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T3, with production's timers: programs that hold nothing die while plans are replaced every two minutes. */
class DeadPlannerSceneTest {
    private static final long PLAN_LIFE_NS = 120 * SECOND;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneDeathGetsNoAllocationRefused(long seed) {
        try (Scene scene = new Scene(seed, 1.64)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(240);
            assertEquals(0, scene.plans.refusals());
            assertEquals(1, scene.expiries.size());
            assertTrue(scene.expiries.getFirst().fill > 0.9, () -> "there was still room: " + scene.expiries);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShardTakesWhatItsNodesHaveToSpareBeforeAnyoneIsExpired(long seed) {
        try (Scene scene = new Scene(seed, 1.64, true, true)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(240);
            assertEquals(0, scene.plans.refusals());
            assertEquals(1, scene.expiries.size());
            assertTrue(scene.expiries.getFirst().fill > 0.85, () -> "there was still room: " + scene.expiries);
        }
    }

    /** One of these heaps runs short just after a death, when that program is safe whatever happens. */
    @ParameterizedTest
    @ValueSource(doubles = {3.7, 3.8, 4.2})
    void aDeathEveryTwoMinutesGetsNoAllocationRefused(double room) {
        try (Scene scene = new Scene(1, room)) {
            for (int death = 0; death < 6; death++) {
                scene.kill(Workload.DEFAULT_LEASE);
                scene.run(120);
            }
            assertEquals(0, scene.plans.refusals());
            assertTrue(scene.expiries.size() >= 3, scene.expiries::toString);
            assertTrue(scene.expiries.stream().allMatch(expiry -> expiry.fill > 0.8), scene.expiries::toString);
        }
    }

    @Test
    void aHeapWithRoomWaitsTenMinutesHoweverMuchIsAllocated() {
        try (Scene scene = new Scene(1, 2.5)) {
            scene.plans.replan(3, SECOND / 5); // a whole shard's worth in half a minute
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(598);
            assertEquals(List.of(), scene.expiries);
            scene.run(4);
            assertEquals(1, scene.expiries.size());
            assertEquals(0, scene.plans.refusals());
        }
    }

    @Test
    void aFullHeapStillWaitsThirtySeconds() {
        try (Scene scene = new Scene(1, 1.04)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(32);
            assertEquals(1, scene.expiries.size());
        }
    }

    @Test
    void aNearlyFullHeapThatNobodyAddsToGoesOnWaiting() {
        try (Scene scene = new Scene(1, 1.04, false)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(120);
            assertEquals(List.of(), scene.expiries);
            scene.plans.replan(scene.plans.plans(), PLAN_LIFE_NS);
            scene.run(5);
            assertEquals(1, scene.expiries.size());
            assertEquals(0, scene.plans.refusals());
        }
    }

    @Test
    void aShardThatRefusesLargeObjectsHasNoRoomThoughItDoesNotGrow() {
        try (Scene scene = new Scene(1, 1.25, false)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(60);
            assertEquals(List.of(), scene.expiries);
            scene.plans.allocate((int) Scene.SHARD_BYTES / 4);
            scene.run(3);
            assertEquals(1, scene.expiries.size());
        }
    }

    @Test
    void aLeaseThatWasAskedForIsHonouredAndItsCostIsTold() {
        try (Scene scene = new Scene(1, 1.64)) {
            int insistent = scene.kill(Workload.LONG_LEASE_MS);
            int ordinary = scene.kill(Workload.DEFAULT_LEASE);
            scene.run(200);
            assertTrue(scene.plans.refusals() > 0);
            assertEquals(List.of(), scene.expiries, "to expire the other would free nothing");
            String problems = scene.status().problems().toString();
            assertTrue(
                    problems.matches(
                            ".*program " + insistent + " [^,]*, and meanwhile the heap has grown by [23]\\d\\d KiB."
                                    + " Its lease ends after 10 min, and no sooner.*"),
                    problems);
            assertFalse(problems.contains("add nodes"), problems);

            scene.operator.ask(AdminCommand.EVICT, "" + insistent);
            scene.run(3);
            assertTrue(scene.cluster.hasExpired(ordinary));
            int refusals = scene.plans.refusals();
            scene.run(10);
            assertEquals(refusals, scene.plans.refusals());
        }
    }

    /** @param fill of the fullest shard, just before */
    private record Expiry(long silentSeconds, double fill) {}

    private static final class Scene implements AutoCloseable {
        private static final long SHARD_BYTES = 400 << 10;

        final World world = new World(null);
        final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        final Cluster cluster;
        final Workload workload;
        final SimulatedOperator operator;
        final LongLivedPlans plans;
        final List<Expiry> expiries = new ArrayList<>();
        private final boolean pools;
        private final Map<Integer, Long> killedAtNs = new LinkedHashMap<>();

        /** @param room the fullest shard's limit, as a multiple of its live data */
        Scene(long seed, double room) {
            this(seed, room, true);
        }

        Scene(long seed, double room, boolean replans) {
            this(seed, room, replans, false);
        }

        /** @param pools whether a shard may take its neighbours' memory. Room and fill are then those of a whole node */
        Scene(long seed, double room, boolean replans, boolean pools) {
            this.pools = pools;
            Tuning tuning = pools
                    ? Tuning.PRODUCTION.withMemory(SHARD_BYTES)
                    : Tuning.PRODUCTION.withMemory(3 * SHARD_BYTES).withShardCap(SHARD_BYTES);
            SeededRandom random = new SeededRandom(seed);
            SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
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
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With production's timers and in virtual time: how long does any call wait while one node is paused? */
@Slow
class PauseTest {
    @ParameterizedTest(name = "plans: {0}")
    @ValueSource(booleans = {false, true})
    void aMoveFollowsTheNewLeaderAtOnce(boolean plans) {
        long[] waitsMs = sortedWaitsMs(100, 400 * US, 10, plans);
        assertTrue(waitsMs[90] <= 450, Arrays.toString(waitsMs));
    }

    @Test
    void votesAreSeldomSplitWhenAnswersAreSlow() {
        long[] waitsMs = sortedWaitsMs(200, 20 * MS, 0, false);
        assertTrue(waitsMs[196] <= 580, Arrays.toString(waitsMs));
    }

    /** About one seed in fifty is over, so a change of schedule can make this pass or fail. Judge a fix by thousands of seeds. */
    @Test
    @KnownBug("many-trips")
    void deliveriesAndMovesAddLittleToASlowElection() {
        long[] waitsMs = WithPlans.WAITS_MS;
        assertTrue(waitsMs[196] <= 580, Arrays.toString(waitsMs));
    }

    /** The rest of the same waits' tail. */
    @Test
    void andFewWaitsAreFarOverThatMark() {
        long[] waitsMs = WithPlans.WAITS_MS;
        assertTrue(waitsMs[180] <= 530 && waitsMs[191] <= 580 && waitsMs[199] <= 1000, Arrays.toString(waitsMs));
    }

    /** The longest is a move behind another. One seed in about 300 is over, so a change of schedule can make this fail. */
    @Test
    void andNoneComesNearThePromisedSecond() {
        long[] waitsMs = WithPlans.WAITS_MS;
        assertTrue(waitsMs[199] <= 750, Arrays.toString(waitsMs));
    }

    private static final class WithPlans {
        static final long[] WAITS_MS = sortedWaitsMs(200, 20 * MS, 0, true);
    }

    /** One of the few calls that those allow to be over, made on purpose. */
    @Test
    @KnownBug("many-trips")
    void aMoveBehindAnotherAddsLittleToo() {
        for (long seed = 1; seed <= 10; seed++) {
            try (var scene = new ContentionScene(1, 20 * MS, seed)) {
                AsyncScope heap = scene.program.client.scope().async();
                Ref cell = scene.program.cells.getFirst();
                Objects.requireNonNull(Objects.requireNonNull(scene.cluster.leaderOf(2))
                                .process())
                        .pause();
                var both = CompletableFuture.allOf(
                        heap.migrate(cell, Place.onShard(2)), heap.migrate(cell, Place.onShard(3)));
                assertTrue(scene.world.runUntil(both::isDone, 580 * MS), "seed " + seed);
            }
        }
    }

    private static long[] sortedWaitsMs(int seeds, long latencyNs, int migratePercent, boolean plans) {
        WorkloadMix registers = new WorkloadMix(
                3, 2, 20 * MS, 0, 3, 0, 0, 0, List.of(1, 0, 0), List.of(1), 0, migratePercent, 2000, plans, false);
        return LongStream.range(0, seeds)
                .map(seed -> longestWaitNs(seed, latencyNs, registers) / MS)
                .sorted()
                .toArray();
    }

    private static long longestWaitNs(long seed, long latencyNs, WorkloadMix mix) {
        World world = new World(null);
        SeededRandom random = new SeededRandom(seed);
        SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(latencyNs));
        try (ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
                Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 5)) {
            Workload workload = new Workload(world, net, random.split(), cluster, shadows, mix);
            world.runFor(3 * SECOND + random.below(SECOND));
            workload.takeLongestCallNs();
            Objects.requireNonNull(random.pick(cluster.machines()).process()).pause();
            world.runFor(1100 * MS);
            workload.stop();
            world.runUntil(workload::isIdle, SECOND);
            long longestNs = workload.takeLongestCallNs();
            // Inspecting a plan takes one read after another, so some may begin later. None from before the stop may be
            // left.
            assertTrue(world.runUntil(workload::isIdle, SECOND), () -> "seed " + seed + workload.describe());
            long lateNs = workload.takeLongestCallNs();
            assertTrue(lateNs <= 450 * MS, "seed " + seed);
            assertNull(world.violation());
            return Math.max(longestNs, lateNs);
        }
    }
}

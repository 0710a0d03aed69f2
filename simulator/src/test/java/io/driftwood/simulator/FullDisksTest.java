package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.LongLivedPlans;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.StorageSettings;
import io.driftwood.testing.Slow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S9: something else fills every disk at once, and never gives any of it back. Nobody helps. */
@Slow
class FullDisksTest {
    private static final int SEEDS = Integer.getInteger("disks.seeds", 4);
    private static final WorkloadMix REGISTERS =
            new WorkloadMix(3, 2, 5 * MS, 0, 3, 0, 0, 0, List.of(1, 0, 0), List.of(1), 0, 10, 2000, true, false);

    @Test
    void theClusterGoesOn() {
        for (int seed = 0; seed < SEEDS; seed++) run(seed, false);
    }

    @Test
    void theClusterStartsOnFullDisksAfterAPowerCut() {
        for (int seed = 0; seed < SEEDS; seed++) run(seed, true);
    }

    /**
     * A load has just ended, or is going on, and the reserve holds little more than the objects: less than the slack and the
     * log would take, in segments of the size that suited the empty disk.
     */
    @ParameterizedTest
    @CsvSource({"300, false", "400, false", "480, false", "400, true", "480, true"})
    void plansAreReplacedOnDisksThatWereFilledBeforeTheReserveWasWhole(int plansBefore, boolean cutsPower) {
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            World world = new World(null);
            SeededRandom random = new SeededRandom(seed);
            SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(400 * US));
            Tuning tuning = Tuning.PRODUCTION.withStorage(new StorageSettings(128 << 10, 256, 256 << 10, 4 << 10));
            try (ShadowShards shadows = new ShadowShards(world, tuning.collector());
                    Cluster cluster = new Cluster(world, net, random.split(), tuning, shadows, 3)) {
                Workload workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
                assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
                LongLivedPlans plans = new LongLivedPlans(workload);
                for (; plans.plans() < plansBefore; world.runFor(500 * US)) plans.addPlan();
                for (Machine machine : cluster.machines()) {
                    assertTrue(world.runUntil(() -> machine.disk().bytesOf("reserve") > 1200L * plansBefore, SECOND));
                    machine.disk().fill();
                }
                if (cutsPower) {
                    world.runFor(100 * MS);
                    for (Machine machine : cluster.machines()) machine.crash(true);
                    cluster.machines().forEach(Machine::start);
                }
                plans.replan(plansBefore, 5 * SECOND);
                assertTrue(
                        world.runUntil(
                                () -> cluster.machines().stream().allMatch(FullDisksTest::hasLoggedTwiceItsDisk),
                                60 * SECOND),
                        () -> plans.lastRefusal() + cluster.describe());
                world.runFor(10 * SECOND);
                assertEquals(0, plans.refusals(), plans::lastRefusal);
                assertNull(world.violation());
            }
        }
    }

    private static void run(long seed, boolean cutsPower) {
        World world = new World(null);
        SeededRandom random = new SeededRandom(seed);
        SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(400 * US));
        try (ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
                Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 4)) {
            Workload workload = new Workload(world, net, random.split(), cluster, shadows, REGISTERS);
            world.runFor(4 * SECOND + random.below(SECOND));
            for (Machine machine : cluster.machines()) machine.disk().fill();
            if (cutsPower) {
                world.runFor(random.below(200 * MS));
                for (Machine machine : cluster.machines()) machine.crash(true);
                cluster.machines().forEach(Machine::start);
            }
            assertTrue(
                    world.runUntil(
                            () -> cluster.machines().stream().allMatch(FullDisksTest::hasLoggedTwiceItsDisk),
                            120 * SECOND),
                    () -> "seed " + seed + ": " + world.violation() + cluster.describe());
            workload.stop();
            assertTrue(world.runUntil(workload::isIdle, 10 * SECOND), () -> "seed " + seed + workload.describe());
            checkHistories(workload);
            assertNull(world.violation());
            assertTrue(world.runUntil(cluster::isRepaired, 10 * SECOND), cluster::describe);
        }
    }

    /** The search recurses once for each call, and these histories are long. */
    private static void checkHistories(Workload workload) {
        CompletableFuture.runAsync(workload::checkHistories, Thread.ofPlatform().stackSize(256 << 20)::start)
                .join();
    }

    /** Which it can't have done without trimming its log. */
    private static boolean hasLoggedTwiceItsDisk(Machine machine) {
        var storage = requireNonNull(machine.node()).logs().getFirst();
        return storage.writtenBytes() > 2 * storage.budget().limitBytes();
    }
}

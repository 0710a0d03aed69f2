package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.Ghosts;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.Habits;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.Dice;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.Weather;
import io.driftwood.simulator.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** With production's timers and in virtual time: how long does any call wait while one node is paused? */
class PauseTest {
    @Test
    void aMoveFollowsTheNewLeaderAtOnce() {
        long[] waitsMs = sortedWaitsMs(100, 400 * US, 10);
        assertTrue(waitsMs[90] <= 450, Arrays.toString(waitsMs));
    }

    @Test
    void votesAreSeldomSplitWhenAnswersAreSlow() {
        long[] waitsMs = sortedWaitsMs(200, 20 * MS, 0);
        assertTrue(waitsMs[196] <= 580, Arrays.toString(waitsMs));
    }

    private static long[] sortedWaitsMs(int seeds, long latencyNs, int migratePercent) {
        Habits registers =
                new Habits(3, 2, 20 * MS, 0, 3, 0, 0, 0, List.of(1, 0, 0), List.of(1), 0, migratePercent, 2000);
        return LongStream.range(0, seeds)
                .map(seed -> longestWaitNs(seed, latencyNs, registers) / MS)
                .sorted()
                .toArray();
    }

    private static long longestWaitNs(long seed, long latencyNs, Habits habits) {
        World world = new World(null);
        Dice dice = new Dice(seed);
        Net net = new Net(world, dice.split(), Weather.fair(latencyNs));
        try (Ghosts ghosts = new Ghosts(world, Tuning.PRODUCTION.collector());
                Cluster cluster = new Cluster(world, net, dice.split(), Tuning.PRODUCTION, ghosts, 5)) {
            Workload workload = new Workload(world, net, dice.split(), cluster, ghosts, habits);
            world.runFor(3 * SECOND + dice.below(SECOND));
            workload.takeLongestCallNs();
            Objects.requireNonNull(dice.pick(cluster.machines()).process()).pause();
            world.runFor(1100 * MS);
            workload.stop();
            assertTrue(world.runUntil(workload::isIdle, SECOND), () -> "seed " + seed + workload.describe());
            assertNull(world.violation());
            return workload.takeLongestCallNs();
        }
    }
}

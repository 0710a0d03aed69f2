package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.workload.SteadyPlans;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The {@link ChurnScene}, with restarts that take a second. */
@Slow
class ChurnSceneTest {
    private static final int NODES = 12;

    /** In that time the garbage would fill the room. */
    private static final int MAX_SECONDS_BETWEEN_FULL_CYCLES = 268;

    private final ChurnScene scene = new ChurnScene(NODES, ChurnScene.TUNING, 1);
    private final World world = scene.world;
    private final Cluster cluster = scene.cluster;
    private final Map<Integer, Long> killedAtNs = new TreeMap<>();

    /** Among 1,000 nodes the coordinator's turn would come once in half an hour or more. */
    private int coordinatorLifeSeconds = 300;

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void fullCyclesGoOnWhileNodesKeepRestarting() {
        play(600, true, false);
    }

    @Test
    void andWhileProgramsKeepDying() {
        play(600, false, true);
    }

    @Test
    void andWithBothThoughTheCoordinatorRestartsAsOftenAsAnyNode() {
        coordinatorLifeSeconds = 5 * NODES;
        play(600, true, true);
    }

    @Test
    void andThroughHalfAnHourOfBoth() {
        play(1800, true, true);
    }

    private void play(int seconds, boolean restartsNodes, boolean killsPrograms) {
        SteadyPlans plans = scene.start();
        assertTrue(ChurnScene.SHARD_BYTES < 1.68 * scene.fullestBytes(), "the scene has no more room than it says");
        for (int second = 0, cycleAt = 0; second < seconds; second++) {
            if (restartsNodes && second % 5 == 0) scene.restart(nextToRestart(second), 1);
            if (killsPrograms && second % 20 == 0) startAndKillAProgram();
            if (scene.runASecond()) cycleAt = second;
            assertNull(world.violation());
            assertEquals(0, plans.refusals().size(), "at " + second + " s: " + plans.refusals());
            assertTrue(second - cycleAt < MAX_SECONDS_BETWEEN_FULL_CYCLES, "no full cycle since " + cycleAt + " s");
            killedAtNs.values().removeIf(atNs -> world.nowNs() - atNs >= 30 * SECOND);
            assertTrue(
                    killedAtNs.keySet().stream().noneMatch(cluster::hasExpired), "a silent program is safe for 30 s");
        }
        double offered = (double) NODES * ChurnScene.ORDERS_PER_SHARD * seconds * SECOND / ChurnScene.PLAN_LIFE_NS;
        assertEquals(offered, (double) plans.replans(), offered / 20);
    }

    private Machine nextToRestart(int second) {
        if (second % coordinatorLifeSeconds == 0) return Objects.requireNonNull(cluster.leaderOf(Refs.DIRECTORY));
        List<Machine> others = scene.outsideTheDirectory();
        return others.get(second / 5 % others.size());
    }

    private void startAndKillAProgram() {
        scene.workload.launch(Workload.DEFAULT_LEASE, 5000, program -> {
            killedAtNs.put(program.id(), world.nowNs());
            world.after(0, () -> program.die(true));
        });
    }
}

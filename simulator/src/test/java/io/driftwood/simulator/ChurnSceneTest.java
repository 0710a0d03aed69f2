package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A scale model of a large cluster in which something is always restarting, with production's timers. A shard takes longer
 * to mark than the time between two restarts, a quarter of a percent of the heap becomes garbage in each second, and each
 * shard has room for 1.67 times its live data.
 */
@Slow
class ChurnSceneTest {
    private static final int NODES = 12;
    private static final int ORDERS_PER_SHARD = 660;
    private static final long SHARD_BYTES = 1725 << 10;
    private static final long PLAN_LIFE_NS = 400 * SECOND;

    /** In that time the garbage would fill the room. */
    private static final int MAX_SECONDS_BETWEEN_FULL_CYCLES = 268;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final Tuning tuning =
            Tuning.PRODUCTION.withSync(MS / 2).withSlowMarks(4 * MS).withShardCap(SHARD_BYTES);
    private final ShadowShards shadows = new ShadowShards(world, tuning.collector());
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final Cluster cluster = new Cluster(world, net, random.split(), tuning, shadows, NODES);
    private final Workload workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
    private final Oracle oracle = new Oracle(world, shadows, workload);
    private final Map<Integer, Long> killedAtNs = new TreeMap<>();

    /** Among 1,000 nodes the coordinator's turn would come once in half an hour or more. */
    private int coordinatorLifeSeconds = 300;

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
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
        SteadyPlans plans = load();
        plans.replan(PLAN_LIFE_NS);
        long cycles = cluster.fullCycles();
        for (int second = 0, cycleAt = 0; second < seconds; second++) {
            if (restartsNodes && second % 5 == 0) restart(nextToRestart(second));
            if (killsPrograms && second % 20 == 0) startAndKillAProgram();
            world.runFor(SECOND);
            if (cluster.fullCycles() > cycles) {
                cycles = cluster.fullCycles();
                cycleAt = second;
                var _ = oracle.garbage(new LongArrayList());
            }
            assertNull(world.violation());
            assertEquals(0, plans.refusals().size(), "at " + second + " s: " + plans.refusals());
            assertTrue(second - cycleAt < MAX_SECONDS_BETWEEN_FULL_CYCLES, "no full cycle since " + cycleAt + " s");
            killedAtNs.values().removeIf(atNs -> world.nowNs() - atNs >= 30 * SECOND);
            assertTrue(
                    killedAtNs.keySet().stream().noneMatch(cluster::hasExpired), "a silent program is safe for 30 s");
        }
        double offered = (double) NODES * ORDERS_PER_SHARD * seconds * SECOND / PLAN_LIFE_NS;
        assertEquals(offered, (double) plans.replans(), offered / 20);
    }

    private SteadyPlans load() {
        world.allowEvents(Long.MAX_VALUE);
        // To check each free would take too long. A wrong one leaves a dangling reference, which is found after its
        // cycle.
        shadows.watch(ShardObserver.NONE);
        shadows.compareSeldom();
        shadows.keepNoHistory();
        assertTrue(world.runUntil(() -> cluster.openShards().length == NODES && cluster.isAtRest(), 60 * SECOND));
        SteadyPlans plans = new SteadyPlans(workload, ORDERS_PER_SHARD);
        assertTrue(world.runUntil(plans::isLoaded, 300 * SECOND), () -> plans.refusals() + " " + world.violation());
        assertTrue(SHARD_BYTES < 1.68 * fullestBytes(), "the scene has no more room than it says");
        return plans;
    }

    private long fullestBytes() {
        return Arrays.stream(cluster.openShards())
                .mapToLong(shard ->
                        Objects.requireNonNull(shadows.shard(shard)).stats().bytes())
                .max()
                .orElseThrow();
    }

    private Machine nextToRestart(int second) {
        if (second % coordinatorLifeSeconds == 0) return Objects.requireNonNull(cluster.leaderOf(Refs.DIRECTORY));
        List<Machine> others = new ArrayList<>(cluster.machines());
        others.removeAll(cluster.membersOf(Refs.DIRECTORY));
        return others.get(second / 5 % others.size());
    }

    private void restart(Machine machine) {
        machine.crash(false);
        world.after(SECOND, machine::start);
    }

    private void startAndKillAProgram() {
        workload.launch(Workload.DEFAULT_LEASE, 5000, program -> {
            killedAtNs.put(program.id(), world.nowNs());
            world.after(0, () -> program.die(true));
        });
    }
}

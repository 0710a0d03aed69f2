package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.DeepGraph;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** G12 to G14, with production's settings and a millisecond each way. Hop by hop, each of these marks takes over 6 s. */
@Slow
class DeepGraphTest {
    private static final int LINKS = 20_000;

    @ParameterizedTest
    @EnumSource
    void aMarkTakesShortcutsAndKeepsNoGarbageByThem(DeepGraph.Shape shape) {
        try (Scene scene = new Scene(shape.name().hashCode())) {
            DeepGraph live = scene.build(shape, "live");
            scene.build(shape, "doomed").drop();

            scene.world.runFor(100 * MS);
            LongArrayList garbage = scene.oracle.garbageButBlanks(new LongArrayList());
            assertTrue(garbage.size() >= LINKS);
            live.startRelinking();
            for (int cycle = 0; cycle < 3; cycle++) {
                long cycleMs = scene.finishCycle();
                assertTrue(cycleMs < 2500, shape + " took " + cycleMs + " ms");
            }
            scene.assertGone(garbage);
            assertTrue(live.relinks() > 100);
        }
    }

    /** Each leader in turn, so one of them is the hub. */
    @ParameterizedTest
    @EnumSource
    void aLeaderThatDiesAmongTheProbesCostsOnlyTime(DeepGraph.Shape shape) {
        try (Scene scene = new Scene(shape.name().length())) {
            DeepGraph live = scene.build(shape, "live");
            scene.build(shape, "doomed").drop();
            scene.world.runFor(100 * MS);
            LongArrayList garbage = scene.oracle.garbageButBlanks(new LongArrayList());
            live.startRelinking();
            for (int shard : scene.cluster.openShards()) {
                assertTrue(scene.world.runUntil(scene::isAmongTheProbes, 300 * SECOND));
                Machine leader = requireNonNull(scene.cluster.leaderOf(shard));
                leader.crash(false);
                scene.finishCycle();
                leader.start();
                assertTrue(scene.world.runUntil(scene.cluster::isRepaired, 60 * SECOND));
            }
            scene.assertGone(garbage);
        }
    }

    private static final class Scene implements AutoCloseable {
        final World world = new World(null);
        final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        final Cluster cluster;
        final Workload workload;
        final Oracle oracle;

        Scene(long seed) {
            SeededRandom random = new SeededRandom(seed);
            SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
            world.allowEvents(Long.MAX_VALUE);
            cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 4);
            workload = new Workload(world, net, random.split(), cluster, shadows, WorkloadMix.NO_GAMES);
            oracle = new Oracle(world, shadows, workload);
            assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
        }

        DeepGraph build(DeepGraph.Shape shape, String root) {
            List<SimulatedProgram> joined = new ArrayList<>();
            workload.launch(Workload.LONG_LEASE_MS, 5000, joined::add);
            assertTrue(world.runUntil(() -> !joined.isEmpty(), SECOND));
            DeepGraph graph = new DeepGraph(joined.getFirst(), shape, root, cluster.openShards());
            graph.build(LINKS);
            assertTrue(world.runUntil(graph::isBuilt, 60 * SECOND), () -> "" + world.violation());
            return graph;
        }

        boolean isAmongTheProbes() {
            var cycle = cluster.cycle();
            return cycle != null && cycle.phase().equals("MARK") && cycle.phaseMs() >= 120 && cycle.phaseMs() < 200;
        }

        /** Returns how long it took. */
        long finishCycle() {
            long before = cluster.fullCycles();
            assertTrue(
                    world.runUntil(() -> cluster.fullCycles() > before && cluster.cycle() != null, 300 * SECOND),
                    () -> "" + world.violation());
            assertNull(world.violation());
            return requireNonNull(cluster.cycle()).lastCycleMs();
        }

        void assertGone(LongArrayList garbage) {
            garbage.removeIfLong(
                    ref -> !requireNonNull(shadows.shard(Refs.shard(ref))).contains(ref));
            assertEquals(0, garbage.size());
        }

        @Override
        public void close() {
            cluster.close();
            shadows.close();
        }
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One link is cut, between the coordinator and a shard's leader, under load. What status says of cycles must be so. */
@Slow
class CutLeaderStatusTest {
    private static final WorkloadMix REGISTERS =
            new WorkloadMix(3, 2, 20 * MS, 0, 3, 0, 0, 0, List.of(1, 0, 0), List.of(1), 0, 10, 2000, true, false);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void statusSaysWhetherCyclesAreCompleted(long seed) {
        World world = new World(null);
        SeededRandom random = new SeededRandom(seed);
        SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
        world.allowEvents(Long.MAX_VALUE);
        try (ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
                Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3)) {
            var _ = new Workload(world, net, random.split(), cluster, shadows, REGISTERS);
            world.runFor(5 * SECOND);
            SimulatedHost coordinator =
                    Objects.requireNonNull(cluster.leaderOf(Refs.DIRECTORY)).host();
            SimulatedHost leader = Objects.requireNonNull(cluster.leaderOf(2)).host();
            if (leader.equals(coordinator))
                leader = Objects.requireNonNull(cluster.leaderOf(3)).host();
            Set<SimulatedHost> ends = Set.of(coordinator, leader);
            net.cut((from, to) -> ends.contains(from) && ends.contains(to));
            world.runFor(6 * SECOND);

            long[] completedAtNs = {0};
            cluster.onCycle(_ -> completedAtNs[0] = world.nowNs());
            world.runFor(5 * SECOND);
            for (int look = 0; look < 100; look++) {
                world.runFor(97 * MS);
                String problems =
                        Objects.requireNonNull(cluster.status()).problems().toString();
                boolean stalled = world.nowNs() - completedAtNs[0] > 5 * SECOND;
                if (stalled) assertFalse(problems.contains("Cycles are going on"), problems);
                if (completedAtNs[0] == 0) assertTrue(problems.contains("No cycle has been completed"), problems);
                assertEquals(
                        List.of(),
                        List.of("has no leader", "recover").stream()
                                .filter(problems::contains)
                                .toList(),
                        problems);
            }
            assertNull(world.violation());
        }
    }
}

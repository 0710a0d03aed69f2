package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.testing.Slow;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Refs;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Among hundreds of machines, a few are always slow, or have just been. */
@Slow
class CrowdedMachinesTest {
    @Test
    void aNodeThatKeepsStallingCostsTimeButNoCall() {
        try (var timed = new TimedCluster(24, 2, 256, CostModel.ORDINARY, 1)) {
            timed.offer(8000);
            timed.run(SECOND);
            var slow = requireNonNull(timed.cluster.machines().getLast().process());
            new Stalls(20 * MS, 150 * MS).afflict(slow, timed.world, new SeededRandom(1));
            ReplanTimes times = timed.run(4 * SECOND);
            assertEquals(0, times.refused() + times.failed());
        }
    }

    /** As in a large cluster, where every heartbeat waits at a relay. */
    @Test
    void aSlowMachineLosesItsLeadThoughEveryHeartbeatTakesLong() {
        try (var timed = new TimedCluster(8, 1, 64, CostModel.TUNNEL, 1)) {
            timed.offer(500);
            Machine coordinator = requireNonNull(timed.cluster.leaderOf(Refs.DIRECTORY));
            int shard = timed.cluster.openShards()[7];
            Machine slow = requireNonNull(timed.cluster.leaderOf(shard));
            assertNotSame(coordinator, slow);
            coordinator.host().delayPackets(20 * MS);
            slow.host().delayPackets(15 * MS);
            timed.run(15 * SECOND);
            assertNotSame(slow, requireNonNull(timed.cluster.leaderOf(shard)));
        }
    }

    /** G10. */
    @Test
    void aShardIsHandedBackAfterItsMarkAndNotDuringIt() {
        Tuning slowMarks = Tuning.PRODUCTION.withSlowMarks(MS);
        CostModel longTurns = CostModel.ORDINARY.with(new CostModel.Overheads(4 * MS, 0, 0, 0));
        try (var timed = new TimedCluster(4, 1, 2048, longTurns, 1, UnaryOperator.identity(), slowMarks)) {
            int shard = timed.cluster.openShards()[3];
            Machine first = requireNonNull(timed.cluster.leaderOf(shard));
            assertNotSame(timed.cluster.leaderOf(Refs.DIRECTORY), first);
            first.stop(() -> {});
            timed.run(SECOND);
            first.start();
            timed.run(SECOND / 2);
            timed.collect();
            assertTrue(timed.world.runUntil(() -> phase(timed).equals("MARK"), 60 * SECOND));
            Machine standIn = timed.cluster.leaderOf(shard);
            long beganNs = timed.world.nowNs();
            assertNotSame(first, standIn);

            timed.world.runUntil(
                    () -> !phase(timed).equals("MARK") || timed.cluster.leaderOf(shard) != standIn, 60 * SECOND);
            assertSame(standIn, timed.cluster.leaderOf(shard));
            long markedNs = timed.world.nowNs() - beganNs;
            assertTrue(
                    markedNs > 2 * slowMarks.replication().steadyNs(), () -> "the mark took only " + markedNs + " ns");
            assertTrue(timed.world.runUntil(() -> timed.cluster.leaderOf(shard) == first, 60 * SECOND));
        }
    }

    private static String phase(TimedCluster timed) {
        CycleStatus cycle = timed.cluster.cycle();
        return cycle == null ? "" : cycle.phase();
    }
}

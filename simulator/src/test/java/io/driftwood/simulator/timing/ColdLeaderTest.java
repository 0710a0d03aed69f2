package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.Slow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Promise 13, at 70% of the highest rate. A JVM that has never led interprets that code at first, and then runs it with counters
 * for some seconds. Twice the cost gives the worst latencies that real nodes have shown (journal/returning-node.md).
 */
@Slow
class ColdLeaderTest {
    @ParameterizedTest(name = "{0} times the cost")
    @ValueSource(ints = {2, 3})
    void noCallFailsWhileItsCodeIsCompiled(int times) {
        try (var timed = new TimedCluster(4, 2, 4096, CostModel.ORDINARY.withWork(100 * US, 30 * US), 1)) {
            timed.offer(7700);
            timed.run(3 * SECOND);
            SimulatedHost cold = timed.cluster.machines().getLast().host();

            cold.makeRequestsCostlier(20);
            assertNoneFailed(timed.run(400 * MS));
            cold.makeRequestsCostlier(times);
            ReplanTimes slow = timed.run(3 * SECOND);
            assertNoneFailed(slow);
            assertTrue(slow.doneMs(99) > 400, "the leader falls as far behind as a real one");
            cold.makeRequestsCostlier(1);
            assertNoneFailed(timed.run(2 * SECOND));
        }
    }

    private static void assertNoneFailed(ReplanTimes times) {
        assertEquals(0, times.refused() + times.failed());
    }
}

package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.RouteStats;
import io.driftwood.simulator.timing.RoutingTotals.Line;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.Slow;
import org.junit.jupiter.api.Test;

@Slow
class RoutingMetricsTest {
    @Test
    void onAFastNetworkNothingIsRelayedOrWaits() {
        try (var timed = new TimedCluster(4, 1, 64, CostModel.ORDINARY, 1)) {
            timed.offer(1000);
            timed.run(SECOND);
            RoutingTotals before = RoutingTotals.of(timed);
            timed.run(SECOND);
            RoutingTotals after = RoutingTotals.of(timed);
            assertEquals(new RoutingTotals.Routes(4, 0, 0), after.ofPlanners());
            assertTrue(after.urgent().waits() > before.urgent().waits() + 1000);
            assertEquals(before.urgent().seconds(), after.urgent().seconds());
            assertEquals(before.planners().seconds(), after.planners().seconds());
        }
    }

    /** A wait is not to be dated from the loop's last flush, which on an idle loop is long ago. */
    @Test
    void theTimeThatALoopWasIdleIsNoWait() {
        try (var timed = new TimedCluster(4, 1, 64, CostModel.TUNNEL, 1)) {
            timed.offer(10);
            Line before = RoutingTotals.of(timed).planners();
            timed.run(3 * SECOND);
            Line after = RoutingTotals.of(timed).planners();
            assertEquals(before.longWaits(), after.longWaits());
            assertTrue(meanWaitMs(before, after) < 0.2, after.since(before));
        }
    }

    @Test
    void linksWaitWhenTheyOutnumberTheirTurns() {
        try (var timed = new TimedCluster(16, 1, 64, CostModel.TUNNEL, 1)) {
            timed.offer(6000);
            timed.run(200 * MS);
            Line before = RoutingTotals.of(timed).planners();
            timed.run(200 * MS);
            Line after = RoutingTotals.of(timed).planners();
            assertTrue(meanWaitMs(before, after) > 0.4, after.since(before));
        }
    }

    @Test
    void aDetourIsCountedAsItIsTakenAndAsItIsLeft() {
        try (var timed = new TimedCluster(4, 1, 64, CostModel.ORDINARY, 1)) {
            timed.offer(1000);
            SimulatedHost planner = timed.plannerHosts.getFirst();
            SimulatedHost node = timed.cluster.machines().getLast().host();
            Runnable heal = timed.net.cut((from, to) -> from == planner && to == node);
            timed.run(2 * SECOND);
            RouteStats during = timed.planners.getFirst().routeStats();
            assertEquals(1, during.relayedRoutes());
            assertEquals(1, during.routeChanges());
            heal.run();
            timed.run(3 * SECOND);
            RouteStats after = timed.planners.getFirst().routeStats();
            assertEquals(0, after.relayedRoutes());
            assertEquals(2, after.routeChanges());
        }
    }

    private static double meanWaitMs(Line before, Line after) {
        return 1e3 * (after.seconds() - before.seconds()) / (after.waits() - before.waits());
    }
}

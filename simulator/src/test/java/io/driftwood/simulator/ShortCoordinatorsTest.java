package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Q5. A program dies every 10 s, beside a heap that has room for four minutes of its garbage. */
@Slow
class ShortCoordinatorsTest {
    @Test
    void aFullCycleEndsThoughProgramsKeepDying() {
        play(false);
    }

    @Test
    void soOneDoesThoughNoCoordinatorLastsForALease() {
        play(true);
    }

    /** Here the deaths and the restarts come every 5 s, and the shortage shows only once there is no room to sit out a lease. */
    @Test
    void coordinatorsDoNotEachHopeAfreshUntilTheHeapIsFull() {
        try (PlannerScene scene = new PlannerScene(1, 1.5)) {
            for (int round = 0; round < 40 && scene.expiries.isEmpty(); round++) {
                scene.kill(Workload.DEFAULT_LEASE);
                restartCoordinator(scene);
                scene.run(5);
            }
            assertTrue(scene.expiries.getFirst().fill() < 0.95, scene.expiries::toString);
        }
    }

    private static void restartCoordinator(PlannerScene scene) {
        Machine coordinator = Objects.requireNonNull(scene.cluster.leaderOf(Refs.DIRECTORY));
        coordinator.stop(() -> scene.world.after(SECOND, coordinator::start));
    }

    private static void play(boolean restartsCoordinators) {
        try (PlannerScene scene = new PlannerScene(1, 3)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(10);
            long cycles = scene.cluster.fullCycles();
            for (int round = 0; round < 40 && scene.cluster.fullCycles() == cycles; round++) {
                scene.kill(Workload.DEFAULT_LEASE);
                if (restartsCoordinators) restartCoordinator(scene);
                scene.run(10);
            }
            assertTrue(scene.cluster.fullCycles() > cycles, "no full cycle in 400 s");
        }
    }
}

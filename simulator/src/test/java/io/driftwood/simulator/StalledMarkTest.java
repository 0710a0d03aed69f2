package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.MessageType;
import org.junit.jupiter.api.Test;

/** With production's timers and in virtual time, a mark whose messages are lost for a while. */
class StalledMarkTest {
    @Test
    void theWaitForLostMarksEarnsNoRest() {
        try (PlannerScene scene = new PlannerScene(1, 4)) {
            Runnable heal = scene.net.drop(frame -> frame.isOfKind(MessageType.SHARD_MARK));
            assertTrue(scene.world.runUntil(() -> hasMarkedFor(scene, 5000), 60 * SECOND));
            heal.run();
            long stalled = scene.cluster.fullCycles() + 1;
            assertTrue(scene.world.runUntil(() -> scene.cluster.fullCycles() == stalled, 2 * SECOND));
            assertTrue(scene.world.runUntil(() -> scene.cluster.fullCycles() > stalled, 5 * SECOND));
            assertNull(scene.world.violation());
        }
    }

    private static boolean hasMarkedFor(PlannerScene scene, long ms) {
        var cycle = requireNonNull(scene.cluster.cycle());
        return cycle.phase().equals("MARK") && cycle.phaseMs() >= ms;
    }
}

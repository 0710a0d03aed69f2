package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Q6. Programs keep dying until a cycle waits for them. One of those that it waits for is only cut off. */
@Slow
class WaitingCycleTest {
    private final PlannerScene scene = new PlannerScene(1, 3);

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void aProgramThatComesBackUnderTheNextCoordinatorKeepsItsObject() {
        for (int round = 0; round < 40; round++) {
            var process =
                    scene.net.addHost("sleeper-" + round, Link.Role.PROGRAM).start(new SeededRandom(round));
            var embedded = Driftwood.embed(Options.seeds(scene.cluster.seeds()), process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            AsyncScope scope = await(embedded.connected()).scope().async();
            Ref held = await(scope.allocate(Draft.of().longs(7)));
            SimulatedHost host = scene.net.host("sleeper-" + round + ":7000");
            Runnable heal = scene.net.cut((from, to) -> from == host || to == host);
            scene.run(10);
            var waiting = scene.status().cycle();
            if (!waiting.phase().equals("ROOTS") || !waiting.boundary().isNone()) continue;

            Machine coordinator = requireNonNull(scene.cluster.leaderOf(Refs.DIRECTORY));
            coordinator.stop(coordinator::start);
            scene.run(5);
            heal.run();
            scene.run(40);
            assertEquals(7, await(scope.getLong(held, 0)));
            return;
        }
        throw new AssertionError("no cycle waited");
    }

    private <T> T await(CompletableFuture<T> future) {
        scene.world.runUntil(future::isDone, 30 * SECOND);
        assertEquals(Future.State.SUCCESS, future.state(), future::toString);
        return future.join();
    }
}

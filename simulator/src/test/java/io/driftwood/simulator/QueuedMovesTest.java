package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.testing.KnownBug;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promise 7 for migrations of one object, on {@link PauseTest}'s slow network. */
class QueuedMovesTest {
    @Test
    void aMoveWaitsOnlyForTheElection() {
        assertDoneInASecond(1);
    }

    @Test
    @KnownBug("queued-moves")
    void soDoFiveAtOnce() {
        assertDoneInASecond(5);
    }

    private static void assertDoneInASecond(int moves) {
        try (var scene = new ContentionScene(1, 20 * MS, 1)) {
            AsyncScope heap = scene.program.client.scope().async();
            Ref cell = scene.program.cells.getFirst();
            requireNonNull(requireNonNull(scene.cluster.leaderOf(2)).process()).pause();
            var all = CompletableFuture.allOf(IntStream.rangeClosed(1, moves)
                    .mapToObj(i -> heap.migrate(cell, Place.onShard(1 + i % 3)))
                    .toArray(CompletableFuture[]::new));
            assertTrue(scene.world.runUntil(all::isDone, SECOND));
            all.join();
        }
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A1: a program's reads, beside thousands of its own writes to the same shard. Their deadline is 2 s. */
class BusySenderTest {
    private static final int IN_FLIGHT = 3000;

    @Test
    void aReadWaitsOnlyForThePlainWritesBeforeIt() {
        assertReadsAreQuick(false);
    }

    @Test
    void orForTheSends() {
        assertReadsAreQuick(true);
    }

    private static void assertReadsAreQuick(boolean sends) {
        try (var scene = new ContentionScene(1, 20 * MS, 1)) {
            AsyncScope held = scene.program.client.scope().async();
            Ref cell = scene.program.cells.getFirst();
            Ref channel = scene.await(held.openChannel(Place.onShard(1), 1_000_000));
            scene.new Calls(heap -> sends ? heap.send(channel, new byte[0]) : heap.setLong(cell, 0, 1))
                    .by(IN_FLIGHT, 0);
            Calls reads = scene.new Calls(heap -> heap.getLong(cell, 0)).atRate(10);
            scene.runFor(4);
            assertTrue(reads.percentileMs(50) < 500, reads::toString);
        }
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.KnownBug;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** G7: cycles beside a program that keeps cutting references to other shards. */
class BarrierQueueTest {
    private static final int FIELDS = 60;

    @Test
    void cyclesEndWhileWritesCutRemoteReferences() {
        assertCyclesEnd(Tuning.PRODUCTION);
    }

    @Test
    @KnownBug("small-queue-stops-cycles")
    void evenIfEachWriteCutsMoreThanTheQueueHolds() {
        assertCyclesEnd(Tuning.PRODUCTION.withBarrierQueue(10));
    }

    private static void assertCyclesEnd(Tuning tuning) {
        try (var scene = new ContentionScene(FIELDS, 5 * MS, 1, tuning)) {
            List<Ref> cells = scene.program.cells;
            Ref holder = scene.await(scene.program
                    .client
                    .scope()
                    .async()
                    .transact(tx -> completedFuture(
                            tx.create(Place.onShard(1), Draft.of().refs(cells.toArray(Ref[]::new))))));
            var turns = new AtomicInteger();
            var rotations = scene.new Calls(heap -> heap.transact(tx -> {
                int turn = turns.incrementAndGet();
                for (int field = 0; field < FIELDS; field++)
                    tx.setRef(holder, field, cells.get((field + turn) % FIELDS));
                return completedFuture(turn);
            }));
            rotations.by(1, 0);
            scene.world.runFor(SECOND);
            var cycles = new AtomicInteger();
            scene.cluster.onCycle(_ -> cycles.incrementAndGet());
            scene.runFor(20);

            assertTrue(rotations.done() > 100, rotations::toString);
            assertTrue(cycles.get() >= 2, () -> cycles + " cycles");
        }
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import io.driftwood.testing.Slow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X9: nobody starves, with a deadline that is about 50 times a transaction's length. */
@Slow
class ContentionTest {
    @Test
    void aSurveyOfManyObjectsGetsThroughShortWriters() {
        try (var scene = new ContentionScene(50)) {
            Calls surveys = scene.new Calls(heap -> scene.program.transact(heap, 50, false)).by(1, 200 * MS);
            Calls writes = scene.new Calls(heap -> scene.program.transact(heap, 2, true)).by(8, 0);
            scene.runFor(10);
            assertNoneFailed(surveys, writes);
        }
    }

    @Test
    void aSlowBodyGetsThroughPlainWrites() {
        try (var scene = new ContentionScene(1)) {
            Ref cell = scene.program.cells.getFirst();
            Calls slow = scene.new Calls(heap -> slowly(scene, scene.program, heap, () -> {})).by(1, 200 * MS);
            Calls adds = scene.new Calls(heap -> heap.getAndAdd(cell, 0, 1)).by(2, 0);
            scene.runFor(10);
            assertNoneFailed(slow, adds);
            assertEquals(slow.done() + adds.done(), valueOf(scene, cell));
        }
    }

    @ParameterizedTest(name = "by transactions: {0}")
    @ValueSource(booleans = {false, true})
    void aSlowBodyGetsThroughWritesOfANamedRoot(boolean inTransactions) {
        try (var scene = new ContentionScene(1)) {
            Calls slow = scene.new Calls(heap -> heap.transact(tx -> tx.getRootAsync("current")
                            .thenCompose(_ -> scene.sleep(50 * MS))
                            .thenRun(() -> tx.replaceRoot("current", tx.create(Draft.of())))))
                    .by(1, 200 * MS);
            Calls quick = scene.new Calls(heap -> inTransactions
                            ? heap.transact(tx -> tx.getRootAsync("current")
                                    .thenRun(() -> tx.replaceRoot("current", tx.create(Draft.of()))))
                            : heap.allocate(Draft.of()).thenCompose(made -> heap.replaceRoot("current", made)))
                    .by(2, 0);
            scene.runFor(10);
            assertNoneFailed(slow, quick);
        }
    }

    @Test
    void equalsAllGetTheirTurn() {
        try (var scene = new ContentionScene(4)) {
            Calls transfers = scene.new Calls(heap -> scene.program.transact(heap, 2, true)).by(8, 0);
            scene.runFor(30);
            assertNoneFailed(transfers);
        }
    }

    @Test
    void aPlainWriteGetsThroughClaimsThatNeverEnd() {
        try (var scene = new ContentionScene(1)) {
            Ref cell = scene.program.cells.getFirst();
            Calls slow = scene.new Calls(heap -> slowly(scene, scene.program, heap, () -> {})).by(32, 0);
            Calls adds = scene.new Calls(heap -> heap.getAndAdd(cell, 0, 1)).by(1, 100 * MS);
            scene.runFor(10);
            assertNoneFailed(adds);
            assertTrue(adds.percentileMs(100) < 350, adds::toString);
            assertTrue(slow.done() > 10, slow::toString);
        }
    }

    @Test
    void theClaimOfAPausedProgramLapses() {
        try (var scene = new ContentionScene(1)) {
            Program victim = scene.new Program("victim", 1);
            Calls others = scene.new Calls(heap -> scene.program.transact(heap, 1, true)).by(1, 0);
            var _ = slowly(scene, victim, victim.client.scope().async(), () -> {
                if (scene.hasClaims()) victim.process.pause();
            });
            assertTrue(scene.world.runUntil(victim.process::isPaused, 2 * SECOND));
            scene.runFor(2);
            assertNoneFailed(others);
            assertTrue(others.percentileMs(100) > 150, () -> "it had claimed nothing: " + others);
            assertTrue(others.percentileMs(100) < 600, others::toString);
        }
    }

    private static CompletableFuture<Void> slowly(
            ContentionScene scene, Program program, AsyncScope heap, Runnable onAttempt) {
        return heap.transact(tx -> {
            onAttempt.run();
            return program.visit(tx, program.cells, true).thenCompose(_ -> scene.sleep(50 * MS));
        });
    }

    private static long valueOf(ContentionScene scene, Ref cell) {
        return scene.await(scene.program.client.scope().async().getLong(cell, 0));
    }

    private static void assertNoneFailed(Calls... kinds) {
        for (Calls calls : kinds) assertEquals(0, calls.refused + calls.unknown, calls::toString);
    }
}

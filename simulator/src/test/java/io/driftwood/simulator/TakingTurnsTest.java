package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Scope;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X9: a transaction whose attempts take under 500 ms does not starve. There is no fault. */
class TakingTurnsTest {
    private final ContentionScene scene = new ContentionScene(2, MS, 1);

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void aSlowTransactionCommitsBesidePlainAddsToAnotherObject() {
        assertCommitsBesideAddsTo(1);
    }

    @Test
    void andBesideAddsToItsOwn() {
        assertCommitsBesideAddsTo(0);
    }

    @Test
    void evenIfTheirDeadlineIsOnlyASecond() {
        Calls adds = hastyAdds(1000);
        assertCommitsBeside(adds);
        assertEquals(0, adds.refused + adds.unknown, adds::toString);
    }

    @Test
    @KnownBug("starved-by-hasty-writes")
    void orShorterThanItsBody() {
        assertCommitsBeside(hastyAdds(200));
    }

    private Calls hastyAdds(long deadlineMs) {
        var hasty = scene.program.client.scope(Duration.ofMillis(deadlineMs)).async();
        return scene.new Calls(_ -> hasty.getAndAdd(scene.program.cells.getFirst(), 0, 1));
    }

    private void assertCommitsBesideAddsTo(int cell) {
        assertCommitsBeside(adds(cell));
    }

    private void assertCommitsBeside(Calls adds) {
        adds.atRate(100);
        Program program = scene.new Program("slow", 1);
        Calls slow = scene.new Calls(program, _ -> increment(program, 300 * MS, new AtomicInteger()));
        slow.once();
        scene.runFor(5);
        assertEquals(1, slow.done(), slow::toString);
    }

    @Test
    void thoseWhoQueueNeedOnlyAFewAttempts() {
        assertFewAttemptsBesideAddsTo(1);
    }

    @Test
    void soDoesOneThatLosesItsTurnToAPlainAdd() {
        assertFewAttemptsBesideAddsTo(0);
    }

    private void assertFewAttemptsBesideAddsTo(int cell) {
        List<AtomicInteger> attempts = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            Program program = scene.new Program("rival-" + i, 1);
            scene.new Calls(program, _ -> {
                        attempts.add(new AtomicInteger());
                        return increment(program, 120 * MS, attempts.getLast());
                    })
                    .by(1, 0);
        }
        for (int add = 0; add < 4; add++) {
            scene.world.runFor(3 * SECOND);
            adds(cell).once();
        }
        scene.runFor(6);
        int most = attempts.stream().mapToInt(AtomicInteger::get).max().orElseThrow();
        assertTrue(most <= 12, "a transaction made " + most + " attempts");
    }

    @Test
    void aStandingQueueAndAStreamOfPlainAddsBothGetThrough() {
        Calls adds = adds(0);
        adds.atRate(100);
        List<Calls> rivals = new ArrayList<>();
        for (int i = 0; i < 16; i++) {
            Program program = scene.new Program("rival-" + i, 1);
            rivals.add(scene.new Calls(program, _ -> increment(program, 20 * MS, new AtomicInteger())));
            rivals.getLast().by(1, 0);
        }
        scene.runFor(10);
        for (Calls rival : rivals)
            assertTrue(rival.done() >= 3 && rival.refused + rival.unknown == 0, rivals::toString);
        assertEquals(0, adds.refused + adds.unknown, adds::toString);
    }

    private Calls adds(int cell) {
        return scene.new Calls(heap -> heap.getAndAdd(scene.program.cells.get(cell), 0, 1));
    }

    /** Reads and sets the first cell, with the default deadline. */
    private CompletableFuture<Void> increment(Program program, long bodyNs, AtomicInteger attempts) {
        Scope scope = program.client.scope(Duration.ofSeconds(5));
        return scope.async()
                .transact(tx -> {
                    attempts.incrementAndGet();
                    return program.visit(tx, program.cells, true).thenCompose(_ -> scene.sleep(bodyNs));
                })
                .whenComplete((_, _) -> scope.close());
    }
}

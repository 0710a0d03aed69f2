package io.driftwood.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X9: one claimant's read overlaps the commit of the one before it. Virtual time counts only the trips that a turn takes. */
class HandOverTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void programsThatTakeTurnsAtACounterDoAboutAsMuchAsOne(int seed) {
        int alone = commitsBy(1, seed);
        int together = commitsBy(16, seed);
        assertTrue(together >= 0.94 * alone, together + " by many programs, and " + alone + " by one");
    }

    private static int commitsBy(int programs, int seed) {
        try (var scene = new ContentionScene(1, 5 * World.MS, seed)) {
            var all = IntStream.range(0, programs)
                    .mapToObj(i -> scene.new Program("program" + i, 1))
                    .toList();
            List<Calls> calls = all.stream()
                    .map(each -> scene.new Calls(each, heap -> each.transact(heap, 1, true)).by(1, 0))
                    .toList();
            scene.runFor(3);
            for (Calls each : calls) assertEquals(0, each.refused + each.unknown, each::toString);
            int done = calls.stream().mapToInt(Calls::done).sum();
            long counted = scene.await(scene.program.client.scope().async().getLong(scene.program.cells.getFirst(), 0));
            assertEquals(done, counted);
            return done;
        }
    }
}

package io.driftwood.simulator;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.testing.Slow;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Bugs that a seed showed. A change of schedule can make an open one pass with no fix: find it another seed then. */
@Slow
class FailingSeedsTest {
    @Test
    void cyclesEndThoughTheBarriersQueueIsSmall() throws InterruptedException {
        assertPasses(7005571);
    }

    @Test
    void aNodeWithASlowDiskCatchesUpUnderLoad() throws InterruptedException {
        assertPasses(21101114);
    }

    private static void assertPasses(int seed) throws InterruptedException {
        var runner = new SeedRunner(Set.of(Subject.OBJECTS), EnumSet.allOf(FaultKind.class), System.out);
        assertTrue(runner.explore(seed, 1, 1, 1));
    }
}

package io.driftwood.server.jvm;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.node.LoopCounts;
import io.driftwood.platform.MemoryBudget;
import org.junit.jupiter.api.Test;

class MemoryPlanTest {
    private static final long GIB = 1 << 30;

    @Test
    void onlyANodeWithItsOwnCoresAndMemoryToSpareStartsWithALargerHeap() {
        MemoryPlan roomy = MemoryPlan.forObjects(1L << 30, 8L << 30, 1, LoopCounts.ONE);
        assertEquals("-Xmx1000m -Xms480m -XX:SoftMaxHeapSize=480m", roomy.heapOptions(true));
        assertEquals("-Xmx1000m", roomy.heapOptions(false));
        MemoryPlan small = MemoryPlan.byDefault(1L << 30, 1, LoopCounts.ONE);
        assertEquals(small.heapOptions(false), small.heapOptions(true));
    }

    @Test
    void byDefaultAllThePartsFitAtOnceFromOneGibibyteUp() {
        long before = 0;
        for (long process = 1_000_000_000; process < 4096 * GIB; process += process / 10) {
            MemoryPlan plan = MemoryPlan.byDefault(process, 1, LoopCounts.ONE);
            assertTrue(plan.worstBytes() <= process, plan.toString());
            assertTrue(plan.objectBytes() > Math.max(before, process / 5), plan.toString());
            assertFalse(plan.isOvercommitted());
            before = plan.objectBytes();
        }
    }

    @Test
    void aLargeMachineGivesObjectsThreeQuartersAndPeersTheWholeBudget() {
        MemoryPlan plan = MemoryPlan.byDefault(64 * GIB, 1, LoopCounts.ONE);
        assertEquals(48 * GIB, plan.objectBytes());
        assertEquals(MemoryBudget.DEFAULT_BYTES, plan.budgetBytes());
    }

    @Test
    void anOperatorsFigureIsKeptAndTheBudgetShrinksOnlyIfItMust() {
        assertEquals(
                new MemoryPlan(4 * GIB, GIB, MemoryBudget.DEFAULT_BYTES, 1000 << 20),
                MemoryPlan.forObjects(GIB, 4 * GIB, 1, LoopCounts.ONE));
        MemoryPlan tight = MemoryPlan.forObjects(GIB / 4, GIB, 1, LoopCounts.ONE);
        assertTrue(tight.worstBytes() <= GIB && tight.objectBytes() == GIB / 4, tight.toString());
        assertTrue(MemoryPlan.forObjects(GIB * 3 / 4, GIB, 1, LoopCounts.ONE).isOvercommitted());
    }
}

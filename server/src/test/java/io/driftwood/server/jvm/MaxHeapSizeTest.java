package io.driftwood.server.jvm;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.node.LoopCounts;
import org.junit.jupiter.api.Test;

class MaxHeapSizeTest {
    private static final long GIB = 1 << 30;

    @Test
    void aSmallNodeKeepsTheTunedSize() {
        assertEquals("-Xmx1000m", MaxHeapSize.option(MaxHeapSize.bytes(GIB, 1, LoopCounts.ONE)));
    }

    @Test
    void itGrowsWithMemoryAndShardsAndFitsBesideTheDefaultMemory() {
        assertTrue(MaxHeapSize.bytes(GIB, 16, LoopCounts.ONE) > 2 * GIB);
        // By default --memory is three quarters of the machine.
        for (long memory = 6 * GIB; memory < 4096 * GIB; memory *= 2) {
            assertTrue(MaxHeapSize.bytes(memory, 1, LoopCounts.ONE) > memory / 16);
            assertTrue(MaxHeapSize.bytes(memory, 1, LoopCounts.ONE) < memory / 3);
        }
    }
}

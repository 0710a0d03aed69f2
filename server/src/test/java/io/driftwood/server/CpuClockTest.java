package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuClockTest {
    @Test
    void theKernelIsAskedOnlyWhenItsAnswerIsStale() {
        AtomicLong asked = new AtomicLong();
        CpuClock clock = new CpuClock(asked::incrementAndGet);
        for (long nowNs = 0; nowNs < 100 * CpuClock.STALE_NS; nowNs += 1_000) clock.at(nowNs);
        assertEquals(100, asked.get());
    }

    @Test
    void aSleepUsesNextToNone() throws InterruptedException {
        CpuClock clock = new CpuClock();
        long beforeNs = clock.at(System.nanoTime());
        Thread.sleep(500);
        assertTrue(clock.at(System.nanoTime()) - beforeNs < 250_000_000);
    }

    @Test
    void withoutTheKernelAllTimeCounts() {
        CpuClock clock = new CpuClock(() -> -1);
        long beforeNs = clock.at(1_000);
        assertEquals(9_000_000, clock.at(9_001_000) - beforeNs);
    }
}

package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class GcCountersTest {
    @Test
    void aSliceThatWaitedForACoreShowsHowLittleItUsed() {
        GcCounters counters = new GcCounters();
        counters.slice(0, 18_000_000, 900_000);
        assertEquals(18_000_000, counters.slices.everNs());
        assertEquals(900_000, counters.sliceCpu.everNs());
    }

    @Test
    void aRoughClockNeverPutsProcessorTimeAboveWallTime() {
        GcCounters counters = new GcCounters();
        counters.slice(0, 10_000, 200_000);
        assertEquals(10_000, counters.sliceCpu.everNs());
    }
}

package io.driftwood.server.jvm;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.ProcessStats;
import org.junit.jupiter.api.Test;

class SafepointsTest {
    /** A test's JVM lacks the options that open the counters to us. */
    @Test
    void hiddenCountersAreNotAPauseOfZero() {
        Safepoints safepoints = new Safepoints();
        safepoints.look(System.nanoTime());
        assertEquals(ProcessStats.UNKNOWN, safepoints.longestPauseNs());
        assertEquals(ProcessStats.UNKNOWN, safepoints.recentPauseNs(System.nanoTime()));
    }
}

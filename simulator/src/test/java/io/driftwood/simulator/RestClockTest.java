package io.driftwood.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import org.junit.jupiter.api.Test;

/** The check of clean outages excuses a rest that was due and was taken, and nothing else. The last cycle took a second. */
class RestClockTest {
    private static final OutageBoundary OUTAGE = new OutageBoundary(1, new int[] {2}, new int[0]);

    private final RestClock clock = new RestClock();

    private void watch(long cycle, String phase, OutageBoundary boundary, long fromMs, long toMs) {
        for (long ms = fromMs; ms <= toMs; ms += 20)
            clock.look(new CycleStatus(cycle, phase, ms, new int[0], new int[0], boundary, 1000));
    }

    private long restedMs() {
        return clock.restedNs() / 1_000_000;
    }

    @Test
    void onlyWhatWasSeenOfEachRest() {
        watch(2, "IDLE", OUTAGE, 3000, 3100);
        watch(3, "IDLE", OUTAGE, 4000, 4200);
        assertEquals(300, restedMs());
    }

    @Test
    void aCollectorThatNeverWakesHasFiveTimesItsCycle() {
        watch(2, "IDLE", OUTAGE, 0, 60_000);
        assertEquals(5000, restedMs());
    }

    @Test
    void aCycleThatIsStuckOrHasFailedHasNothing() {
        watch(2, "MARK", OUTAGE, 0, 4000);
        watch(2, "IDLE", OutageBoundary.NONE, 0, 4000);
        assertEquals(0, restedMs());
    }

    @Test
    void norHasATimeWithNoCoordinator() {
        watch(2, "IDLE", OUTAGE, 0, 0);
        clock.look(null);
        watch(2, "IDLE", OUTAGE, 4000, 4000);
        assertEquals(0, restedMs());
    }

    @Test
    void outsideAnOutageOnlyAFullCycleEarnsARest() {
        clock.look(new CycleStatus(2, "MARK", 0, new int[0], new int[0], OutageBoundary.NONE, 1000), 1);
        for (long cycle = 2; cycle <= 3; cycle++)
            for (long ms = 0; ms <= 100; ms += 20)
                clock.look(new CycleStatus(cycle, "IDLE", ms, new int[0], new int[0], OutageBoundary.NONE, 1000), 2);
        assertEquals(100, restedMs());
    }
}

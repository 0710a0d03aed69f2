package io.driftwood.gc.coordinator;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CyclePacerTest {
    private static final long MS = 1_000_000;

    private static boolean isDueAfter(long cycleMs, long rootsMs, long restMs) {
        CyclePacer pacer = new CyclePacer(CollectorSettings.DEFAULT);
        pacer.begun();
        pacer.onBarrierOn(Map.of(), 0);
        pacer.ended(List.of(), rootsMs * MS, 0, cycleMs * MS);
        return pacer.isDue(List.of(), (cycleMs + restMs) * MS);
    }

    @Test
    void markingEarnsARestAndWaitingForAProgramDoesNot() {
        assertFalse(isDueAfter(10_000, 50, 40_000));
        assertTrue(isDueAfter(10_000, 9_950, 2_000));
    }
}

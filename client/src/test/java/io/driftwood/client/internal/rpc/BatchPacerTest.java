package io.driftwood.client.internal.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final long UNSET = -1;

    private final BatchPacer pacer = new BatchPacer();

    @Test
    void aProgramWithFewCallsInFlightNeverWaits() {
        measure(50_000_000);
        pacer.sent(100);
        pacer.resolved(90);
        assertEquals(0, pacer.spacingNs(UNSET));
        assertEquals(0, pacer.spacingNs(1_000_000));
    }

    @Test
    void aProgramStaysBusyFromItsRepliesUntilItNextSends() {
        pacer.sent(100);
        pacer.resolved(100);
        assertTrue(pacer.wasBusy());
        pacer.sent(1);
        assertFalse(pacer.wasBusy());
    }

    @Test
    void aBusyOneWaitsAsItChoseOrElseOnlyWhileAnswersAreSlow() {
        pacer.sent(100);
        measure(50_000_000);
        assertEquals(400_000, pacer.spacingNs(UNSET));
        assertEquals(0, pacer.spacingNs(0));
        measure(300_000);
        assertEquals(0, pacer.spacingNs(UNSET));
        assertEquals(1_000_000, pacer.spacingNs(1_000_000));
    }

    private void measure(long roundTripNs) {
        for (int i = 0; i < 100; i++) pacer.measured(roundTripNs);
    }
}

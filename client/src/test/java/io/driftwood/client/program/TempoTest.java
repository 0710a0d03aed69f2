package io.driftwood.client.program;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TempoTest {
    private static final long UNSET = -1;

    private final Tempo tempo = new Tempo();

    @Test
    void aProgramWithFewCallsInFlightNeverWaits() {
        measure(50_000_000);
        tempo.sent(100);
        tempo.resolved(90);
        assertEquals(0, tempo.spacingNs(UNSET));
        assertEquals(0, tempo.spacingNs(1_000_000));
    }

    @Test
    void aBusyOneWaitsAsItChoseOrElseOnlyWhileAnswersAreSlow() {
        tempo.sent(100);
        measure(50_000_000);
        assertEquals(400_000, tempo.spacingNs(UNSET));
        assertEquals(0, tempo.spacingNs(0));
        measure(300_000);
        assertEquals(0, tempo.spacingNs(UNSET));
        assertEquals(1_000_000, tempo.spacingNs(1_000_000));
    }

    private void measure(long roundTripNs) {
        for (int i = 0; i < 100; i++) tempo.measured(roundTripNs);
    }
}

package io.driftwood.client.internal.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RequestsInFlightTest {
    private final RequestsInFlight inFlight = new RequestsInFlight();

    @Test
    void aProgramWithFewIsNotBusy() {
        inFlight.sent(100);
        assertTrue(inFlight.isBusy());
        inFlight.resolved(90);
        assertFalse(inFlight.isBusy());
    }

    @Test
    void aProgramWithFewNeverLingersHoweverSlowTheyAre() {
        inFlight.measured(1024, 5_000_000);
        inFlight.sent(32);
        assertEquals(0, inFlight.lingerNs(1));
    }

    @Test
    void loopsThatShareALoadLingerAsOneWould() {
        inFlight.measured(1024, 5_000_000);
        inFlight.sent(30);
        long shared = inFlight.lingerNs(2);
        inFlight.sent(30);
        assertEquals(inFlight.lingerNs(1), shared);
        assertTrue(shared > 0);
    }

    @Test
    void manyLingerForAQuarterOfTheirRoundTripUpToALimitThatOnlyALongOneRaises() {
        inFlight.sent(1000);
        inFlight.measured(1024, 200_000);
        assertEquals(50_000, inFlight.lingerNs(1));
        inFlight.measured(1024, 3_000_000);
        assertEquals(400_000, inFlight.lingerNs(1));
        inFlight.measured(1024, 4_800_000);
        assertEquals(600_000, inFlight.lingerNs(1));
        inFlight.measured(1024, 50_000_000);
        assertEquals(1_000_000, inFlight.lingerNs(1));
    }

    @Test
    void aProgramThatHasLatelyHeldLocksLingersLess() {
        inFlight.sent(1000);
        inFlight.measured(1024, 50_000_000);
        inFlight.heldLocks();
        inFlight.sent(1000);
        assertEquals(400_000, inFlight.lingerNs(1));
        inFlight.sent(1000);
        assertEquals(1_000_000, inFlight.lingerNs(1));
    }

    @Test
    void oneVerySlowAnswerHardlyLengthensTheLinger() {
        inFlight.sent(1000);
        inFlight.measured(1024, 200_000);
        inFlight.measured(1, 3_000_000_000L);
        assertTrue(inFlight.lingerNs(1) < 55_000);
    }
}

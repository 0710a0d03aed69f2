package io.driftwood.client.internal.rpc;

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
}

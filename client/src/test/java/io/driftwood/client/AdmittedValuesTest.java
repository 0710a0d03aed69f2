package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.driftwood.client.internal.routing.Way;
import io.driftwood.testing.KnownBug;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A map's waiting values and their requests draw on one share of the Java heap. */
class AdmittedValuesTest {
    private static final int VALUE_BYTES = 20_000;

    @Test
    @KnownBug("admitted-puts-refused")
    void thereIsRoomToSendEveryValueThatWasLetIn() {
        OpenCalls calls = new OpenCalls(null);
        calls.maxClientBytes = 128 << 20;
        int admitted = 0;
        while (calls.makeRoomForValue(2L * VALUE_BYTES, 1) != null) admitted++;
        for (int sent = 0; sent < admitted; sent++)
            assertNotNull(calls.makeRoom(VALUE_BYTES, () -> new Way(Set.of(), Set.of())), sent + " of " + admitted);
    }
}

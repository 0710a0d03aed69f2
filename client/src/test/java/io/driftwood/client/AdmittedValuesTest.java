package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.internal.routing.Way;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A map's waiting values and their requests draw on one share of the Java heap. */
class AdmittedValuesTest {
    private static final int VALUE_BYTES = 20_000;

    @Test
    void thereIsRoomToSendEveryValueThatWasLetIn() {
        for (int loops : new int[] {1, 16}) {
            OpenCalls calls = new OpenCalls(null);
            calls.maxClientBytes = 128 << 20;
            calls.maxBytes = calls.maxClientBytes / loops;
            int admitted = 0;
            for (long structure = 1; structure <= 10; structure++)
                while (calls.makeRoomForValue(2L * VALUE_BYTES, VALUE_BYTES, structure) != null) admitted++;
            assertTrue(admitted > 100, admitted + " were let in");
            for (int sent = 0; sent < admitted; sent++)
                assertNotNull(calls.makeRoom(VALUE_BYTES, () -> new Way(Set.of(), Set.of())), sent + " of " + admitted);
        }
    }
}

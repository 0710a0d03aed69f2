package io.driftwood.client.internal.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.Refs;
import org.junit.jupiter.api.Test;

class ForwardingCacheTest {
    @Test
    void theLatestAreKeptAndTheOldestDropped() {
        ForwardingCache hints = new ForwardingCache();
        int count = 3 * ForwardingCache.GENERATION + 5;
        for (int i = 0; i < count; i++) hints.put(Refs.of(1, i, 1), Refs.of(2, i, 1));
        for (int i = count - ForwardingCache.GENERATION; i < count; i++)
            assertEquals(Refs.of(2, i, 1), hints.locationOf(Refs.of(1, i, 1)));
        assertEquals(Refs.of(1, 0, 1), hints.locationOf(Refs.of(1, 0, 1)));

        long inOlder = Refs.of(1, count - 100, 1);
        hints.forget(inOlder);
        assertEquals(inOlder, hints.locationOf(inOlder));
    }
}

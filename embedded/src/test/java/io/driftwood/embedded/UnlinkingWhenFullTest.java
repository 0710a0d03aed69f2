package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** X5: a transaction that only unlinks commits on a full heap. */
@WithDriftwood(megabytes = 12)
@Timeout(300)
class UnlinkingWhenFullTest {
    private static final int KEYS = 400;

    @Immutable
    record Crate(long number) {
        static final Index<Crate, Long> BY_NUMBER = Index.of("number", Long.class, Crate::number);
    }

    @Test
    void keysOfAMapWithAnIndexAreRemoved(EmbeddedCluster cluster, Driftwood heap) {
        cluster.awaitSettled();
        Schema schema = Schema.declare(heap, Crate.class);
        try (Scope raw = heap.scope(Duration.ofSeconds(30));
                Scope hoard = heap.scope(Duration.ofMillis(500));
                var crates = HeapMap.open(schema, "crates", Long.class, Crate.class, Crate.BY_NUMBER)) {
            TypedScope scope = schema.in(raw);
            for (long key = 0; key < KEYS; key++) crates.put(scope, key, new Crate(key));
            cluster.awaitCollection();
            for (int bytes : new int[] {100_000, 4000, 200, 0})
                for (var shard : cluster.status().shards()) fill(hoard, shard.id(), bytes);

            for (long key = 0; key < KEYS; key++) crates.remove(scope, key);
            assertNull(crates.get(scope, 0L));
            assertEquals(0, crates.size(scope));
        }
    }

    /** A refusal waits for room until near its deadline, so that is short, and a slow machine may miss it. */
    private static void fill(Scope hoard, int shard, int bytes) {
        while (true) {
            try {
                hoard.allocate(Place.onShard(shard), Draft.of().bytes(new byte[bytes]));
            } catch (HeapFullException full) {
                return;
            } catch (RefusedException | OutcomeUnknownException slow) {
                // There may be room still.
            }
        }
    }
}

package io.driftwood.bench.peers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A comparison is only true if the peer's replan does all its work, and notices a wrong answer. */
@Timeout(60)
class KeyValueReplansTest {
    private static final int ORDERS = 10;
    private static final int VERSION_OFFSET = 6 * Long.BYTES;

    private final MapStore store = new MapStore();
    private final BatchingClient client;
    private final KeyValueReplans replans;

    KeyValueReplansTest() throws Exception {
        client = new BatchingClient(store, 2, 3);
        replans = new KeyValueReplans(client, ORDERS, 0.99);
        replans.load();
    }

    @Test
    void rivalsLeaveOnePlanForEachOrderAndOneVersionForEachWin() throws InterruptedException {
        long wins = 0;
        for (int round = 0; round < 20; round++) wins += replan(200);
        while (replans.isDeleting()) Thread.sleep(1);

        assertTrue(wins >= 20 && wins < 20 * 200, wins + " wins");
        assertEquals(7 * ORDERS, store.size());
        List<byte @Nullable []> orders =
                store.getAll(LongStream.range(0, ORDERS).boxed().toList());
        assertEquals(
                wins,
                orders.stream()
                        .mapToLong(order -> ByteBuffer.wrap(order).getLong(VERSION_OFFSET))
                        .sum());
    }

    @Test
    void aLostObjectFailsTheReplan() {
        store.entries.keySet().removeIf(key -> key >= ORDERS && KeyValueStore.partition(key) == 0);
        assertFails("has lost its plan");
    }

    @Test
    void aChangedObjectFailsTheReplan() {
        store.entries.forEach((key, value) -> value[0] ^= (byte) (key >= ORDERS ? 1 : 0));
        assertFails("is wrong");
    }

    private void assertFails(String reason) {
        String thrown =
                assertThrows(CompletionException.class, () -> replan(200)).toString();
        assertTrue(thrown.contains(reason), thrown);
    }

    private long replan(int atOnce) {
        List<CompletableFuture<Boolean>> attempts = new ArrayList<>();
        for (int i = 0; i < atOnce; i++) attempts.add(replans.replan());
        client.flush();
        return attempts.stream().filter(CompletableFuture::join).count();
    }

    /** It writes as the entry processors of Hazelcast and Ignite do. */
    private static final class MapStore implements KeyValueStore, KeyValueStore.Connection {
        final Map<Long, byte[]> entries = new HashMap<>();

        @Override
        public Connection connect(int partition) {
            return this;
        }

        @Override
        public synchronized long size() {
            return entries.size();
        }

        @Override
        public synchronized List<byte @Nullable []> getAll(List<Long> keys) {
            return keys.stream().map(entries::get).toList();
        }

        @Override
        public synchronized List<Boolean> write(Writes batch) {
            Map<Long, byte[]> results = new HashMap<>();
            EntryChange.of(batch).forEach((key, change) -> {
                byte[] result = EntryChange.apply(change, () -> entries.get(key), value -> {
                    if (value == null) entries.remove(key);
                    else entries.put(key, value);
                });
                results.put(key, result);
            });
            return EntryChange.outcomes(batch, key -> Objects.requireNonNull(results.get(key)));
        }
    }
}

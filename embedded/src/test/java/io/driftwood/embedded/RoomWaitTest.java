package io.driftwood.embedded;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A transaction waits for room, and ends when its program does (promise 6). */
class RoomWaitTest {
    private static final Duration DEADLINE = Duration.ofSeconds(8);

    @Test
    void itEndsWhenTheClientCloses() throws Exception {
        endsWith(ClosedException.class, (_, heap) -> heap.close());
    }

    @Test
    void itEndsWhenTheProgramExpires() throws Exception {
        endsWith(ExpiredException.class, EmbeddedCluster::expire);
    }

    /** It can't wait at the channel, since it has locks elsewhere. */
    @Test
    void oneOfTwoRoundsWaitsForRoomInAChannel() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 64)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Scope scope = heap.scope(Duration.ofSeconds(60));
            List<Integer> shards = heap.nodes().stream()
                    .flatMap(node -> node.shards().stream())
                    .toList();
            Ref order = scope.allocate(Place.onShard(shards.get(0)), Draft.of().longs(0));
            Ref outbox = scope.openChannel(Place.onShard(shards.get(1)), 1);
            scope.send(outbox, Draft.of().longs(1));

            CompletableFuture<Boolean> sent = scope.async().transact(tx -> {
                tx.setLong(order, 0, 1);
                tx.send(outbox, Draft.of().longs(2));
                return completedFuture(true);
            });
            Thread.sleep(600);
            assertTrue(scope.receive(outbox, DEADLINE).isPresent());
            assertTrue(sent.get());
        }
    }

    private void endsWith(Class<? extends DriftwoodException> expected, BiConsumer<EmbeddedCluster, Driftwood> end)
            throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(6, 32)) {
            Driftwood heap = cluster.connect();
            Scope scope = heap.scope(DEADLINE);
            List<Integer> shards = heap.nodes().stream()
                    .flatMap(node -> node.shards().stream())
                    .toList();
            Ref home = scope.allocate(Place.onShard(shards.get(0)), Draft.of().longs(0));
            Ref away = scope.allocate(Place.onShard(shards.get(1)), Draft.of().bytes(new byte[0]));
            fill(cluster.connect().scope(Duration.ofSeconds(4)), shards.get(1));

            CompletableFuture<Boolean> grown = scope.async().transact(tx -> {
                tx.setLong(home, 0, 1);
                tx.setBytes(away, 0, new byte[2_000_000]);
                return completedFuture(true);
            });
            Thread.sleep(600);
            assertFalse(grown.isDone(), "it waits for room");
            end.accept(cluster, heap);

            for (long ms = 0; ms < DEADLINE.toMillis() + 2000 && !grown.isDone(); ms += 100) Thread.sleep(100);
            assertTrue(grown.isDone(), "the transaction has not ended, 2 s after its deadline");
            assertInstanceOf(expected, grown.exceptionNow());
        }
    }

    private static void fill(Scope ballast, int shard) {
        assertThrows(HeapFullException.class, () -> {
            for (int i = 0; i < 1000; i++)
                ballast.allocate(Place.onShard(shard), Draft.of().bytes(new byte[200_000]));
        });
    }
}

package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A program fills a shard with objects that only it holds, and closes with messages in hand that would never fit there again. */
@Timeout(180)
class CloseOnAFullShardTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int MESSAGES = 8;

    @Test
    void theCloseEndsAndEveryMessageIsInTheChannel() throws InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 64)) {
            Driftwood heap = Driftwood.connect(cluster.options().stayOpenAtExit());
            Place place = Place.onShard(cluster.status().shards().getLast().id());
            Scope scope = heap.scope(PATIENCE);
            Ref channel = scope.openChannel(place, 1);
            scope.setRoot("channel", channel);
            for (int i = 0; i < MESSAGES; i++) sendAndTakeInHand(scope, channel);
            Scope filler = heap.scope();
            for (int round = 0; round < 2; round++) {
                cluster.awaitCollection();
                fill(filler, place);
            }

            Thread closer = Thread.startVirtualThread(new FutureTask<>(heap::close, true));
            boolean hasEnded = closer.join(Duration.ofSeconds(36));
            filler.close();
            closer.join();
            assertTrue(hasEnded, "the close ended only once the program had closed its scope");
            Scope next = cluster.connect().scope(PATIENCE);
            Ref same = requireNonNull(next.getRoot("channel"));
            for (int i = 0; i < MESSAGES; i++)
                assertEquals(
                        1_000_000,
                        next.receive(same, Duration.ZERO).orElseThrow().bytes().length);
            assertTrue(next.receive(same, Duration.ZERO).isEmpty());
        }
    }

    private static void sendAndTakeInHand(Scope scope, Ref channel) {
        scope.send(channel, Draft.of().refs(channel).bytes(new byte[1_000_000]));
        CompletableFuture<Void> taken = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> scope.receive(channel, PATIENCE, _ -> {
            taken.complete(null);
            return new CompletableFuture<Message>();
        })));
        taken.join();
    }

    private static void fill(Scope scope, Place place) {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                scope.allocate(place, Draft.of().bytes(new byte[50_000]));
            } catch (HeapFullException full) {
                return;
            } catch (DriftwoodException slow) {
                // A busy machine has missed the deadline.
            }
        }
    }
}

package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.Limit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Promise 15: once a sender has gone, others are served again. These share a token, and {@code TicketSharesTest} has those that do not. */
@WithDriftwood
class LeftBehindTest {
    @Test
    @KnownBug("left-behind")
    void aProgramThatHasGoneKeepsNobodyFromIssuingATicket(EmbeddedCluster cluster, Driftwood heap) {
        try (Driftwood greedy = cluster.connect();
                Scope scope = greedy.scope(Duration.ofSeconds(90))) {
            Ref object = scope.allocate(Place.onShard(1), Draft.of());
            LongStream.range(0, Limit.TICKETS.max())
                    .mapToObj(_ -> scope.async().issueTicket(object, Duration.ofHours(1)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Place.onShard(1), Draft.of());
            assertDoesNotThrow(() -> scope.issueTicket(object, Duration.ofMinutes(1)));
        }
    }
}

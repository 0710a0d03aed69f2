package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LeaseEndedException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ReleaseOrderTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** A release waits for credit, and a commit that holds locks elsewhere does not (A1). */
    @Test
    void anAcknowledgementNeverOvertakesItsRelease() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(3, 32)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Scope scope = heap.scope(PATIENCE);
            Ref jobs = scope.openChannel(Place.onShard(1), 10);
            Ref total = scope.allocate(Place.onShard(2), Draft.of().longs(0));
            scope.send(jobs, new byte[1]);
            var lease = scope.lease(jobs, PATIENCE, PATIENCE).orElseThrow();

            var leader = cluster.node(cluster.status().shards().getFirst().leader());
            leader.pause();
            var usesUpCredit =
                    scope.async().allocate(Place.onShard(1), Draft.of().bytes(new byte[1_500_000]));
            // The sleeps only let the commit get ahead. The answer must be the same however long anything takes.
            Thread.sleep(30);
            lease.map(message -> message.bytes().length).release();
            CompletableFuture<Boolean> commit = scope.async().transact(tx -> {
                tx.setLong(total, 0, 1);
                // This makes the first shard its home.
                tx.replaceRoot("total", total);
                tx.acknowledge(lease);
                return CompletableFuture.completedFuture(true);
            });
            Thread.sleep(150);
            leader.resume();

            assertThrows(LeaseEndedException.class, () -> heap.await(commit));
            heap.await(usesUpCredit);
            assertEquals(0, scope.getLong(total, 0));
            assertEquals(2, scope.lease(jobs, PATIENCE, PATIENCE).orElseThrow().attempt());
        }
    }
}

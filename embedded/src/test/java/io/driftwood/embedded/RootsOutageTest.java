package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Promise 6, for a map that is wholly on a healthy shard while the roots' shard has no majority. */
@Timeout(180)
class RootsOutageTest {
    private static final int ROOTS_SHARD = 1;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Crate(long weight) {}

    /** Only the last step asserts, since no other failure may pass for the known one. */
    @Test
    @KnownBug("tester-record-9")
    void aNamedMapOnAnotherShardGoesOn() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(6, 32)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Schema schema = Schema.declare(heap, Crate.class);
            TypedScope scope = schema.in(heap.scope(PATIENCE));
            ClusterStatus status = cluster.status();
            List<Integer> victims = nodesOf(status, ROOTS_SHARD).subList(0, 2);
            var byRef = Stream.generate(() -> HeapMap.create(schema, String.class, Crate.class))
                    // New objects go to three shards at a time, and move on by one after some thousands.
                    .limit(30_000)
                    .filter(map -> nodesOf(status, map.ref().homeShard()).stream()
                                    .filter(victims::contains)
                                    .count()
                            < 2)
                    .findFirst()
                    .orElseThrow();
            scope.raw().setRoot("crates", byRef.ref());
            var named = HeapMap.open(schema, "crates", String.class, Crate.class);
            named.put(scope, "A1", new Crate(1));

            victims.forEach(node -> cluster.node(node).kill());
            requireNonNull(byRef.get(scope, "A1"));
            assertDoesNotThrow(() -> named.containsKey(schema.scope(), "A1"));
        }
    }

    private static List<Integer> nodesOf(ClusterStatus status, int shard) {
        return status.shards().stream()
                .filter(group -> group.id() == shard)
                .flatMap(group -> group.members().stream())
                .map(ClusterStatus.Member::node)
                .toList();
    }
}

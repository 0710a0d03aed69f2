package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Promise 6, for a map that is wholly on a healthy shard while the roots' shard has no majority. */
@Timeout(180)
class RootsOutageTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Crate(long weight) {}

    @Test
    void aNamedMapOnAnotherShardGoesOn() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(6, 32)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Schema schema = Schema.declare(heap, Crate.class);
            TypedScope scope = schema.in(heap.scope(PATIENCE));
            ClusterStatus status = cluster.status();
            List<Integer> victims = nodesOf(status, heap.rootShard()).subList(0, 2);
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
            // The recall of another root must not leave this one's users in need of the roots' shard.
            HeapMap.open(schema, "others", String.class, Crate.class).close();
            scope.raw().removeRoot("others");

            victims.forEach(node -> cluster.node(node).kill());
            requireNonNull(byRef.get(scope, "A1"));
            assertTrue(named.containsKey(schema.scope(), "A1"));
            named.put(scope, "A2", new Crate(2));
            scope.update(tx -> named.put(tx, "A3", requireNonNull(named.get(tx, "A2"))));
            assertEquals(new Crate(2), named.get(scope, "A3"));
        }
    }

    @Test
    void aRemovalThatCannotTellEveryShardIsRefusedAndDeletesNothing() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(6, 32)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Schema schema = Schema.declare(heap, Crate.class);
            TypedScope scope = schema.in(heap.scope(PATIENCE));
            var named = HeapMap.open(schema, "crates", String.class, Crate.class);
            ClusterStatus status = cluster.status();
            List<Integer> spared = nodesOf(status, heap.rootShard()).subList(0, 2);
            List<Integer> victims = status.shards().stream()
                    .map(group -> nodesOf(status, group.id()).stream()
                            .filter(node -> !spared.contains(node))
                            .toList())
                    .filter(nodes -> nodes.size() >= 2)
                    .findFirst()
                    .orElseThrow()
                    .subList(0, 2);

            victims.forEach(node -> cluster.node(node).pause());
            assertThrows(RefusedException.class, () -> {
                try {
                    heap.scope(Duration.ofSeconds(3)).removeRoot("crates");
                } catch (OutcomeUnknownException unknown) {
                    heap.await(unknown.outcome());
                }
            });
            victims.forEach(node -> cluster.node(node).resume());

            named.put(scope, "A1", new Crate(1));
            assertEquals(new Crate(1), named.get(scope, "A1"));
            scope.raw().removeRoot("crates");
            assertThrows(ClosedException.class, () -> named.get(scope, "A1"));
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

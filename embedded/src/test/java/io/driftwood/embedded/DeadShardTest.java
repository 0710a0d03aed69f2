package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Place;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.ClusterStatus.Group;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Promise 6. A shard that has no majority stops nothing that another could do as well. */
@Timeout(180)
class DeadShardTest {
    record Scan(long id) {}

    @Test
    void aPreferenceForItGivesWayAndListsGoOnGrowing() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start(6, 64)) {
            cluster.awaitSettled();
            Driftwood heap = cluster.connect();
            Schema schema = Schema.declare(heap, Scan.class);
            List<Group> shards = cluster.status().shards();
            Group roots = shards.stream()
                    .filter(shard -> shard.id() == heap.rootShard())
                    .findFirst()
                    .orElseThrow();
            List<Group> doomed =
                    shards.stream().filter(shard -> !overlap(shard, roots)).toList();
            cluster.node(doomed.getFirst().nodes()[0]).kill();
            cluster.node(doomed.getFirst().nodes()[1]).kill();
            for (Group dead : doomed)
                assertThrows(
                        DriftwoodException.class,
                        () -> heap.scope(Duration.ofSeconds(3)).allocate(Place.onShard(dead.id()), Draft.of()));

            TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(20)));
            int dead = doomed.getFirst().id();
            assertNotEquals(
                    dead,
                    scope.raw().allocate(Place.preferShard(dead), Draft.of()).homeShard());
            HeapList<Scan> list = HeapList.create(schema, Scan.class, 0, 1);
            for (int id = 0; id < 20; id++) assertEquals(id, list.add(scope, new Scan(id)));
        }
    }

    private static boolean overlap(Group one, Group other) {
        return Arrays.stream(one.nodes())
                .anyMatch(node -> Arrays.stream(other.nodes()).anyMatch(each -> each == node));
    }
}

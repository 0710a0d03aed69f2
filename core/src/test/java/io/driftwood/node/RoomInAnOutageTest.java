package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A shard gets a member on a node whose memory has all been given to shards that are down. It must still have room. */
class RoomInAnOutageTest {
    private static final int NODES = 9;

    private final TestCluster cluster = TestCluster.of(NODES);
    private final ClusterMap first = cluster.node("n1").map();

    /** The nodes of each three that share their shards. The lowest is preferred for a new member. */
    private final List<List<Integer>> trios = first.shards().stream()
            .map(shard -> Arrays.stream(shard.nodes()).sorted().boxed().toList())
            .distinct()
            .sorted(Comparator.comparing(List::getFirst))
            .toList();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void whenADeadMemberIsReplaced() {
        kill(trios.get(0).subList(0, 2));
        kill(trios.get(2).subList(0, 1));
        cluster.run(60_000 * MS);
        assertEachThatIsLedHasRoom(6);
    }

    private void assertEachThatIsLedHasRoom(int count) {
        var led = cluster.status().shards().stream()
                .filter(shard -> shard.leader() != 0)
                .toList();
        assertEquals(count, led.size());
        ClusterMap map = cluster.node(cluster.coordinator()).map();
        for (var shard : led)
            assertTrue(
                    shard.limitBytes() >= first.shards().getFirst().limitBytes() / 4,
                    shard.id() + " has " + shard.limitBytes());
        for (var node : map.nodes()) {
            long limits = map.shards().stream()
                    .filter(shard -> shard.isOn(node.id()))
                    .mapToLong(ShardEntry::limitBytes)
                    .sum();
            assertTrue(limits <= node.memoryLimitBytes());
        }
    }

    private void kill(List<Integer> nodes) {
        nodes.stream().map(cluster::addressOf).toList().forEach(cluster::kill);
    }
}

package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.Fullness;
import io.driftwood.wire.Refs;
import org.junit.jupiter.api.Test;

/** When shards that near their cap bring more shards. */
class GrowthTest {
    private static final int NODES = 12;
    private static final long CAP_BYTES = 100 << 20;

    private final ObedientCluster cluster = new ObedientCluster();

    GrowthTest() {
        cluster.settings = cluster.settings.withShardCapBytes(CAP_BYTES);
        cluster.join(NODES).settle();
    }

    @Test
    void itWaitsForANodeThatIsAwaySoThatNodesKeepToTheirTrios() {
        cluster.down.put(5, Liveness.SUSPECT);
        assertEquals(NODES, shardsWhenFilledTo(80));
        cluster.down.clear();
        assertEquals(2 * NODES, shardsWhenFilledTo(80));
        assertEquals(2, cluster.partners().getMax());
    }

    @Test
    void butNotUntilShardsAreFull() {
        cluster.down.put(5, Liveness.SUSPECT);
        assertTrue(shardsWhenFilledTo(90) > NODES);
    }

    @Test
    void aNodeThatMissedARoundBringsNoOther() {
        for (int node = 4; node <= NODES; node++) {
            cluster.down.clear();
            cluster.down.put(node, Liveness.SUSPECT);
            shardsWhenFilledTo(90);
        }
        cluster.down.clear();
        assertEquals(2 * NODES, shardsWhenFilledTo(90));
    }

    private int shardsWhenFilledTo(int percent) {
        for (int shard = 1; shard <= NODES; shard++) cluster.bytes.put(shard, CAP_BYTES * percent / 100);
        return cluster.settle().map.shards().size();
    }

    @Test
    void shardsWithNoFreeSlotAreFullAndAreGivenCompany() {
        ObedientCluster small = new ObedientCluster().join(3).settle();
        for (int shard = 1; shard <= 3; shard++) {
            small.bytes.put(shard, 24L * Refs.MAX_SLOTS);
            small.objects.put(shard, (long) Refs.MAX_SLOTS);
        }
        assertEquals(6, small.settle().map.shards().size());
        assertEquals(Fullness.FULL, small.map.shards().getFirst().fullness());
    }
}

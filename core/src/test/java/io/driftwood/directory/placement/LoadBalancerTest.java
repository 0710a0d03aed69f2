package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for old objects, which are too small for any member to move for memory's sake. */
class LoadBalancerTest {
    private static ObedientCluster busy(int nodes, int shardsPerNode, long perSecond) {
        ObedientCluster cluster = new ObedientCluster();
        cluster.settings = cluster.settings.withShardsPerNode(shardsPerNode);
        for (ShardEntry shard : cluster.join(nodes).settle().map.shards()) {
            cluster.bytes.put(shard.id(), 10L << 20);
            cluster.rates.put(shard.id(), perSecond);
        }
        return cluster.settle();
    }

    private static int peak(ObedientCluster cluster) {
        return cluster.each(node -> cluster.on(node)
                        .mapToLong(shard -> cluster.requestsPerSecond(shard.id()) / (shard.nodes()[0] == node ? 1 : 2))
                        .sum())
                .getMax();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 30})
    void doublingRelievesTheBusiestNode(int nodes) {
        ObedientCluster cluster = busy(nodes, 1, 10_000);
        assertEquals(0, cluster.copies, "an even load moves nothing");
        assertEquals(20_000, peak(cluster));
        cluster.join(nodes).settle().assertEven();
        assertTrue(peak(cluster) <= 15_000, "the busiest has " + peak(cluster));
    }

    @Test
    void newNodesLeadBusyShardsIfEachNodeLeadsSeveral() {
        ObedientCluster cluster = busy(3, 4, 10_000);
        cluster.join(3).settle().assertEven();
        assertTrue(peak(cluster) <= 55_000, "the busiest has " + peak(cluster) + ", and had 80,000");
        assertTrue(cluster.map.shards().stream().anyMatch(shard -> shard.id() <= 12 && shard.nodes()[0] > 3));
    }

    @Test
    void aLightLoadMovesNothing() {
        assertEquals(0, busy(3, 1, 2000).join(3).settle().copies);
    }

    @Test
    void thePlannerComesToRestWhateverTheSizesAndRates() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 1000; run++) {
            ObedientCluster cluster = new ObedientCluster();
            for (int round = 0; round < 3; round++) {
                cluster.memory = random.nextLong(1, 5) << 30;
                for (ShardEntry shard :
                        cluster.join(random.nextInt(3, 5)).settle().map.shards()) {
                    cluster.bytes.put(shard.id(), random.nextLong(1 + shard.limitBytes() / random.nextInt(1, 4)));
                    cluster.rates.put(shard.id(), random.nextLong(3) * random.nextLong(30_000));
                }
                cluster.settle();
            }
        }
    }
}

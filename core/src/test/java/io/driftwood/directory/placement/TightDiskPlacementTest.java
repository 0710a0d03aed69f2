package io.driftwood.directory.placement;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S9: disks that would hold a member, though it takes them over two fifths. */
class TightDiskPlacementTest {
    private static final long MB = 1 << 20;

    private final ObedientCluster cluster = new ObedientCluster();

    private void found(int nodes) {
        cluster.settings = cluster.settings.withShardsPerNode(1);
        cluster.join(nodes).settle();
    }

    private ShardEntry shard() {
        return requireNonNull(cluster.map.shard(1));
    }

    private int[] spares() {
        return IntStream.rangeClosed(1, cluster.map.nodes().size())
                .filter(node -> !shard().isOn(node))
                .toArray();
    }

    private void addThirdHost(long diskBytes) {
        cluster.hosts = node -> "h" + Math.max(node, 2);
        found(3);
        for (ShardEntry shard : cluster.map.shards()) cluster.bytes.put(shard.id(), 40 * MB);
        cluster.disks.put(4, diskBytes);
        cluster.join(1).settle();
    }

    @Test
    void everyShardSpreadsToAThirdHostThatCanHoldIt() {
        addThirdHost(260 * MB);
        cluster.assertApart(3);
    }

    @Test
    void aThirdHostIsSentNothingThatItIsSureToRefuse() {
        addThirdHost(150 * MB);
        assertEquals(
                80 * MB,
                cluster.on(4).mapToLong(shard -> cluster.bytes(shard.id())).sum());
    }

    @Test
    void aLostZoneIsRepairedOntoATightDisk() {
        cluster.zones = node -> "z" + node;
        found(4);
        cluster.bytes.put(1, 110 * MB);
        cluster.disks.put(spares()[0], 270 * MB);
        cluster.down.put(1, Liveness.DEAD);
        assertTrue(shard().isOn(1));
        cluster.settle();
        assertFalse(shard().isOn(1));
    }

    @Test
    void aNodeWithTooLittleMemoryShedsOntoATightDisk() {
        found(4);
        cluster.bytes.put(1, 110 * MB);
        cluster.disks.put(spares()[0], 270 * MB);
        int small = shard().nodes()[2];
        List<NodeEntry> nodes = new ArrayList<>(cluster.map.nodes());
        nodes.replaceAll(
                node -> node.id() == small ? new NodeEntry(small, node.address(), node.site(), 64 * MB) : node);
        cluster.map = cluster.map.withNodes(nodes, nodes.size());
        cluster.settle();
        assertFalse(shard().isOn(small));
    }

    @Test
    void aRefusedMemberMovesToATightDiskAndNotBack() {
        found(4);
        cluster.bytes.put(1, 110 * MB);
        int full = shard().nodes()[2];
        int spare = spares()[0];
        cluster.disks.put(full, 225 * MB);
        cluster.disks.put(spare, 270 * MB);
        cluster.refusing.add(full);
        cluster.settle();
        assertTrue(shard().isOn(spare));
        cluster.refusing.add(spare);
        assertEquals(0, cluster.settle().copies);
    }
}

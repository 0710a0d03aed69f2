package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that has started is ready only when the next may be stopped. */
class ReadinessTest {
    private static final long GRACE_NS = TestCluster.SETTINGS.graceNs();

    /** By what the members are, and not by what anybody has heard. */
    private static List<Integer> shortGroups(TestCluster cluster, ClusterMap map) {
        List<Integer> groups = new ArrayList<>(List.of(0));
        map.shards().stream().filter(ClusterMap.ShardEntry::open).forEach(shard -> groups.add(shard.id()));
        groups.removeIf(group -> cluster.nodes().stream()
                        .map(node -> node.member(group))
                        .filter(member -> member != null
                                && (member.role() == MemberStatus.Role.LEADER
                                        || member.role() == MemberStatus.Role.FOLLOWER))
                        .count()
                >= 3);
        return groups;
    }

    @Test
    void notWhileShardsThatItHadAreBeingCopiedElsewhere() {
        try (TestCluster cluster = TestCluster.of(9)) {
            String renewed = cluster.addressOf(9);
            cluster.losesRelayedFrames = true;
            for (int holder : List.of(7, 8)) {
                for (int other = 1; other <= 6; other++) {
                    String address = cluster.addressOf(other);
                    if (!address.equals(cluster.coordinator())) cluster.cut(cluster.addressOf(holder), address);
                }
            }
            cluster.destroy(renewed);
            cluster.run(GRACE_NS + 2000 * MS);
            ServerNode node = cluster.start(renewed);
            for (int step = 0; step < 300; step++) {
                cluster.run(10 * MS);
                assertFalse(node.health().ready());
            }
            assertFalse(shortGroups(cluster, node.map()).isEmpty());
            assertTrue(node.health().healthy());
            String why = node.health().problems().toString();
            assertTrue(why.contains("a voter is missing from shard"), why);
            cluster.heal();
            cluster.await("ready", () -> node.health().ready());
            assertEquals(List.of(), shortGroups(cluster, node.map()));
        }
    }

    @Test
    void aRollingRestartNeverFindsAGroupShortWhateverEachNodeComesBackWith() {
        for (int size : List.of(3, 4, 7)) {
            try (TestCluster cluster = TestCluster.of(size)) {
                for (int turn = 0; turn < 3 * size; turn++) {
                    String address = "n" + (1 + turn % size);
                    if (cluster.random.nextBoolean()) cluster.destroy(address);
                    else cluster.kill(address);
                    cluster.run(List.of(0L, GRACE_NS - 50 * MS, GRACE_NS + 50 * MS, GRACE_NS + 400 * MS)
                            .get(cluster.random.nextInt(4)));
                    ServerNode node = cluster.start(address);
                    cluster.await("ready", () -> node.health().ready());
                    assertEquals(List.of(), shortGroups(cluster, node.map()), size + " nodes, turn " + turn);
                }
            }
        }
    }

    @Test
    void aFailureMakesOnlyThoseUnreadyThatStartDuringIt() {
        try (TestCluster cluster = TestCluster.of(9)) {
            String down = cluster.addressOf(9);
            String restarted = cluster.addressOf(6);
            cluster.kill(down);
            cluster.run(TestCluster.SETTINGS.silenceNs(9));
            cluster.kill(restarted);
            ServerNode node = cluster.start(restarted);
            cluster.run(GRACE_NS / 3);
            for (ServerNode each : cluster.nodes())
                assertEquals(each != node, each.health().ready());
            cluster.start(down);
            cluster.await("ready", () -> node.health().ready());
        }
    }
}

package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * The cluster grows while a node is away, and the power fails. A hasty operator forces the directory before every node is
 * up, and is cut off in mid-command. No disk is lost, so no shard may be, and no cycle may begin without one.
 */
class ForcedDirectoryFuzzTest {
    private static final int MAX_NODES = 12;

    @Test
    void noShardIsLostOrLeftOutOfACycle() {
        int forced = 0;
        for (int seed = Integer.getInteger("from", 0); seed < Integer.getInteger("seeds", 40); seed++) {
            try (TestCluster cluster = new TestCluster(seed)) {
                if (new Story(cluster).play() > 0) forced++;
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        }
        assertTrue(forced > 10, "the directory was forced in " + forced + " stories");
    }

    private static final class Story {
        private final TestCluster cluster;
        private final List<String> up = new ArrayList<>();
        private final List<String> down = new ArrayList<>();
        private final Set<Integer> opened = new TreeSet<>();
        private int nodes;

        Story(TestCluster cluster) {
            this.cluster = cluster;
        }

        /** Returns the directory's epoch. */
        int play() {
            grow(cluster.random.nextInt(3, 6));
            cluster.awaitSettled(nodes);
            stop(pick(up));
            grow(cluster.random.nextInt(1, 5));
            run(cluster.random.nextInt(8000));
            List.copyOf(up).forEach(this::stop);
            start(down.getFirst());
            grow(1);
            for (int round = cluster.random.nextInt(1, 4); round > 0; round--) forceInHaste();

            List.copyOf(down).forEach(this::start);
            cluster.heal();
            run(10_000);
            for (int tries = 0;
                    tries < 3 && cluster.nodes().stream().allMatch(node -> node.status() == null);
                    tries++) {
                force(pick(up));
                run(5000);
            }
            ClusterMap map = cluster.node(cluster.coordinator()).map();
            assertTrue(openShards(map).containsAll(opened), opened + " opened, and the map has " + openShards(map));
            for (ServerNode node : cluster.nodes())
                assertEquals(map.shards().size(), node.map().shards().size());
            for (int shard : opened) assertTrue(copies(shard) >= 2, "shard " + shard + " has too few copies");
            return map.directoryGroup().epoch();
        }

        private void forceInHaste() {
            for (int more = cluster.random.nextInt(3); more > 0 && !down.isEmpty(); more--) start(pick(down));
            run(cluster.random.nextInt(1500, 4000));
            String asked = pick(up);
            force(asked);
            if (cluster.random.nextBoolean()) force(pick(up));
            // The survey ends after 750 ms, and the agreement takes a few more.
            cluster.run(cluster.random.nextLong(745 * MS, 760 * MS));
            cluster.heal();
            String isolated = cluster.random.nextBoolean() ? asked : pick(up);
            if (cluster.random.nextInt(4) > 0) for (int n = 1; n <= MAX_NODES; n++) cluster.cut(isolated, "n" + n);
            if (cluster.random.nextInt(4) == 0) {
                stop(isolated);
                start(isolated);
            }
            run(cluster.random.nextInt(4000));
        }

        private void force(String address) {
            Writer command = new Writer().begin(MessageType.ASK, 0).i64(1);
            cluster.send(
                    address,
                    Role.OPERATOR,
                    command.string(AdminCommand.RECOVER.word()).string("0 force"));
        }

        private void run(int ms) {
            for (int left = ms; left > 0; left -= 50) {
                cluster.run(50 * MS);
                for (ServerNode node : cluster.nodes()) check(node);
            }
        }

        private void check(ServerNode node) {
            var cycle = node.cycle();
            if (cycle == null) return;
            Set<Integer> listed = openShards(node.map());
            assertTrue(
                    cycle.phase().equals("IDLE") || listed.containsAll(opened),
                    () -> "a cycle runs on " + listed + ", of " + opened);
            // One that was half founded may be listed as open, in case a lost map opened it. It has never had a leader.
            for (int shard : listed)
                if (cluster.nodes().stream().anyMatch(each -> leads(each, shard))) opened.add(shard);
        }

        private static boolean leads(ServerNode node, int shard) {
            MemberStatus member = node.member(shard);
            return member != null && member.role() == MemberStatus.Role.LEADER;
        }

        private long copies(int shard) {
            return cluster.nodes().stream()
                    .flatMap(node -> node.members().stream())
                    .filter(member -> member.group() == shard)
                    .filter(MemberStatus::whole)
                    .count();
        }

        private static Set<Integer> openShards(ClusterMap map) {
            return new TreeSet<>(map.shards().stream()
                    .filter(ShardEntry::open)
                    .map(ShardEntry::id)
                    .toList());
        }

        private String pick(List<String> addresses) {
            return addresses.get(cluster.random.nextInt(addresses.size()));
        }

        private void grow(int count) {
            for (int i = 0; i < count; i++) start("n" + ++nodes);
        }

        private void start(String address) {
            down.remove(address);
            up.add(address);
            cluster.start(address);
        }

        private void stop(String address) {
            up.remove(address);
            down.add(address);
            cluster.kill(address);
        }
    }
}

package io.driftwood.directory.placement;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Site;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** R15. Nodes 1, 4, 7 and so on are in domain d1, nodes 2 and 5 in d2, and nodes 3 and 6 in d0. Every plan is checked. */
@ParameterizedClass
@EnumSource(Site.Level.class)
class SeparationTest {
    private static final long MB = 1 << 20;

    private final Site.Level level;
    private IntFunction<String> domains = node -> "d" + node % 3;

    SeparationTest(Site.Level level) {
        this.level = level;
    }

    private ObedientCluster cluster(int nodes) {
        ObedientCluster cluster = new ObedientCluster();
        cluster.memory = 300 * MB;
        IntFunction<String> labels = node -> domains.apply(node);
        switch (level) {
            case ZONE -> cluster.zones = labels;
            case RACK -> {
                cluster.zones = _ -> "only";
                cluster.racks = labels;
            }
            case HOST -> cluster.hosts = labels;
        }
        cluster.eachPlan = this::assertNoDomainHasAMajority;
        return cluster.join(nodes).settle();
    }

    private void assertNoDomainHasAMajority(ClusterMap map) {
        map.groups().forEach(group -> {
            List<String> labels = IntStream.of(group.nodes()).mapToObj(domains).toList();
            for (String label : labels)
                assertTrue(2 * Collections.frequency(labels, label) <= labels.size(), group.id() + " is in " + labels);
        });
    }

    private static void lose(ObedientCluster cluster, int... nodes) {
        for (int node : nodes) cluster.down.put(node, Liveness.DEAD);
    }

    private static void fill(ObedientCluster cluster, long shardBytes) {
        cluster.map.shards().forEach(shard -> cluster.bytes.put(shard.id(), shardBytes));
    }

    private Map<String, List<Integer>> allStrandedInD0(int shards) {
        String domain = level.word() + " d0" + (level == Site.Level.RACK ? " of zone only" : "");
        return Map.of(domain, IntStream.rangeClosed(1, shards).boxed().toList());
    }

    @Test
    void theShardsOfADomainThatIsDownGoOnWithTwoMembers() {
        ObedientCluster cluster = cluster(6);
        lose(cluster, 3, 6);
        assertEquals(0, cluster.settle().copies);
        assertTrue(cluster.map.shards().stream().allMatch(shard -> shard.suspends(3) || shard.suspends(6)));
        assertEquals(allStrandedInD0(6), PlacementPlanner.strandedShards(cluster.map, cluster));
    }

    @Test
    void soDoThoseOfADomainsOnlyNodeUntilItHasAnother() {
        ObedientCluster cluster = cluster(5);
        lose(cluster, 3);
        assertEquals(0, cluster.settle().copies);
        assertEquals(0, cluster.join(1).settle().on(3).count());
    }

    @Test
    void aDrainWaitsForRoomInItsOwnDomain() {
        ObedientCluster cluster = cluster(8);
        fill(cluster, 50 * MB);
        cluster.drain(3).settle();
        assertTrue(cluster.on(3).count() > 0);
        assertEquals(0, cluster.join(1).settle().on(3).count());
    }

    @Test
    void aRefusedCopyStaysInItsDomain() {
        ObedientCluster cluster = cluster(5);
        fill(cluster, MB);
        cluster.disks.put(3, 10 * MB);
        cluster.refusing.add(3);
        assertEquals(0, cluster.settle().copies);
    }

    @Test
    void nodesThatJoinWhileADomainIsAwayGetTheirShardsWhenItIsBack() {
        ObedientCluster cluster = cluster(3);
        cluster.down.put(3, Liveness.SUSPECT);
        assertEquals(3, cluster.join(2).settle().map.shards().size());
        cluster.down.clear();
        assertEquals(5, cluster.settle().map.shards().size());
    }

    @Test
    void aShardThatTheHeapNeedsMeanwhileBeginsWithTwoMembers() {
        ObedientCluster cluster = cluster(6);
        cluster.settings = cluster.settings.withShardCapBytes(20 * MB);
        lose(cluster, 3, 6);
        fill(cluster, 19 * MB);
        assertEquals(2, cluster.settle().map.shards().getLast().nodes().length);
        cluster.down.clear();
        assertEquals(3, cluster.settle().map.shards().getLast().nodes().length);
    }

    @Test
    void aShardThatGoesOnFromItsLastMemberGetsOnlyOnePartnerIfTwoDomainsAreUp() {
        ObedientCluster cluster = cluster(6);
        lose(cluster, 3, 6);
        assertArrayEquals(new int[] {1, 2}, PlacementPlanner.placeRecovered(cluster.map, 1, cluster));
        cluster.down.clear();
        assertArrayEquals(new int[] {1, 2, 3}, PlacementPlanner.placeRecovered(cluster.map, 1, cluster));
    }

    @Test
    void aShardWithFourMembersLosesOneThatSharesADomain() {
        ObedientCluster cluster = cluster(6);
        cluster.map = cluster.map.withShards(
                cluster.map.shards().stream()
                        .map(shard -> new ShardEntry(shard.id(), new int[] {1, 4, 2, 3}, true, shard.limitBytes()))
                        .toList(),
                6);
        assertEquals(3, requireNonNull(cluster.settle().map.shard(1)).nodes().length);
    }

    @Test
    void aGroupIsSpreadingUntilTheVoterThatCrowdsItHasGone() {
        ObedientCluster cluster = cluster(6);
        ShardEntry shard = new ShardEntry(1, new int[] {1, 2, 3}, true, MB);
        cluster.map = cluster.map.withShards(List.of(shard), 6);
        for (int[] voters : new int[][] {{1, 2, 4}, {}, {1, 2, 4, 3}, {1, 2, 3}}) {
            cluster.voters.put(1, voters);
            assertEquals(!Arrays.equals(voters, shard.nodes()), PlacementPlanner.isSpreading(cluster.map, cluster));
        }
    }

    @Test
    void aClusterThatIsDrainedToTwoDomainsKeepsThreeMembers() {
        ObedientCluster cluster = cluster(6);
        cluster.eachPlan = _ -> {};
        cluster.drain(3).drain(6).settle();
        assertTrue(cluster.map.groups().noneMatch(group -> group.isOn(3) || group.isOn(6) || group.nodes().length < 3));
    }

    @Test
    void noHistoryOfJoinsDeathsDrainsAndGrowthGivesADomainAMajority() {
        for (int seed = 0; seed < 60; seed++) {
            var random = new SplittableRandom(seed);
            int[] places = random.ints(30, 0, 3 + seed % 2).toArray();
            domains = node -> "d" + (node <= 3 ? node % 3 : places[node]);
            ObedientCluster cluster = cluster(random.nextInt(3, 10));
            for (int step = 0; step < 20; step++) {
                int node = random.nextInt(1, cluster.map.nodes().size() + 1);
                switch (random.nextInt(7)) {
                    case 0 -> cluster.join(1);
                    case 1, 2 -> lose(cluster, node);
                    case 3 -> cluster.down.put(node, Liveness.SUSPECT);
                    case 4 -> cluster.down.clear();
                    case 5 -> drainForAWhile(cluster, node);
                    default ->
                        cluster.map.shards().forEach(shard -> cluster.bytes.put(shard.id(), random.nextLong(40 * MB)));
                }
                cluster.settle();
            }
        }
    }

    /** To drain a domain's last node would be to give that domain up. */
    private void drainForAWhile(ObedientCluster cluster, int node) {
        if (IntStream.rangeClosed(1, cluster.map.nodes().size())
                .filter(other -> other != node && !cluster.down.containsKey(other))
                .noneMatch(other -> domains.apply(other).equals(domains.apply(node)))) return;
        cluster.drain(node).settle();
        cluster.map = cluster.map.withEachNode(each -> each.withDraining(false));
    }
}

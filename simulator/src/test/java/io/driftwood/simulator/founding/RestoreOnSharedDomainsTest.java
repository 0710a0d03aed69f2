package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.testing.Slow;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R15. The plan of a restore does not know which nodes share a zone, a rack or a host. */
@Slow
class RestoreOnSharedDomainsTest extends RestoreCase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void noProgramIsLetInWhileADomainHasAMajorityOfAGroup(int seed) {
        // With so many shards, the moves take longer than the rest of the founding.
        Remains restored = restoredDisks(LARGE.withDirectory(LARGE.directory().withShardsPerNode(5)));
        try (ShadowShards later = shadows.successor();
                Cluster cluster = new Cluster(world, network(), random.split(), LARGE, later, NODES)) {
            cluster.beginOnGivenDisks();
            cluster.shareDomains(new SeededRandom(seed));
            for (Machine machine : cluster.machines())
                machine.replaceDisk(
                        requireNonNull(restored.disks().get(machine.host().address())));
            assertTrue(world.runUntil(
                    () -> cluster.map().version() > 0
                            && !cluster.map().ancestry().isFounding(),
                    60 * SECOND));

            ClusterMap map = cluster.map();
            map.groups().forEach(group -> {
                assertSpread(map, IntStream.of(group.nodes()).boxed().toList());
                Machine leader = requireNonNull(cluster.leaderOf(group.id()));
                assertSpread(map, requireNonNull(leader.member(group.id())).voters());
            });
        }
    }

    private static void assertSpread(ClusterMap map, List<Integer> nodes) {
        List<String> domains = nodes.stream()
                .map(node -> requireNonNull(map.node(node)).site().domain(Site.Level.ZONE))
                .toList();
        assertTrue(domains.stream().allMatch(domain -> domain.matches("\\w+ [abc]")), domains::toString);
        assertTrue(GroupPlacement.isSpread(domains), domains::toString);
    }
}

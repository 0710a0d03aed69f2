package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes whose links carry 20 Mbit/s. */
class NarrowLinksTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), CostModel.ORDINARY);
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
    }

    @Test
    void oneLargeObjectDeposesNoLeader() {
        deposeNoLeader(1);
    }

    /** Each node's answers to the others then wait behind an entry of its own. */
    @Test
    void norDoSeveralOnEveryShard() {
        deposeNoLeader(1, 2, 3, 1, 2, 3);
    }

    @Test
    void aLeaderThatFallsSilentInTheMiddleOfOneIsReplacedAsSoonAsEver() {
        AsyncScope heap = connect();
        Machine leader = requireNonNull(cluster.leaderOf(1));
        long before = requireNonNull(leader.member(1)).lastIndex();
        var _ = heap.allocate(Place.onShard(1), Draft.of().bytes(noise()));
        await(() -> requireNonNull(leader.member(1)).lastIndex() > before);
        world.runFor(SECOND / 2);
        requireNonNull(leader.process()).kill(true);
        assertTrue(world.runUntil(() -> cluster.leaderOf(1) != null, SECOND));
    }

    private void deposeNoLeader(int... shards) {
        AsyncScope heap = connect();
        List<Long> before = terms();

        var writes = IntStream.of(shards)
                .mapToObj(
                        shard -> heap.allocate(Place.onShard(shard), Draft.of().bytes(noise())))
                .toList();
        world.runFor(5 * SECOND);
        await(() -> writes.stream().allMatch(Future::isDone));
        await(() -> cluster.status() != null && cluster.isAtRest());
        assertEquals(before, terms());
        for (var write : writes) assertEquals(Future.State.SUCCESS, write.state());
    }

    /** It does not shrink when it is packed. */
    private static byte[] noise() {
        byte[] bytes = new byte[2_000_000];
        new SplittableRandom(1).nextBytes(bytes);
        return bytes;
    }

    private AsyncScope connect() {
        await(cluster::isAtRest);
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        await(embedded.connected()::isDone);
        cluster.seeds().forEach(address -> net.host(address).limitLink(2_500_000));
        return embedded.connected().join().scope(Duration.ofSeconds(30)).async();
    }

    private List<Long> terms() {
        return requireNonNull(cluster.status()).shards().stream()
                .map(ClusterStatus.Group::term)
                .toList();
    }

    private void await(BooleanSupplier condition) {
        if (!world.runUntil(condition, 120 * SECOND)) throw new IllegalStateException(cluster.describe());
    }
}

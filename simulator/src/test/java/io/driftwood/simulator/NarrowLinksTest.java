package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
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
    @KnownBug("large-write-deposes-leaders")
    void oneLargeObjectDeposesNoLeader() {
        await(cluster::isAtRest);
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        await(embedded.connected()::isDone);
        cluster.seeds().forEach(address -> net.host(address).limitLink(2_500_000));
        List<Long> before = terms();

        var _ = embedded.connected()
                .join()
                .scope(Duration.ofSeconds(30))
                .async()
                .allocate(Place.onShard(1), Draft.of().bytes(new byte[2_000_000]));
        world.runFor(5 * SECOND);
        await(() -> cluster.status() != null && cluster.isAtRest());
        assertEquals(before, terms());
    }

    private List<Long> terms() {
        return requireNonNull(cluster.status()).shards().stream()
                .map(ClusterStatus.Group::term)
                .toList();
    }

    /** It is no assertion, which would be taken for the known bug. */
    private void await(BooleanSupplier condition) {
        if (!world.runUntil(condition, 120 * SECOND)) throw new IllegalStateException(cluster.describe());
    }
}

package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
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
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** A backup of six nodes, restored on to the disks of six. */
abstract class RestoreCase {
    static final int NODES = 6;
    static final Tuning LARGE = Tuning.PRODUCTION.withMemory(3200 << 10);

    final World world = new World(null);
    final SeededRandom random = new SeededRandom(1);
    final ShadowShards shadows = new ShadowShards(world, LARGE.collector());

    @AfterEach
    void close() {
        shadows.close();
        assertNull(world.violation());
    }

    /** Of a backup of 2 MB, in three shards. */
    Remains restoredDisks(Tuning former) {
        SimulatedNetwork net = network();
        try (Cluster cluster = new Cluster(world, net, random.split(), former, shadows, NODES)) {
            assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
            SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
            var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            AsyncScope heap = await(embedded.connected()).scope().async();
            byte[] page = new byte[4000];
            random.nextBytes(page);
            for (int i = 0; i < 510; i++)
                await(heap.setRoot(
                        "page " + i,
                        await(heap.allocate(Place.onShard(1 + i % 3), Draft.of().bytes(page)))));
            var backups = new BackupTaker(world, net, random.split(), cluster, shadows);
            assertTrue(world.runUntil(() -> world.counts().containsKey("backup: taken"), 60 * SECOND));
            backups.end();
            cluster.machines().forEach(Machine::destroy);
            return requireNonNull(backups.restore());
        }
    }

    SimulatedNetwork network() {
        return new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }
}

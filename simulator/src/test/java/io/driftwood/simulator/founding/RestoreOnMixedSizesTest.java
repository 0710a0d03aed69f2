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
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backup restores to any size. Each of the last three of six nodes could hold the whole heap. */
@Slow
class RestoreOnMixedSizesTest {
    private static final int NODES = 6;
    private static final Tuning LARGE = Tuning.PRODUCTION.withMemory(3200 << 10);
    private static final Tuning SMALL = LARGE.withMemory(430 << 10).withDisk(1290 << 10);

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final ShadowShards shadows = new ShadowShards(world, LARGE.collector());

    @AfterEach
    void close() {
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void theClusterOpensIfTheFirstThreeAreAsLarge() {
        assertOpensWith(LARGE, _ -> {});
    }

    @Test
    @KnownBug("restore-on-mixed-sizes")
    void andIfTheyAreSmall() {
        assertOpensWith(SMALL, _ -> {});
    }

    @Test
    void smallNodesSayWhatTheyNeedAndTheClusterOpensOnceTheyHaveIt() {
        assertOpensWith(SMALL, cluster -> {
            world.runFor(45 * SECOND);
            for (Machine machine : cluster.machines()) {
                var health = requireNonNull(machine.node()).health();
                assertTrue(health.toString().contains("restart them with more memory and disk"), health::toString);
                if (health.healthy()) continue;
                machine.crash(false);
                machine.retune(LARGE);
                machine.start();
            }
        });
    }

    private void assertOpensWith(Tuning firstThree, Consumer<Cluster> meanwhile) {
        Remains restored = restoredDisks();
        try (ShadowShards later = shadows.successor();
                Cluster cluster = new Cluster(world, network(), random.split(), LARGE, later, NODES)) {
            cluster.beginOnGivenDisks();
            for (Machine machine : cluster.machines()) {
                String address = machine.host().address();
                machine.replaceDisk(requireNonNull(restored.disks().get(address)));
                if (requireNonNull(restored.plan().map().nodeAt(address)).id() <= 3) machine.retune(firstThree);
            }
            meanwhile.accept(cluster);
            assertTrue(
                    world.runUntil(
                            () -> cluster.map().version() > 0
                                    && !cluster.map().ancestry().isFounding(),
                            90 * SECOND),
                    () -> "it lets no program in: "
                            + cluster.machines().stream()
                                    .map(machine ->
                                            requireNonNull(machine.node()).health())
                                    .toList());
        }
    }

    /** Of a backup of 2 MB, in three shards. */
    private Remains restoredDisks() {
        SimulatedNetwork net = network();
        try (Cluster cluster = new Cluster(world, net, random.split(), LARGE, shadows, NODES)) {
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

    private SimulatedNetwork network() {
        return new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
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
import io.driftwood.storage.StorageSettings;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S9, where the summaries with which a segment opens are several times the segment's own size. */
@Slow
class ManyGroupsOnSmallDiskTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));

    @ParameterizedTest
    @CsvSource({"12, 40", "12, 48", "24, 88"})
    void everyGroupCanRecordItsCopyOrItsRecoveryAtOnce(int shards, int diskKib) {
        Tuning tuning = Tuning.PRODUCTION
                .withDirectory(Tuning.PRODUCTION.directory().withShardsPerNode(shards / 3))
                .withStorage(new StorageSettings(4 << 10, 0, 1 << 20, 512, diskKib << 10));
        try (var shadows = new ShadowShards(world, tuning.collector());
                var cluster = new Cluster(world, net, random.split(), tuning, shadows, 3)) {
            runUntil(() -> cluster.openShards().length == shards && cluster.isAtRest(), cluster);
            AsyncScope heap = connect(cluster);
            List<Ref> counters = new ArrayList<>();
            for (int shard : cluster.openShards())
                counters.add(
                        await(heap.allocate(Place.onShard(shard), Draft.of().longs(0)), cluster));
            for (Machine emptied : cluster.machines()) {
                for (Ref counter : counters) await(heap.setLong(counter, 0, random.nextLong()), cluster);
                emptied.crash(false);
                emptied.disk().wipe();
                emptied.start();
                world.runFor(SECOND);
                runUntil(cluster::isAtRest, cluster);
                cluster.machines().forEach(machine -> machine.crash(false));
                cluster.machines().forEach(Machine::start);
                world.runFor(SECOND);
                runUntil(cluster::isAtRest, cluster);
            }
        }
    }

    private AsyncScope connect(Cluster cluster) {
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected(), cluster).scope().async();
    }

    private <T> T await(CompletableFuture<T> future, Cluster cluster) {
        runUntil(future::isDone, cluster);
        return future.join();
    }

    private void runUntil(BooleanSupplier condition, Cluster cluster) {
        boolean holds = world.runUntil(condition, 60 * SECOND);
        assertNull(world.violation());
        assertTrue(holds, cluster::describe);
    }
}

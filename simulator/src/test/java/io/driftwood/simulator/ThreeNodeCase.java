package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.BlockingCallers;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;

/** Three nodes on a fair network, and a program or a few. Each test must end with no invariant broken. */
abstract class ThreeNodeCase {
    final World world = new World(null);
    final SimulatedNetwork net;
    final ShadowShards shadows;
    final Cluster cluster;
    private final SeededRandom random = new SeededRandom(1);
    private final Map<Driftwood, BlockingCallers> callers = new LinkedHashMap<>();
    private int programs;

    ThreeNodeCase(Tuning tuning, long latencyNs) {
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(latencyNs));
        shadows = new ShadowShards(world, tuning.collector());
        cluster = new Cluster(world, net, random.split(), tuning, shadows, 3);
    }

    final Driftwood connectOnceOpen(Duration deadline) {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        return connect(Options.seeds(cluster.seeds()).deadline(deadline));
    }

    final Driftwood connectOnceAtRest() {
        assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
        return connect(Options.seeds(cluster.seeds()));
    }

    private Driftwood connect(Options options) {
        SimulatedProcess process =
                net.addHost("program-" + ++programs, Link.Role.PROGRAM).start(random.split());
        var threads = new BlockingCallers(world, process);
        var embedded = Driftwood.embed(options, process, process, process::wake, threads::block);
        process.begin(embedded.actor(), () -> {});
        Driftwood heap = await(embedded.connected());
        callers.put(heap, threads);
        return heap;
    }

    final BlockingCallers callersOf(Driftwood heap) {
        return requireNonNull(callers.get(heap));
    }

    @AfterEach
    final void close() {
        callers.values().forEach(BlockingCallers::close);
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    final void passCycles(int count) {
        long goal = cluster.fullCycles() + count;
        assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
    }

    final <T> T await(CompletableFuture<T> future) {
        world.runUntil(future::isDone, 30 * SECOND);
        assertTrue(
                future.state() == Future.State.SUCCESS,
                () -> future + " at " + world.nowNs() / World.MS + " ms: " + world.violation() + cluster.describe());
        return future.join();
    }
}

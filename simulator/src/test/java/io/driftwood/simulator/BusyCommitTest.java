package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X3: which way a busy program on a quick network commits. No delivery arrives, so what is posted stays a blank. */
class BusyCommitTest {
    private static final int HOME = 1;
    private static final int AWAY = 2;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS / 50));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void theHomeDeliversItsRemoteObjects() {
        AsyncScope heap = connect();
        Ref cell = await(heap.allocate(Place.onShard(HOME), Draft.of(0, 1, 1, 0)));
        Ref channel = await(heap.openChannel(Place.onShard(HOME), 8));
        Ref elsewhere = await(heap.allocate(Place.onShard(3), Draft.of(0, 1, 1, 0)));
        for (int i = 0; i < 8; i++) await(heap.getLong(cell, 0));
        net.drop(frame -> frame.type() == MessageType.DELIVER);
        net.stall(frame -> frame.type() == MessageType.WRITE && frame.group() == 3);
        for (int i = 0; i < 100; i++) {
            var _ = heap.setLong(elsewhere, 0, i);
        }
        world.runUntil(() -> false, 50 * MS);

        assertEquals(0, afterCommit(heap, (tx, remote) -> tx.setRef(cell, 0, remote)));
        assertEquals(
                0, afterCommit(heap, (tx, remote) -> tx.send(channel, Draft.of().refs(remote))));
    }

    /** What the other shard then has in a new object of the transaction's. */
    private long afterCommit(AsyncScope heap, BiConsumer<Transaction, Ref> use) {
        Ref made = await(heap.transactOnce(tx -> {
            Ref remote = tx.create(Place.onShard(AWAY), Draft.of().longs(7));
            use.accept(tx, remote);
            return completedFuture(remote);
        }));
        return shadows.firstLong(made.id());
    }

    private AsyncScope connect() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        SimulatedProcess process = net.addHost("busy", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 3: what a transaction's view points to is held, even if another scope only lent it. */
class BorrowedHandlesTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final Driftwood heap = connect();

    private Driftwood connect() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        Options options = Options.seeds(cluster.seeds()).deadline(Duration.ofMinutes(2));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected());
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    /** The view shows the transaction's own write, whose value another scope holds. */
    @Test
    void aHandleFromATransactionsViewOfItsOwnWriteKeepsItsObjectAlive() {
        Scope scope = heap.scope();
        Scope lender = heap.scope();
        Ref holder = await(scope.async().allocate(Place.onShard(1), Draft.of(0, 1, 0, 0)));
        Ref value = await(lender.async().allocate(Place.onShard(2), Draft.of().longs(7)));
        CompletableFuture<View> seen = new CompletableFuture<>();
        CompletableFuture<Boolean> bodyMayEnd = new CompletableFuture<>();
        var _ = scope.async().transactOnce(tx -> {
            tx.setRef(holder, 0, value);
            return tx.readAsync(holder, ReadPath.NONE).thenApply(seen::complete).thenCompose(_ -> bodyMayEnd);
        });
        Ref fromTheView = requireNonNull(await(seen).getRef(0));
        lender.close();

        passCycles(3);
        Ref kept = scope.keep(fromTheView);
        assertTrue(kept.isHeld());
        assertEquals(7, await(scope.async().getLong(kept, 0)));
    }

    private void passCycles(int count) {
        long goal = cluster.fullCycles() + count;
        assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
        return future.join();
    }
}

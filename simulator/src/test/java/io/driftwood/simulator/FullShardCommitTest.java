package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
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
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A transaction that takes locks grows an object on a full shard, in virtual time. */
class FullShardCommitTest {
    private static final int HOME = 1;
    private static final int AWAY = 2;
    private static final int THIRD = 3;
    private static final Duration DEADLINE = Duration.ofSeconds(20);

    /** No shard can borrow from another, and no memory is left over for a fourth. */
    private static final Tuning TUNING = Tuning.PRODUCTION.withMemory(3 << 20).withShardCap(1 << 20);

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), TUNING, shadows, 3);
    private final Driftwood client = connect();
    private final AsyncScope heap = client.scope(DEADLINE).async();
    private final Ref x = cell(HOME);
    private final Ref y = cell(AWAY);
    private final Scope ballast = fill(AWAY);

    private Driftwood connect() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected());
    }

    private Ref cell(int shard) {
        return await(heap.allocate(Place.onShard(shard), Draft.of(0, 0, 1, 0)));
    }

    /** Until the scope is closed. */
    private Scope fill(int shard) {
        Scope scope = client.scope(Duration.ofMillis(200));
        CompletableFuture<Ref> made;
        do {
            made = scope.async().allocate(Place.onShard(shard), Draft.of().bytes(new byte[8000]));
            assertTrue(world.runUntil(made::isDone, SECOND));
        } while (!made.isCompletedExceptionally());
        assertInstanceOf(HeapFullException.class, made.exceptionNow());
        return scope;
    }

    private CompletableFuture<Boolean> grow(Transaction tx, Ref object) {
        tx.setLong(x, 0, 1);
        tx.grow(object, 0, 4000, 0);
        return completedFuture(true);
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void itWaitsForRoomAndHoldsNobodyUp() {
        CompletableFuture<Boolean> grown = heap.transact(tx -> grow(tx, y));
        world.runFor(2 * SECOND);
        assertEquals(0, await(heap.getAndAdd(y, 0, 1)));
        assertFalse(grown.isDone());
        ballast.close();
        assertTrue(await(grown));
        assertEquals(1, await(heap.getLong(x, 0)));
    }

    @Test
    void itsBodyMayChooseAgain() {
        Ref elsewhere = cell(THIRD);
        assertFalse(client.isRoomOnlyElsewhere(AWAY), "the map has yet to say so");
        CompletableFuture<Boolean> grown =
                heap.transact(tx -> grow(tx, client.isRoomOnlyElsewhere(AWAY) ? elsewhere : y));
        assertTrue(await(grown));
    }

    @Test
    void ifNoRoomComesItIsRefusedBeforeItsDeadline() {
        CompletableFuture<Boolean> grown = heap.transact(tx -> grow(tx, y));
        assertTrue(world.runUntil(grown::isDone, DEADLINE.toNanos()));
        assertInstanceOf(HeapFullException.class, grown.exceptionNow());
        assertEquals(0, await(heap.getLong(x, 0)));
    }

    @Test
    void withNoRoomAnywhereItIsRefusedAtOnce() {
        Scope _ = fill(HOME);
        Scope _ = fill(THIRD);
        world.runFor(3 * SECOND);
        CompletableFuture<Boolean> grown = heap.transact(tx -> grow(tx, y));
        assertTrue(world.runUntil(grown::isDone, 100 * MS));
        assertInstanceOf(HeapFullException.class, grown.exceptionNow());
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
        return future.join();
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 6: while shard 2 is out of reach, calls on the objects of shard 1 go on. */
class StrandedObjectsTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final SimulatedHost mover = net.addHost("mover", Link.Role.PROGRAM);
    private final AsyncScope scope = connect(mover);

    private AsyncScope connect(String name) {
        return connect(net.addHost(name, Link.Role.PROGRAM));
    }

    private AsyncScope connect(SimulatedHost host) {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        SimulatedProcess process = host.start(random.split());
        Options options = Options.seeds(cluster.seeds());
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void t4AMoveToItIsRefusedAndLeavesNothingBehind() {
        Ref child = await(scope.allocate(Place.onShard(1), Draft.of()));
        Ref object =
                await(scope.allocate(Place.onShard(1), Draft.of().refs(child).longs(0)));
        Runnable release = net.stall(frame -> frame.type() == MessageType.MOVE);
        assertInstanceOf(RefusedException.class, failure(scope.migrate(object, Place.onShard(2))));
        await(scope.setLong(object, 0, 7));

        release.run();
        long goal = cluster.fullCycles() + 4;
        assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
        assertEquals(7, await(scope.getLong(object, 0)));
        assertEquals(
                2, requireNonNull(requireNonNull(cluster.leaderOf(1)).shard(1)).objects().length);
        assertEquals(
                0, requireNonNull(requireNonNull(cluster.leaderOf(2)).shard(2)).objects().length);
    }

    @Test
    @KnownBug("unreachable-write-unknown")
    void aWriteJustAfterACutIsRefused() {
        Ref object = await(scope.allocate(Place.onShard(2), Draft.of().longs(0)));
        // The program tells the shard that it holds the object. That must be over, or it meets the cut before the call
        // does.
        world.runFor(SECOND);
        var _ = net.drop(frame -> frame.from() == mover);
        world.runFor(100 * MS);
        assertInstanceOf(RefusedException.class, failure(scope.setLong(object, 0, 7)));
    }

    @Test
    void norDoesARivalsMoveElsewherePassForIt() {
        Ref object = await(scope.allocate(Place.onShard(3), Draft.of().longs(0)));
        await(scope.migrate(object, Place.onShard(1)));
        world.runFor(SECOND);
        var _ = net.drop(frame -> frame.type() == MessageType.MOVE && frame.group() == 2);
        assertInstanceOf(RefusedException.class, outcomeBesideARival(object));
    }

    @Test
    void evenIfItIsTheObjectsFirst() {
        Ref object = await(scope.allocate(Place.onShard(1), Draft.of().longs(0)));
        var _ = net.drop(frame -> frame.type() == MessageType.MOVE && frame.group() == 2);
        assertInstanceOf(RefusedException.class, outcomeBesideARival(object));
    }

    /** To the mover this looks just like the last. */
    @Test
    void aMoveThatARivalFollowsHasSucceededAndIsNotRepeated() {
        Ref object = await(scope.allocate(Place.onShard(1), Draft.of().longs(0)));
        long untilNs = world.nowNs() + SECOND;
        var _ = net.drop(frame -> frame.type() == MessageType.MOVE && world.nowNs() < untilNs);
        assertNull(outcomeBesideARival(object));
    }

    /** Asks for a move to shard 2. The mover sees nothing of its end until a rival has moved the object to shard 3. */
    private @Nullable Throwable outcomeBesideARival(Ref object) {
        await(scope.setRoot("moved", object));
        CompletableFuture<Void> move = scope.migrate(object, Place.onShard(2));
        world.runFor(500 * MS);
        Runnable heal = net.drop(frame -> frame.from() == mover);
        AsyncScope rival = connect("rival");
        await(rival.migrate(requireNonNull(await(rival.getRoot("moved"))), Place.onShard(3)));
        world.runFor(500 * MS);
        heal.run();

        Throwable failure = failure(move);
        if (failure instanceof OutcomeUnknownException unknown) failure = failure(unknown.outcome());
        assertEquals(3, await(scope.locate(object)).shard());
        return failure;
    }

    @Test
    void anObjectThatCameFromItIsFoundThroughItsLastMember() {
        AsyncScope other = connect("reader");
        Ref[] migrants = {migrant(other), migrant(other), migrant(other)};
        world.runFor(SECOND);
        var _ = net.drop(frame -> frame.group() == 2 && frame.type() == MessageType.REPLICATION);
        assertEquals(7, await(other.getLong(migrants[0], 0)));
        assertEquals(1, await(other.locate(migrants[1])).shard());
        await(other.setLong(migrants[2], 0, 8));
        assertEquals(8, await(scope.getLong(requireNonNull(await(scope.getRoot("moved"))), 0)));
    }

    @Test
    void anObjectThatOnlyPassedThroughItIsFoundThroughItsBirthplace() {
        assertEquals(7, await(scope.getLong(passerBy(), 0)));
    }

    @Test
    @KnownBug("shards-4")
    void orIfItHasNone() {
        AsyncScope other = connect("reader");
        Ref migrant = migrant(other);
        var _ = net.drop(frame -> frame.group() == 2);
        assertNull(failure(other.getLong(migrant, 0)));
    }

    /** An object that has gone from shard 2 to shard 1, as a program has it that does not know so. */
    private Ref migrant(AsyncScope other) {
        Ref object = await(scope.allocate(Place.onShard(2), Draft.of().longs(7)));
        await(scope.migrate(object, Place.onShard(1)));
        await(scope.replaceRoot("moved", object));
        return requireNonNull(await(other.getRoot("moved")));
    }

    @Test
    void aTransactionCreatesNearAnObjectThatOnlyPassedThroughIt() {
        Ref object = passerBy();
        learnThatItIsSilent();
        assertNull(failure(scope.transact(tx -> {
            tx.setRoot("neighbour", tx.create(Place.near(object), Draft.of()));
            return CompletableFuture.completedFuture(true);
        })));
    }

    @Test
    void andSoDoesAnAllocation() {
        Ref object = passerBy();
        learnThatItIsSilent();
        assertNull(failure(scope.allocate(Place.near(object), Draft.of())));
    }

    /** Until then a write is sent to it, and is unknown. */
    private void learnThatItIsSilent() {
        assertInstanceOf(OutcomeUnknownException.class, failure(scope.allocate(Place.onShard(2), Draft.of())));
    }

    /** An object on shard 3 that its program last saw on shard 2, which is out of reach from now on. */
    private Ref passerBy() {
        Ref object = await(scope.allocate(Place.onShard(1), Draft.of().longs(7)));
        await(scope.setRoot("moved", object));
        await(scope.migrate(object, Place.onShard(2)));
        AsyncScope other = connect("other");
        await(other.migrate(requireNonNull(await(other.getRoot("moved"))), Place.onShard(3)));
        world.runFor(SECOND);
        var _ = net.drop(frame -> frame.group() == 2);
        return object;
    }

    @Test
    void aFewOfItsMigrantsThatMoveOnHoldUpNoOtherMove() {
        assertNull(failureOfMovesAfter(10, 1));
    }

    @Test
    void norDoMany() {
        assertNull(failureOfMovesAfter(Limit.MIGRATIONS_TO_ONE_SHARD.max(), 1));
    }

    @Test
    void norDoesOneHoweverManyFollowIt() {
        assertNull(failureOfMovesAfter(1, Limit.MIGRATIONS_PAST_OLDEST.max() + 1));
    }

    private @Nullable Throwable failureOfMovesAfter(int secondMoves, int otherMoves) {
        List<Ref> migrants = Stream.generate(
                        () -> await(scope.allocate(Place.onShard(2), Draft.of().longs(0))))
                .limit(secondMoves)
                .toList();
        for (Ref migrant : migrants) {
            await(scope.migrate(migrant, Place.onShard(1)));
            await(scope.getLong(migrant, 0));
        }
        AsyncScope other = connect("other");
        world.runFor(SECOND);
        var _ = net.drop(frame -> frame.group() == 2);
        // These may be refused.
        var _ = failure(CompletableFuture.allOf(migrants.stream()
                .map(migrant -> scope.migrate(migrant, Place.onShard(3)))
                .toArray(CompletableFuture[]::new)));
        Throwable failure = null;
        for (int i = 0; i < otherMoves && failure == null; i++)
            failure = failure(other.migrate(await(other.allocate(Place.onShard(1), Draft.of())), Place.onShard(3)));
        return failure;
    }

    private @Nullable Throwable failure(CompletableFuture<?> call) {
        return await(call.handle((_, thrown) -> thrown));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
        return future.join();
    }
}

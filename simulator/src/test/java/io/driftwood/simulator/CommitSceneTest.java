package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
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
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commits on a whole cluster with production's timers, in virtual time, with one message held up by a script. */
class CommitSceneTest {
    private static final int HOME = 1;
    private static final int AWAY = 2;
    private static final int THIRD = 3;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final Program one = new Program("one");
    private final Program other = new Program("other");
    private final Ref x = one.cell(HOME, "x");
    private final Ref y = one.cell(AWAY, "y");
    private final Ref othersX = requireNonNull(await(other.heap.getRoot("x")));
    private final Ref othersY = requireNonNull(await(other.heap.getRoot("y")));

    private final class Program {
        final SimulatedHost host;
        final SimulatedProcess process;
        final Driftwood client;
        final AsyncScope heap;

        Program(String name) {
            assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
            host = net.addHost(name, Link.Role.PROGRAM);
            process = host.start(random.split());
            Options options = Options.seeds(cluster.seeds()).deadline(Duration.ofSeconds(60));
            var embedded = Driftwood.embed(options, process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            client = await(embedded.connected());
            heap = client.scope().async();
        }

        Ref cell(int shard, String root) {
            Ref cell = await(heap.allocate(Place.onShard(shard), Draft.of(0, 1, 1, 0)));
            await(heap.setRoot(root, cell));
            return cell;
        }

        CompletableFuture<Boolean> write(Consumer<Transaction> body) {
            return heap.transactOnce(tx -> {
                body.accept(tx);
                return completedFuture(true);
            });
        }

        CompletableFuture<Boolean> setBoth(Ref atHome, Ref away, long value) {
            return write(tx -> {
                tx.setLong(atHome, 0, value);
                tx.setLong(away, 0, value);
            });
        }

        Runnable stallWritesTo(int shard) {
            return net.stall(
                    frame -> frame.from() == host && frame.type() == MessageType.WRITE && frame.group() == shard);
        }
    }

    @AfterEach
    void close() {
        boolean settled = world.runUntil(shadows::haveNoTransactions, 10 * SECOND);
        cluster.close();
        shadows.close();
        assertNull(world.violation());
        assertTrue(settled, "a lock or a delivery is left");
    }

    @Test
    void x3PastAFullOutboxObjectsAreWrittenFirstAndAFailoverLosesNone() {
        Runnable deliver = net.drop(frame -> frame.type() == MessageType.DELIVER);
        List<Ref> made = new ArrayList<>();
        int count = Limit.OUTBOX_BYTES_FOR_ONE_SHARD.max() / 400 + 100;
        while (made.size() < count) {
            await(one.write(tx -> {
                for (int i = 0; i < 20; i++)
                    made.add(tx.create(
                            Place.onShard(AWAY),
                            Draft.of().longs(made.size() + 1).bytes(new byte[400])));
                tx.setRef(x, 0, made.getLast());
            }));
        }
        assertEquals(0, shadows.firstLong(made.getFirst().id()), "the first is a blank still");
        assertEquals(made.size(), shadows.firstLong(made.getLast().id()), "the last was written first");
        requireNonNull(cluster.leaderOf(HOME)).crash(true);
        deliver.run();
        for (int i = 0; i < made.size(); i++) assertEquals(i + 1, await(one.heap.getLong(made.get(i), 0)));
    }

    @Test
    void x7AProgramThatStopsBetweenTheRoundsHoldsNobodyUpForASecondAndThenLoses() {
        stopBetweenTheRounds();
    }

    private void stopBetweenTheRounds() {
        Runnable goOn = one.stallWritesTo(HOME);
        var commit = one.setBoth(x, y, 7);
        awaitLocksAt(AWAY);
        long beganNs = world.nowNs();
        assertEquals(0, await(other.heap.getLong(othersY, 0)));
        assertTrue(world.nowNs() - beganNs < SECOND);
        goOn.run();
        assertInstanceOf(ConflictException.class, failureOf(commit));
        assertEquals(0, await(other.heap.getLong(othersX, 0)));
    }

    @Test
    void x7OneStallThatSeveralCommitsMetIsNotTakenForASlowNetwork() {
        Ref z = one.cell(AWAY, "z");
        Runnable goOn = one.stallWritesTo(AWAY);
        var commits = List.of(one.setBoth(x, y, 0), one.setBoth(x, z, 0));
        world.runFor(2 * SECOND);
        goOn.run();
        commits.forEach(this::await);
        world.runFor(SECOND);
        stopBetweenTheRounds();
    }

    @Test
    void x7AnInquiryThatCrossesTheCommitLosesEvenIfBothLeadersChange() {
        Runnable ask = net.stall(frame -> frame.type() == MessageType.INQUIRE);
        Runnable goOn = one.stallWritesTo(HOME);
        Runnable deliver = net.drop(frame -> frame.type() == MessageType.DELIVER);
        var commit = one.setBoth(x, y, 7);
        world.runFor(400 * MS);
        goOn.run();
        await(commit);
        ask.run();
        for (int shard : List.of(HOME, AWAY)) {
            SimulatedProcess leader =
                    requireNonNull(requireNonNull(cluster.leaderOf(shard)).process());
            leader.pause();
            world.runFor(2 * SECOND);
            leader.resume();
            world.runFor(SECOND);
        }
        var read = other.heap.getLong(othersY, 0);
        world.runFor(SECOND);
        assertFalse(read.isDone());
        deliver.run();
        assertEquals(7, await(read));
    }

    @Test
    void x16WhoeverWaitsForALockIsWokenWhenItGoes() {
        for (int value = 1; value <= 4; value++) assertTrue(waitAfterLockGoesNs(value) < 6 * MS);
    }

    @Test
    void x16ALostWakeOnlyCostsTime() {
        net.drop(frame -> frame.type() == MessageType.WAKE);
        assertTrue(waitAfterLockGoesNs(7) < 100 * MS);
    }

    /** The lock is held for so long that the reader's own timer has grown slow. */
    private long waitAfterLockGoesNs(long value) {
        Runnable deliver = net.stall(frame -> frame.type() == MessageType.DELIVER);
        await(one.setBoth(x, y, value));
        var read = other.heap.getLong(othersY, 0);
        world.runFor(2 * SECOND + 17 * value * MS);
        assertFalse(read.isDone());
        deliver.run();
        assertTrue(world.runUntil(() -> requireNonNull(shadows.shard(AWAY)).preparedTransactions() == 0, SECOND));
        long unlockedNs = world.nowNs();
        assertEquals(value, await(read));
        return world.nowNs() - unlockedNs;
    }

    /** Whatever its rank. Its rival has not even committed yet. */
    @Test
    void x5ASingleAttemptLosesAtOnceToALockOnWhatItHasRead() {
        for (int value = 1; value <= 8; value++) {
            CompletableFuture<Boolean> mayCommit = new CompletableFuture<>();
            var loser = other.heap.transactOnce(tx -> tx.readAsync(othersY, ReadPath.NONE)
                    .thenCompose(_ -> mayCommit)
                    .thenApply(_ -> {
                        tx.setLong(othersX, 0, -1);
                        return true;
                    }));
            world.runFor(50 * MS);
            Runnable goOn = one.stallWritesTo(HOME);
            var rival = one.setBoth(x, y, value);
            awaitLocksAt(AWAY);
            mayCommit.complete(true);
            world.runFor(50 * MS);
            assertInstanceOf(ConflictException.class, loser.exceptionNow());
            goOn.run();
            await(rival);
            assertEquals(value, await(other.heap.getLong(othersY, 0)));
        }
    }

    /** Each value is the same on both of its readings, but the two were never so together. */
    @Test
    void x8ValuesThatChangeAndChangeBackDoNotPassForOneInstant() {
        CompletableFuture<Boolean> flipped = new CompletableFuture<>();
        CompletableFuture<Boolean> bodyMayEnd = new CompletableFuture<>();
        var sum = one.heap.transactOnce(tx -> tx.readAsync(x, ReadPath.NONE)
                .thenCompose(first -> flipped.thenCompose(_ -> tx.readAsync(y, ReadPath.NONE))
                        .thenCombine(bodyMayEnd, (second, _) -> first.getLong(0) + second.getLong(0))));
        world.runFor(50 * MS);
        await(other.setBoth(othersX, othersY, 1));
        flipped.complete(true);
        world.runFor(50 * MS);
        Runnable validate = net.stall(frame -> frame.from() == one.host && frame.group() == HOME);
        bodyMayEnd.complete(true);
        world.runFor(50 * MS);
        var back = other.setBoth(othersX, othersY, 0);
        assertInstanceOf(ConflictException.class, failureOf(back));
        validate.run();
        assertInstanceOf(ConflictException.class, failureOf(sum));
    }

    @Test
    void anAbandonedCommitHoldsNothingForAShardThatItCannotReach() {
        Ref z = one.cell(THIRD, "z");
        // From everybody, or the program would get through by a relay. Cycles go on without it, over what is born
        // later.
        Runnable heal = net.drop(frame -> frame.group() == THIRD);
        var _ = one.heap.getLong(z, 0);
        world.runFor(10 * SECOND);
        Runnable goOn = other.stallWritesTo(HOME);
        var holdsY = other.setBoth(othersX, othersY, 1);
        Scope scope = one.client.scope();
        Ref value = await(scope.async().allocate(Place.onShard(AWAY), Draft.of()));
        awaitLocksAt(AWAY);
        var commit = one.write(tx -> {
            for (Ref cell : List.of(x, y, z)) tx.setRef(cell, 0, value);
        });
        assertInstanceOf(ConflictException.class, failureOf(commit));
        goOn.run();
        await(holdsY);
        long id = value.id();
        scope.close();
        assertTrue(world.runUntil(() -> !shadows.contains(id), 50 * SECOND), "the value is collected");
        heal.run();
    }

    @Test
    void eachShardOfAFirstRoundAllocatesWhatOnlyItPointsTo() {
        List<Ref> chain = new ArrayList<>();
        await(one.write(tx -> {
            Ref next = y;
            for (int shard : new int[] {AWAY, AWAY, HOME, HOME, THIRD, THIRD, THIRD, AWAY, AWAY, HOME}) {
                next = tx.create(Place.onShard(shard), Draft.of().refs(next).longs(chain.size()));
                chain.add(next);
            }
            tx.setRef(x, 0, next);
            tx.setRef(y, 0, chain.getFirst());
        }));
        assertEquals(chain.getLast(), await(one.heap.getRef(x, 0)));
        assertEquals(chain.getFirst(), await(one.heap.getRef(y, 0)));
        for (int i = 0; i < chain.size(); i++) {
            assertEquals(i, await(one.heap.getLong(chain.get(i), 0)));
            assertEquals(i == 0 ? y : chain.get(i - 1), await(one.heap.getRef(chain.get(i), 0)));
        }
    }

    @Test
    void aTransactionWithTooManyLocksIsRejectedAndChangesNothing() {
        List<CompletableFuture<Ref>> cells = Stream.generate(
                        () -> one.heap.allocate(Place.onShard(AWAY), Draft.of().longs(0)))
                .limit(Limit.TRANSACTION_LOCKS.max())
                .toList();
        cells.forEach(this::await);
        Consumer<Transaction> atTheLimit = tx -> {
            tx.setLong(x, 0, 1);
            for (var cell : cells) tx.setLong(cell.join(), 0, 1);
        };
        Throwable failure = failureOf(one.write(atTheLimit.andThen(tx -> tx.setLong(y, 0, 1))));
        assertInstanceOf(BadArgumentException.class, failure);
        assertEquals(Limit.TRANSACTION_LOCKS.exceededBy(cells.size() + 1), failure.getMessage());
        assertEquals(0, await(one.heap.getLong(x, 0)));
        await(one.write(atTheLimit));
        assertEquals(1, await(one.heap.getLong(cells.getLast().join(), 0)));
    }

    private void awaitLocksAt(int shard) {
        assertTrue(world.runUntil(() -> requireNonNull(shadows.shard(shard)).preparedTransactions() > 0, SECOND));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
        return future.join();
    }

    private Throwable failureOf(CompletableFuture<?> future) {
        await(future.handle((_, _) -> true));
        return future.exceptionNow();
    }
}

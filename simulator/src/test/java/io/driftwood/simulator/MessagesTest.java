package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.ChannelFullException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LeaseEndedException;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Promise 10, one case at a time. The roots are on shard 1. */
class MessagesTest extends ThreeNodeCase {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final Driftwood heap = connectOnceOpen(Duration.ofSeconds(5));
    private final Scope blocking = heap.scope();
    private final AsyncScope scope = blocking.async();
    private final Ref jobs = await(scope.openChannel(Place.onShard(2), 10));

    MessagesTest() {
        super(Tuning.PRODUCTION, MS);
        await(scope.setRoot("jobs", jobs));
    }

    private void send(Ref channel, long... numbers) {
        for (long number : numbers) await(scope.send(channel, Draft.of().longs(number)));
    }

    /** A repeat's number is followed by a star. */
    private List<String> drain(Ref channel) {
        List<String> all = new ArrayList<>();
        while (true) {
            Message next = await(scope.receive(channel, Duration.ZERO)).orElse(null);
            if (next == null) return all;
            all.add(next.view().getLong(0) + (next.isRepeat() ? "*" : ""));
        }
    }

    private Ref jobsOf(AsyncScope other) {
        return requireNonNull(await(other.getRoot("jobs")));
    }

    private CompletableFuture<Boolean> commit(AsyncScope in, Consumer<Transaction> body) {
        return in.transact(tx -> {
            body.accept(tx);
            return completedFuture(true);
        });
    }

    /** A transaction that receives a job, on a thread of its own. */
    private <T> CompletableFuture<T> work(BiFunction<Transaction, Message, T> body) {
        return onAThread(tx -> body.apply(tx, tx.receive(jobs, MINUTE).orElseThrow()));
    }

    private <T> CompletableFuture<T> onAThread(Function<Transaction, T> body) {
        return callersOf(heap).call(new SeededRandom(1), () -> blocking.transact(body));
    }

    @Test
    void aMessageWhoseReleaseIsNeverAnsweredIsInItsChannelOnce() {
        send(jobs, 1);
        Driftwood leaving = connectOnceOpen(MINUTE);
        AsyncScope theirs = leaving.scope().async();
        assertTrue(await(theirs.lease(jobsOf(theirs), MINUTE, MINUTE)).isPresent());
        Runnable mend = net.drop(frame -> frame.type() == MessageType.REPLY);
        await(leaving.closeAsync());
        mend.run();
        assertEquals(List.of("1*"), drain(jobs));
    }

    @Test
    void soIsOneWhoseReleaseNeverArrivesThoughNoCycleRuns() {
        send(jobs, 1);
        Driftwood leaving = connectOnceOpen(MINUTE);
        AsyncScope theirs = leaving.scope().async();
        assertTrue(await(theirs.lease(jobsOf(theirs), MINUTE, MINUTE)).isPresent());
        var _ = net.drop(frame -> frame.type() == MessageType.ROOTS);
        Runnable mend = net.drop(frame -> frame.type() == MessageType.WRITE);
        await(leaving.closeAsync());
        mend.run();
        world.runFor(SECOND);
        assertEquals(List.of("1*"), drain(jobs));
    }

    @Test
    void aSlowConsumerStallsNoRivalAndItsMessageComesBackFirstAsARepeat() {
        send(jobs, 1, 2);
        AsyncScope slow = connectOnceOpen(MINUTE).scope().async();
        assertTrue(
                await(slow.lease(jobsOf(slow), Duration.ofSeconds(2), MINUTE)).isPresent());
        assertEquals(List.of("2"), drain(jobs));
        send(jobs, 3);
        world.runFor(2100 * MS);
        assertEquals(List.of("1*", "3"), drain(jobs));
    }

    @Test
    void aReceiverThatWaitsIsWokenByTheEndOfALease() {
        send(jobs, 1);
        assertTrue(await(scope.lease(jobs, Duration.ofSeconds(2), MINUTE)).isPresent());
        var waiting = scope.receive(jobs, MINUTE);
        world.runFor(1900 * MS);
        assertFalse(waiting.isDone());
        world.runFor(120 * MS);
        assertTrue(waiting.isDone() && await(waiting).orElseThrow().isRepeat());
    }

    /** Its lease as a program is ten minutes long. */
    @Test
    void theMessageOfAWorkerThatHangsInATransactionIsBackSoonAfterItsDeadline() {
        send(jobs, 1);
        var _ = work((tx, _) -> tx.await(new CompletableFuture<>()));
        world.runFor(5 * SECOND);
        assertEquals(List.of(), drain(jobs));
        world.runFor(2100 * MS);
        assertEquals(List.of("1*"), drain(jobs));
    }

    @Test
    void aBodyThatThrowsAtWhatARivalHasDoneForItsMessageIsNotBelieved() {
        Ref paid = await(scope.allocate(Place.onShard(3), Draft.of().longs(0)));
        send(jobs, 1);
        var late = await(scope.lease(jobs, Duration.ofMillis(50), MINUTE)).orElseThrow();
        var _ = await(work((tx, job) -> {
            tx.setLong(paid, 0, 1);
            return job;
        }));
        assertInstanceOf(LeaseEndedException.class, failureOfPaying(paid, late));

        send(jobs, 2);
        var inTime = await(scope.lease(jobs, MINUTE, MINUTE)).orElseThrow();
        assertInstanceOf(IllegalStateException.class, failureOfPaying(paid, inTime));
    }

    private Throwable failureOfPaying(Ref paid, LeasedMessage<?> job) {
        return await(scope.transact(tx -> tx.readAsync(paid, ReadPath.NONE).thenAccept(view -> {
                    tx.acknowledge(job);
                    if (view.getLong(0) == 1) throw new IllegalStateException("paid already");
                }))
                .handle((_, failure) -> failure));
    }

    @Test
    void oneTransactionReceivesAndSendsOnEveryShardAndReadsARoot() {
        List<Ref> outs = new ArrayList<>();
        for (int shard = 3; shard >= 1; shard--) outs.add(await(scope.openChannel(Place.onShard(shard), 10)));
        Ref tally = await(scope.allocate(Place.onShard(2), Draft.of().longs(0)));
        send(jobs, 7, 8);
        await(onAThread(tx -> {
            Message job = tx.receive(requireNonNull(tx.getRoot("jobs")), MINUTE).orElseThrow();
            long number = job.view().getLong(0);
            tx.setLong(tally, 0, number);
            for (Ref out : outs) tx.send(out, Draft.of().longs(number).refs(tx.create(Draft.of())));
            return true;
        }));
        for (Ref out : outs) send(out, 9);
        for (Ref out : outs) assertEquals(List.of("7", "9"), drain(out));
        assertEquals(List.of("8"), drain(jobs));
        assertEquals(7, await(scope.getLong(tally, 0)));
    }

    @Test
    void aFullChannelAtAParticipantLeavesEverythingAsItWas() {
        Ref roomy = await(scope.openChannel(Place.onShard(1), 10));
        Ref full = await(scope.openChannel(Place.onShard(3), 1));
        send(full, 1);
        send(jobs, 2);
        var refused = work((tx, job) -> {
            tx.send(roomy, job.asDraft());
            tx.send(full, job.asDraft());
            return true;
        });
        assertInstanceOf(ChannelFullException.class, await(refused.handle((_, failure) -> failure)));
        assertEquals(List.of(List.of(), List.of("1"), List.of("2*")), List.of(drain(roomy), drain(full), drain(jobs)));
    }

    /** Each would make about twenty attempts if it were alone. */
    @Test
    void aCrowdAtAFullChannelSeldomTriesAgainAndIsToldTheCause() {
        Ref tally = await(scope.allocate(Place.onShard(1), Draft.of().longs(0)));
        Ref full = await(scope.openChannel(Place.onShard(3), 1));
        send(full, 1);
        var attempts = new AtomicInteger();
        List<CompletableFuture<Boolean>> crowd = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            crowd.add(commit(scope, tx -> {
                attempts.incrementAndGet();
                tx.add(tally, 0, 1);
                tx.send(full, Draft.of().longs(2));
            }));
            world.runFor(MS);
        }
        for (var each : crowd)
            assertInstanceOf(ChannelFullException.class, await(each.handle((_, failure) -> failure)));
        assertTrue(attempts.get() < 6 * crowd.size(), attempts + " attempts");
    }

    @Test
    void aPreparedSendDoesNotOvertakeOneThatWaitsForRoom() {
        Ref first = await(scope.openChannel(Place.onShard(1), 10));
        Ref small = await(scope.openChannel(Place.onShard(3), 2));
        send(small, 1, 2);
        var waitsForRoom = scope.send(small, Draft.of().longs(3));
        world.runFor(500 * MS);
        assertEquals(2, await(scope.lease(small, 2, MINUTE, MINUTE)).size());
        await(commit(scope, tx -> {
            tx.send(first, Draft.of());
            tx.send(small, Draft.of().longs(4));
        }));
        await(waitsForRoom);
        assertEquals(List.of("3", "4"), drain(small));
    }

    @Test
    void pipelinedSendsAreNotRefusedBesidePreparedOnes() {
        Ref first = await(scope.openChannel(Place.onShard(1), 10));
        Ref busy = await(scope.openChannel(Place.onShard(3), 1000));
        Runnable decide = net.stall(frame -> frame.type() == MessageType.DELIVER);
        await(commit(scope, tx -> {
            tx.send(first, Draft.of());
            tx.send(busy, Draft.of());
        }));
        Runnable answer = net.stall(frame -> frame.type() == MessageType.REPLY);
        var meetsTheLock = scope.send(busy, Draft.of());
        world.runFor(10 * MS);
        decide.run();
        world.runFor(10 * MS);
        var comesAfterIt = scope.send(busy, Draft.of());
        world.runFor(10 * MS);
        answer.run();
        await(comesAfterIt);
        await(meetsTheLock);
    }

    @Test
    void aSendThatFindsItsChannelFullIsNotOvertakenByThoseOnTheirWayBehindIt() {
        Ref small = await(scope.openChannel(Place.onShard(3), 3));
        send(small, 1, 2, 3);
        var all = await(scope.lease(small, 3, MINUTE, MINUTE));
        Runnable answer = net.stall(frame -> frame.type() == MessageType.REPLY);
        List<CompletableFuture<?>> calls = new ArrayList<>();
        calls.add(scope.send(small, Draft.of().longs(4)));
        world.runFor(10 * MS);
        calls.add(scope.acknowledge(all));
        world.runFor(10 * MS);
        calls.add(scope.send(small, Draft.of().longs(5)));
        calls.add(scope.send(small, Draft.of().longs(6)));
        world.runFor(10 * MS);
        answer.run();
        calls.forEach(this::await);
        assertEquals(List.of("4", "5", "6"), drain(small));
    }

    @Test
    void aLeaseThatNobodyEndsHoldsUpNoSend() {
        Ref small = await(scope.openChannel(Place.onShard(3), 1));
        send(small, 1);
        assertTrue(await(scope.lease(small, Duration.ofHours(1), MINUTE)).isPresent());
        send(small, 2);
        assertEquals(List.of("2"), drain(small));
    }

    @Test
    void aCommitDoesNotWaitBehindASendForTheRoomOfItsOwnMessages() {
        Ref small = await(scope.openChannel(Place.onShard(3), 2));
        send(small, 1, 2);
        var waitsForRoom = scope.send(small, Draft.of().longs(3));
        world.runFor(300 * MS);
        var both = await(scope.lease(small, 2, MINUTE, MINUTE));
        await(commit(scope, tx -> {
            both.forEach(tx::acknowledge);
            tx.send(small, Draft.of().longs(4));
        }));
        await(waitsForRoom);
        assertEquals(List.of("3", "4"), drain(small));
    }

    @Test
    @KnownBug("channel-outgrows-capacity")
    void messagesThatComeBackLeaveAChannelWithinItsCapacity() {
        Ref small = await(scope.openChannel(Place.onShard(3), 1));
        send(small, 1);
        var job = await(scope.lease(small, MINUTE, MINUTE)).orElseThrow();
        await(scope.send(small, Draft.of().longs(2)).handle((_, _) -> true));
        job.release();
        assertEquals(1, drain(small).size());
    }

    @Test
    void neitherASendNorAReceiveMovesATransactionsNewObjects() {
        Ref order = await(scope.allocate(Place.onShard(3), Draft.of().refs((Ref) null)));
        Ref feed = await(scope.openChannel(Place.onShard(1), 10));
        send(jobs, 1);
        Ref plan = await(work((tx, _) -> {
            tx.read(order);
            tx.send(feed, Draft.of());
            Ref made = tx.create(Draft.of());
            tx.setRef(order, 0, made);
            return made;
        }));
        assertEquals(3, plan.homeShard());
    }
}

package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of the client's queues takes as much as docs/reference/limits.md says, and then refuses with the limit's name. */
class QueueLimitsTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final AsyncScope async = scope.async();
    private final Ref object = stage.lend(scope, Stage.id(1, 1));

    @Test
    void calls() {
        for (int i = 0; i < Limit.WAITING_CALLS.max(); i++)
            assertFalse(async.getLong(object, 0).isDone());
        names(Limit.WAITING_CALLS, async.getLong(object, 0));
    }

    @Test
    void requests() {
        overflow(Limit.QUEUED_REQUESTS, Limit.QUEUED_REQUESTS.max(), () -> async.getLong(object, 0));
    }

    @Test
    void bytesOfRequests() {
        byte[] value = new byte[1 << 20];
        overflow(Limit.QUEUED_REQUEST_BYTES, 256, () -> async.setBytes(object, 0, value));
    }

    @Test
    void aShardThatIsAwayGetsOnlyItsShareOfTheJavaHeap() {
        Ref elsewhere = stage.lend(scope, Stage.id(2, 1));
        stage.heap.engine().program.limitQueues(32 << 20);
        int first = megabytesTakenFor(object);
        assertTrue(first >= 16 && first < 24, first + " MB");
        int second = megabytesTakenFor(elsewhere);
        assertTrue(second >= 7 && second < first, second + " MB");
    }

    @Test
    void largeCallsThatWaitElsewhereAreBoundedInBytesToo() {
        stage.heap.engine().openCalls.maxBytes = 100_000;
        List<CompletableFuture<?>> sends = new ArrayList<>();
        for (int i = 0; i < 10; i++) sends.add(async.send(object, new byte[10_000]));
        assertTrue(sends.stream().noneMatch(CompletableFuture::isDone));
        Stage.failure(RefusedException.class, async.send(object, new byte[10_000]));
        assertFalse(async.getLong(object, 0).isDone());
        Stage.Sent first = stage.take(MessageType.WRITE).get(0);
        stage.reply(
                first,
                first.requests().stream()
                        .map(send -> Stage.outcome(Outcome.OK, Stage.id(1, 2)))
                        .toArray(Writer[]::new));
        assertFalse(async.send(object, new byte[10_000]).isDone());
    }

    @Test
    void soAreSmallWritesWhichLeaveRoomForOthersAndGiveTheirOwnBack() {
        stage.heap.engine().openCalls.maxClientBytes = 400_000;
        int taken = 0;
        while (taken < 1000 && !async.send(object, new byte[900]).isDone()) taken++;
        assertTrue(taken > 100 && taken < 200, taken + " were taken");
        assertFalse(async.getLong(object, 0).isDone());
        Stage.Sent first = stage.take(MessageType.WRITE).get(0);
        assertFalse(async.setLong(object, 0, 1).isDone());
        stage.reply(
                first,
                first.requests().stream()
                        .map(send -> Stage.outcome(Outcome.OK, Stage.id(1, 2)))
                        .toArray(Writer[]::new));
        assertFalse(async.send(object, new byte[900]).isDone());
    }

    @Test
    void aCallThatIsGivenUpKeepsItsRoomWhileItsRequestWaits() {
        stage.heap.engine().openCalls.maxBytes = 100_000;
        for (int i = 0; i < 10; i++) async.send(object, new byte[10_000]).cancel(false);
        assertTrue(async.send(object, new byte[10_000]).isCompletedExceptionally());
    }

    @Test
    void whatWaitsForOneChannelOrShardLeavesRoomForOthers() {
        stage.heap.engine().openCalls.maxBytes = 100_000;
        IntFunction<CompletableFuture<?>> createOn =
                shard -> async.transactOnce(tx -> CompletableFuture.completedFuture(
                        tx.create(Place.onShard(shard), Draft.of().bytes(new byte[2000]))));
        for (int i = 0; i < 100; i++) {
            var unused = createOn.apply(2);
            unused = async.send(object, new byte[2000]);
        }
        assertTrue(createOn.apply(2).isCompletedExceptionally());
        assertFalse(createOn.apply(3).isDone());
        assertFalse(async.setBytes(object, 0, new byte[2000]).isDone());
    }

    @Test
    void soDoesWhatWaitsForManyChannelsOfOneShard() {
        stage.heap.engine().openCalls.maxBytes = 400_000;
        List<Ref> away = channelsOf(2);
        List<Ref> healthy = channelsOf(3);
        for (int i = 1; i < away.size(); i++) {
            var unused = commitSendsTo(away.get(i));
            unused = commitSendsTo(away.get(i), healthy.get(i));
        }
        assertTrue(commitSendsTo(away.get(0)).isCompletedExceptionally());
        assertFalse(commitSendsTo(object, healthy.get(0)).isDone());
        assertFalse(commitSendsTo(healthy.get(0)).isDone());
        assertFalse(async.setBytes(object, 0, new byte[2000]).isDone());
    }

    private List<Ref> channelsOf(int shard) {
        return IntStream.rangeClosed(1, 400)
                .mapToObj(slot -> stage.lend(scope, Stage.id(shard, slot)))
                .toList();
    }

    private CompletableFuture<?> commitSendsTo(Ref... channels) {
        return async.transactOnce(tx -> {
            for (Ref channel : channels) tx.send(channel, Draft.of().bytes(new byte[1100]));
            return CompletableFuture.completedFuture(true);
        });
    }

    @Test
    void commitsThatWaitForBlanksAreBoundedInBytesToo() {
        stage.heap.engine().openCalls.maxBytes = 100_000;
        Supplier<CompletableFuture<?>> commit = () -> async.transactOnce(tx -> {
            Ref holder = tx.declare(Place.onShard(1));
            tx.define(
                    holder,
                    Draft.of().refs(tx.create(Place.onShard(2), Draft.of().bytes(new byte[10_000]))));
            return CompletableFuture.completedFuture(holder);
        });
        for (int i = 0; i < 10; i++) assertFalse(commit.get().isDone());
        CompletableFuture<?> oneTooMany = commit.get();
        assertTrue(oneTooMany.isDone());
        Stage.failure(RefusedException.class, oneTooMany);
    }

    private int megabytesTakenFor(Ref target) {
        byte[] value = new byte[1 << 20];
        for (int taken = 0; ; taken++) {
            CompletableFuture<?> call = async.setBytes(target, 0, value);
            stage.turn();
            if (call.isDone()) {
                Stage.failure(RefusedException.class, call);
                return taken;
            }
        }
    }

    @Test
    void aRequestThatWaitsTakesLittleMoreThanItsLength() {
        ClientCall call = new ClientCall(object.owner, 1_000_000_000, 32);
        call.begin(Op.SET_BYTES).target(object).field(0).ops.bytes(new byte[20_000]);
        call.begin(Op.SET_LONG).target(object).field(0).ops.i64(1);
        stage.heap.engine().program.submit(call, stage.heap.engine().deadline(1_000_000_000));
        assertTrue(call.ops.array().length < 23_000);
    }

    @Test
    void commitsThatWaitForBlanks() {
        overflow(
                Limit.QUEUED_REQUESTS,
                Limit.QUEUED_REQUESTS.max(),
                () -> async.transactOnce(tx -> {
                    Ref holder = tx.declare(Place.onShard(1));
                    tx.define(holder, Draft.of().refs(tx.create(Place.onShard(2), Draft.of())));
                    return CompletableFuture.completedFuture(holder);
                }));
    }

    @Test
    void sends() {
        var first = async.send(object, new byte[0]);
        stage.reply(stage.one(io.driftwood.wire.MessageType.WRITE), Stage.outcome(Outcome.CHANNEL_FULL, 1));
        assertFalse(first.isDone());
        overflow(Limit.WAITING_SENDS, Limit.WAITING_SENDS.max() - 1, () -> async.send(object, new byte[0]));
    }

    @Test
    void receives() {
        overflow(Limit.WAITING_RECEIVES, Limit.WAITING_RECEIVES.max(), () -> async.receive(object, Duration.ofDays(1)));
    }

    @Test
    void commands() {
        overflow(Limit.OPEN_COMMANDS, Limit.OPEN_COMMANDS.max(), stage.heap.operator()::statusAsync);
    }

    /** Makes calls that nobody answers. Some leave the queue for the network, so more than {@code room} may fit. */
    private void overflow(Limit limit, int room, Supplier<CompletableFuture<?>> call) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int made = 0; made < 2 * room; made++) {
            CompletableFuture<?> last = call.get();
            calls.add(last);
            if (made % 1024 == 0 || made >= room) stage.turn();
            if (!last.isDone()) continue;
            long fitted = calls.stream().filter(each -> !each.isDone()).count();
            assertTrue(fitted >= room, "only " + fitted + " fitted");
            names(limit, last);
            return;
        }
        throw new AssertionError("nothing was refused");
    }

    private static void names(Limit limit, CompletableFuture<?> call) {
        String message =
                String.valueOf(Stage.failure(DriftwoodException.class, call).getMessage());
        assertTrue(message.contains(limit.reached()), message);
    }
}

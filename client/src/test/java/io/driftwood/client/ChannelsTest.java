package io.driftwood.client;

import static io.driftwood.client.Stage.absent;
import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.found;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.client.UnreturnedMessagesException.Unreturned;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** T2: order, and that no message is lost. */
class ChannelsTest {
    private static final Writer MESSAGE = ok(found(id(1, 2), image(id(2, 9))));
    private static final Writer NEXT_MESSAGE = ok(found(id(1, 3), image(id(2, 10))));
    private static final Writer EMPTY = ok(absent(0));

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref channel = stage.lend(scope, id(1, 1));

    @Test
    void sendsThatAreTurnedDownGoAgainInOrderAheadOfLaterOnes() {
        List<CompletableFuture<Void>> sends = new ArrayList<>(List.of(send(0), send(1)));
        Sent first = stage.one(MessageType.WRITE);
        sends.add(send(2));
        Sent second = stage.one(MessageType.WRITE);
        stage.reply(first, outcome(Outcome.BUSY), outcome(Outcome.BUSY));
        sends.add(send(3));
        stage.pass(20);
        stage.none(MessageType.WRITE);
        stage.reply(second, outcome(Outcome.CHANNEL_FULL));
        List<Integer> delivered = new ArrayList<>();
        for (int ms = 0; ms < 20; ms++, stage.pass(1)) {
            for (Sent write : stage.take(MessageType.WRITE)) {
                for (byte[] request : write.requests()) delivered.add((int) request[13]);
                stage.reply(
                        write, write.requests().stream().map(request -> ok()).toArray(Writer[]::new));
            }
        }
        assertEquals(List.of(0, 1, 2, 3), delivered);
        sends.forEach(Stage::result);
    }

    @Test
    void refusalsThatComeOutOfOrderLetNoSendOvertakeAnother() {
        var first = send(0);
        Sent earlier = stage.one(MessageType.WRITE);
        var second = send(1);
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.CHANNEL_FULL));
        // That refusal waits for the earlier reply, so this goes out, and may get in ahead of both.
        var third = send(2);
        Sent later = stage.one(MessageType.WRITE);
        stage.reply(earlier, outcome(Outcome.BUSY));
        stage.pass(20);
        stage.none(MessageType.WRITE);
        stage.reply(later, ok());
        stage.pass(100);
        stage.none(MessageType.WRITE);
        failure(RefusedException.class, first);
        failure(RefusedException.class, second);
        assertNull(result(third));
    }

    @Test
    void aSendThatHasBeenOvertakenIsRefused() {
        var overtaken = send(0);
        var later = send(1);
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.HEAP_FULL), ok());
        stage.pass(100);
        stage.none(MessageType.WRITE);
        failure(RefusedException.class, overtaken);
        assertNull(result(later));
    }

    @Test
    void aReceiveWaitsToBeWoken() {
        var receive = scope.async().receive(channel, Duration.ofMinutes(1));
        stage.reply(stage.one(MessageType.WRITE), EMPTY);
        stage.one(MessageType.WATCH);
        stage.pass(10_000);
        stage.none(MessageType.WRITE);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        assertEquals(
                id(2, 9), requireNonNull(result(receive).orElseThrow().ref(0)).id());
    }

    @Test
    void aReceiveDoesNotTimeOutUnderItsTake() {
        var receive = scope.async().receive(channel, Duration.ofMillis(10));
        stage.pass(1000);
        assertFalse(receive.isDone());
        stage.pass(4100);
        var unknown = failure(OutcomeUnknownException.class, receive);
        stage.reply(stage.last(MessageType.WRITE), MESSAGE);
        assertTrue(result(unknown.outcome(Optional.class)).isPresent());
    }

    @Test
    void aPollLooksForItselfEvenWhileOthersWait() {
        var waiting = scope.async().receive(channel, Duration.ofMinutes(1));
        stage.reply(stage.one(MessageType.WRITE), EMPTY);
        var poll = scope.async().receive(channel, Duration.ZERO);
        stage.pass(1);
        assertFalse(poll.isDone());
        stage.reply(stage.one(MessageType.WRITE), EMPTY);
        assertTrue(result(poll).isEmpty());
        assertFalse(waiting.isDone());
    }

    @Test
    void aMessageForAClosedScopeOrACancelledCallGoesToTheNextReceive() {
        Scope brief = stage.heap.scope();
        var closed = brief.async().receive(channel, Duration.ofMinutes(1));
        var cancelled = scope.async().receive(channel, Duration.ofMinutes(1));
        Sent takes = stage.one(MessageType.WRITE);
        assertEquals(channel.id(), Bytes.i64(takes.requests().get(0), 1));
        brief.close();
        cancelled.cancel(false);
        stage.turn();
        stage.reply(takes, MESSAGE, MESSAGE);
        failure(ClosedException.class, closed);
        for (int i = 0; i < 2; i++) {
            var next = scope.async().receive(channel, Duration.ZERO);
            stage.none(MessageType.WRITE);
            assertTrue(result(next).isPresent());
        }
    }

    @Test
    void aClosingClientWaitsForItsTakesAndPutsBackWhatNobodyWantsInOrder() {
        var cancelled = List.of(receive(), receive());
        Sent takes = stage.one(MessageType.WRITE);
        cancelled.forEach(receive -> receive.cancel(false));
        var unused = stage.heap.closeAsync();
        stage.turn();
        stage.reply(takes, MESSAGE, ok(found(id(1, 3), image(id(2, 10)))));
        stage.none(MessageType.LEAVE);

        Sent putBack = stage.one(MessageType.WRITE);
        assertArrayEquals(putBack(id(2, 10), id(2, 9)), putBack.requests().get(0));
        stage.reply(putBack, ok());
        stage.pass(1);
        stage.last(MessageType.LEAVE);
    }

    @Test
    void aReceiveThatIsUnderWayAtACloseEndsAsItsTakeDoes() {
        var served = receive();
        Sent first = stage.one(MessageType.WRITE);
        var unanswered = receive();
        var waiting = receive();
        stage.turn();
        var unused = stage.heap.closeAsync();
        stage.turn();
        stage.reply(first, MESSAGE);
        assertTrue(result(served).isPresent());
        stage.none(MessageType.LEAVE);
        stage.pass(3000);
        stage.last(MessageType.LEAVE);
        assertTrue(failure(ClosedException.class, unanswered).mayHaveTakenEffect());
        assertFalse(failure(ClosedException.class, waiting).mayHaveTakenEffect());
    }

    @Test
    void messagesThatCannotGoBackAreHandedToWhoeverClosesTheClient() {
        var unreturned = closeWithTwoKept(() -> {
            for (Sent putBack : stage.take(MessageType.WRITE)) stage.reply(putBack, outcome(Outcome.HEAP_FULL));
        });
        assertEquals(
                List.of(id(2, 9), id(2, 10)),
                unreturned.stream().map(each -> each.message().view().getId(0)).toList());
        assertTrue(unreturned.stream().allMatch(each -> each.channelId() == channel.id() && !each.mayBeBack()));
        assertNull(result(stage.heap.closeAsync()), "only once");
    }

    @Test
    void thoseWhoseWayBackIsNotAnsweredAreHandedOverAsInDoubt() {
        var unreturned = closeWithTwoKept(() -> {});
        assertEquals(
                List.of(true, true),
                unreturned.stream().map(Unreturned::mayBeBack).toList());
    }

    private List<Unreturned> closeWithTwoKept(Runnable shard) {
        var cancelled = List.of(receive(), receive());
        Sent takes = stage.one(MessageType.WRITE);
        cancelled.forEach(receive -> receive.cancel(false));
        stage.reply(takes, MESSAGE, NEXT_MESSAGE);
        var closed = stage.heap.closeAsync();
        for (int ms = 0; ms < 34_000 && !closed.isDone(); ms++, stage.pass(1)) shard.run();
        return failure(UnreturnedMessagesException.class, closed).messages();
    }

    @Test
    void messagesThatWereBeingReadGoBackInOrderWhicheverIsGivenUpFirst() {
        var rests = List.of(new CompletableFuture<Message>(), new CompletableFuture<Message>());
        var calls = rests.stream()
                .map(rest -> scope.async().startReceive(channel, Duration.ZERO, message -> rest))
                .toList();
        stage.reply(stage.one(MessageType.WRITE), MESSAGE, NEXT_MESSAGE);
        var unused = stage.heap.closeAsync();
        for (int i = 0; i < 2; i++) {
            stage.none(MessageType.WRITE);
            calls.get(i).promise.cancel(false);
            rests.get(i).cancel(false);
            stage.turn();
        }
        assertArrayEquals(
                putBack(id(2, 10), id(2, 9)),
                stage.one(MessageType.WRITE).requests().get(0));
    }

    @Test
    void aMessageThatIsStillBeingReadForACancelledReceiveIsNotOvertaken() {
        var rest = new CompletableFuture<Message>();
        var cancelled = scope.async().startReceive(channel, Duration.ZERO, message -> rest);
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        cancelled.promise.cancel(false);
        var next = scope.async().startReceive(channel, Duration.ZERO, message -> rest.handle((a, b) -> message));
        stage.none(MessageType.WRITE);
        rest.cancel(false);
        stage.turn();
        assertEquals(id(2, 9), result(next.promise).orElseThrow().view().getId(0));

        var third = receive();
        stage.one(MessageType.WRITE);
        assertFalse(third.isDone(), "nor is it given twice");
    }

    private CompletableFuture<Optional<Message>> receive() {
        return scope.async().receive(channel, Duration.ofMinutes(1));
    }

    @Test
    void aMessageGoesBackOnceItsProgramHasLetGoOfTheChannel() {
        var cancelled = scope.async().receive(channel, Duration.ofMinutes(1));
        Sent take = stage.one(MessageType.WRITE);
        cancelled.cancel(false);
        stage.reply(take, MESSAGE);
        stage.pass(5);
        stage.none(MessageType.WRITE);

        Ref again = stage.heap.scope().keep(channel);
        scope.close();
        stage.pass(250);
        Sent putBack = stage.last(MessageType.WRITE);
        assertArrayEquals(putBack(id(2, 9)), putBack.requests().get(0));
        var next = stage.heap.scope().async().receive(again, Duration.ofMinutes(1));
        stage.none(MessageType.WRITE);
        stage.reply(putBack, outcome(Outcome.HEAP_FULL));
        for (int i = 0; i < 100 && !next.isDone(); i++, stage.pass(100))
            for (Sent retry : stage.take(MessageType.WRITE)) stage.reply(retry, outcome(Outcome.HEAP_FULL));
        assertTrue(result(next).isPresent(), "one that cannot go back is still kept");
    }

    @Test
    void aTakeThatHasNotLeftIsRecalledWhenItsReceiveEnds() {
        stage.down.add(1);
        var unused = scope.async().read(channel);
        stage.pass(1000);
        scope.async().receive(channel, Duration.ofMinutes(1)).cancel(false);
        var cancelled = scope.async().receive(channel, Duration.ofMinutes(1));
        stage.turn();
        cancelled.cancel(false);
        stage.pass(300);
        stage.down.clear();
        stage.pass(1000);
        stage.none(MessageType.WRITE);
    }

    @Test
    void aMessageWhoseScopeClosesBeforeTheRestOfItIsReadGoesToTheNextReceive() {
        Scope brief = stage.heap.scope();
        var call = brief.async()
                .startReceive(channel, Duration.ZERO, message -> brief.async().read(requireNonNull(message.ref(0))));
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        stage.pass(5400);
        var outcome = failure(OutcomeUnknownException.class, call.promise).outcome();
        brief.close();
        stage.pass(5400);
        failure(ClosedException.class, outcome);

        Sent putBack = stage.last(MessageType.WRITE);
        assertArrayEquals(putBack(id(2, 9)), putBack.requests().get(0));
        var next = scope.async().receive(channel, Duration.ZERO);
        stage.none(MessageType.WRITE);
        stage.reply(putBack, ok());
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        assertTrue(result(next).isPresent());
    }

    @Test
    void anExpiryBeforeTheRestOfAMessageIsReadLeavesItInDoubt() {
        var call = scope.async()
                .startReceive(channel, Duration.ZERO, message -> scope.async().read(requireNonNull(message.ref(0))));
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        stage.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
        assertTrue(failure(ExpiredException.class, call.promise).mayHaveTakenEffect());
    }

    @Test
    void anInterruptedReceiveIsGivenTheMessageOfATakeThatHasLeft() {
        var call = scope.async().startReceive(channel, Duration.ofMinutes(1), CompletableFuture::completedFuture);
        Sent take = stage.one(MessageType.WRITE);
        call.callOff();
        stage.pass(500);
        stage.reply(take, MESSAGE);
        assertTrue(result(call.promise).isPresent());

        var unanswered = scope.async().startReceive(channel, Duration.ofMinutes(1), CompletableFuture::completedFuture);
        stage.turn();
        unanswered.callOff();
        stage.pass(1000);
        assertTrue(result(unanswered.promise).isEmpty());
    }

    @Test
    void aTransactionThatSendsWaitsForEarlierSendsAndNoLongerThanItsDeadline() {
        var first = stage.heap.scope(Duration.ofMinutes(1)).async().send(channel, Draft.of());
        Sent unanswered = stage.one(MessageType.WRITE);
        var hasty = sendInTransaction();
        stage.pass(4000);
        var patient = sendInTransaction();
        stage.pass(1000);
        failure(RefusedException.class, hasty);
        assertTrue(stage.take(MessageType.WRITE).stream().allMatch(frame -> frame.number() == unanswered.number()));

        stage.reply(unanswered, ok());
        stage.reply(stage.one(MessageType.WRITE), ok(new Writer().i64(id(1, 4))));
        assertTrue(first.isDone() && result(patient));
    }

    @Test
    void aLaterSendDoesNotPassATransactionThatIsWaitingSo() {
        var first = send(0);
        Sent earlier = stage.one(MessageType.WRITE);
        var second = sendInTransaction();
        var third = send(2);
        stage.none(MessageType.WRITE);
        stage.reply(earlier, ok());
        stage.reply(stage.one(MessageType.WRITE), ok(new Writer().i64(id(1, 4))), outcome(Outcome.BAD_ARGUMENT, 0));
        assertTrue(first.isDone() && result(second) && third.isCompletedExceptionally());
    }

    @Test
    void aMixOfPlainSendsAndTransactionsIsPipelinedInOrder() {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int number = 0; number < 100; number++) {
            calls.add(number % 2 == 0 ? send(number) : sendInTransaction(number));
            stage.turn();
        }
        List<Integer> delivered = new ArrayList<>();
        for (int roundTrip = 0; roundTrip < 8; roundTrip++) delivered.addAll(acceptAll());
        assertEquals(IntStream.range(0, 100).boxed().toList(), delivered);
        calls.forEach(Stage::result);
    }

    @Test
    void aTransactionThatIsTurnedDownWithAnEarlierSendGoesAgainBehindIt() {
        for (Sent write : sendAndTransactionInFlight()) stage.reply(write, outcome(Outcome.CHANNEL_FULL));
        for (int ms = 0; ms < 100; ms++, stage.pass(1)) {
            for (Sent write : stage.take(MessageType.WRITE)) {
                assertEquals(List.of(2), numbersIn(write));
                stage.reply(write, outcome(Outcome.CHANNEL_FULL));
            }
        }
        List<Integer> delivered = new ArrayList<>();
        for (int ms = 0; ms < 200; ms++, stage.pass(1)) delivered.addAll(acceptAll());
        assertEquals(List.of(2, 3), delivered);
    }

    @Test
    void aSendThatATransactionHasOvertakenNeverGoesAgain() {
        List<Sent> both = sendAndTransactionInFlight();
        stage.reply(both.get(0), outcome(Outcome.CHANNEL_FULL));
        stage.pass(20);
        stage.none(MessageType.WRITE);
        stage.reply(both.get(1), ok(new Writer().i64(id(1, 4))));
        stage.pass(200);
        stage.none(MessageType.WRITE);
    }

    /** X5. The earlier send may wait for room until its deadline, and others would wait for the locks. */
    @Test
    void aTransactionGivesUpItsLocksRatherThanWaitLongBehindASend() {
        Ref elsewhere = stage.lend(scope, id(2, 1));
        List<Sent> earlier = sendAndTransactionInFlight();
        var unused = send(4);
        Sent plain = stage.one(MessageType.WRITE);
        stage.reply(earlier.get(0), ok());
        stage.reply(earlier.get(1), ok(new Writer().i64(id(1, 4))));
        var committed = scope.async().transactOnce(tx -> {
            tx.setLong(elsewhere, 0, 1);
            tx.send(channel, Draft.of());
            return CompletableFuture.completedFuture(true);
        });
        Sent prepare = stage.one(MessageType.WRITE);
        stage.reply(plain, outcome(Outcome.CHANNEL_FULL));
        stage.reply(prepare, ok());
        stage.pass(150);
        failure(ConflictException.class, committed);
        assertTrue(stage.take(MessageType.WRITE).stream()
                .anyMatch(write -> write.group() == 2 && write.requests().get(0)[0] == Op.ABORT.code()));
    }

    /** Messages 2 and 3, once 0 and 1 have opened the window. */
    private List<Sent> sendAndTransactionInFlight() {
        var unused = send(0);
        Sent first = stage.one(MessageType.WRITE);
        unused = send(1);
        Sent second = stage.one(MessageType.WRITE);
        stage.reply(first, ok());
        unused = send(2);
        Sent plain = stage.one(MessageType.WRITE);
        stage.reply(second, ok());
        var committed = sendInTransaction(3);
        Sent commit = stage.one(MessageType.WRITE);
        assertFalse(committed.isDone());
        return List.of(plain, commit);
    }

    /** Answers all that is on its way, and gives the messages' numbers. */
    private List<Integer> acceptAll() {
        List<Integer> numbers = new ArrayList<>();
        for (Sent write : stage.take(MessageType.WRITE)) {
            numbers.addAll(numbersIn(write));
            stage.reply(
                    write,
                    write.requests().stream()
                            .map(request -> ok(new Writer().i64(id(1, 4))))
                            .toArray(Writer[]::new));
        }
        return numbers;
    }

    private static List<Integer> numbersIn(Sent write) {
        return write.requests().stream().map(request -> (int) request[13]).toList();
    }

    private CompletableFuture<Boolean> sendInTransaction() {
        return sendInTransaction(0);
    }

    private CompletableFuture<Boolean> sendInTransaction(int number) {
        return scope.async().transact(tx -> {
            tx.send(channel, Draft.of().bytes(new byte[] {(byte) number}));
            return CompletableFuture.completedFuture(true);
        });
    }

    /** The request that puts back messages with these references. */
    private byte[] putBack(long... refs) {
        Writer request = new Writer();
        for (long ref : refs) {
            Writer image = image(ref);
            request.code(Op.PUT_BACK).i64(channel.id()).raw(image.array(), 0, image.length());
        }
        return request.toArray();
    }

    @Test
    void aLaterTakeDoesNotHandOverItsMessageFirst() {
        var first = scope.async().receive(channel, Duration.ofMinutes(1));
        Sent earlier = stage.one(MessageType.WRITE);
        var second = scope.async().receive(channel, Duration.ofMinutes(1));
        Writer later = ok(found(id(1, 3), image()));
        stage.reply(stage.one(MessageType.WRITE), later);
        assertFalse(first.isDone());
        stage.reply(earlier, MESSAGE);
        assertEquals(1, result(first).orElseThrow().refCount());
        assertEquals(0, result(second).orElseThrow().refCount());
    }

    @Test
    void aReceiveDoesNotWaitOutTheDeadlineOfALaterOne() {
        stage.down.add(1);
        var unanswered = scope.async().read(channel);
        stage.pass(1000);
        var first = scope.async().receive(channel, Duration.ZERO);
        stage.pass(4000);
        var second = scope.async().receive(channel, Duration.ZERO);
        stage.pass(1020);
        failure(RefusedException.class, first);
        stage.pass(4000);
        failure(RefusedException.class, second);
        failure(RefusedException.class, unanswered);
    }

    @Test
    void aReceiveKeepsItsOwnDeadlineBehindAPatientOne() {
        var patient = stage.heap.scope(Duration.ofMinutes(1)).async().receive(channel, Duration.ZERO);
        var hasty = scope.async().receive(channel, Duration.ZERO);
        stage.pass(5400);
        failure(OutcomeUnknownException.class, hasty);
        assertFalse(patient.isDone());
    }

    @Test
    void aReceiveIsTimedFromItsCallAndEndsSoonAfterItsDeadline() {
        var patient = stage.heap.scope(Duration.ofMinutes(1)).async().receive(channel, Duration.ZERO);
        var hasty = scope.async().receive(channel, Duration.ZERO);
        stage.stall(1000);
        stage.pass(4060);
        failure(OutcomeUnknownException.class, hasty);
        assertFalse(patient.isDone());
    }

    @Test
    void anUnknownReceiveIsNotCalledEmptyUnlessATakeFoundNothing() {
        var receive = scope.async().receive(channel, Duration.ZERO);
        Sent take = stage.one(MessageType.WRITE);
        stage.pass(5400);
        var outcome = failure(OutcomeUnknownException.class, receive).outcome();
        stage.reply(take, outcome(Outcome.BUSY));
        failure(RefusedException.class, outcome);
    }

    @Test
    void anUnknownReceiveIsEmptyIfItsTakeFindsNothing() {
        var receive = scope.async().receive(channel, Duration.ZERO);
        Sent take = stage.one(MessageType.WRITE);
        stage.pass(5400);
        var outcome = failure(OutcomeUnknownException.class, receive).outcome();
        stage.reply(take, EMPTY);
        assertEquals(Optional.empty(), result(outcome));
    }

    @Test
    void takesGoAlongWithWritesOnlyWhileMessagesKeepComing() {
        var first = scope.async().receive(channel, Duration.ofMinutes(1));
        stage.reply(stage.one(MessageType.WRITE), MESSAGE);
        stage.turn();
        List<CompletableFuture<?>> waiting = new ArrayList<>();
        for (int i = 0; i < 3; i++) waiting.add(scope.async().receive(channel, Duration.ofMinutes(1)));
        stage.reply(stage.one(MessageType.WRITE), MESSAGE, EMPTY);
        for (Sent more : stage.take(MessageType.WRITE))
            stage.reply(more, more.requests().stream().map(take -> EMPTY).toArray(Writer[]::new));
        var sent = send(0);
        stage.reply(stage.one(MessageType.WRITE), ok(), MESSAGE);
        assertTrue(first.isDone() && sent.isDone() && waiting.get(1).isDone());
        for (Sent more : stage.take(MessageType.WRITE))
            stage.reply(more, more.requests().stream().map(take -> EMPTY).toArray(Writer[]::new));
        stage.pass(20);
        var alone = send(1);
        assertEquals(1, stage.one(MessageType.WRITE).requests().size());
        assertFalse(alone.isDone());
    }

    private CompletableFuture<Void> send(int number) {
        return scope.async().send(channel, new byte[] {(byte) number});
    }
}

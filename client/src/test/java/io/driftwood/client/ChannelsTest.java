package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T2: the order of a program's sends. */
class ChannelsTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref channel = stage.lend(scope, id(1, 1));

    /** Enough for a few transactions, so that most tests see no leases. */
    @BeforeEach
    void stockUpOnBlanks() {
        var sent = sendInTransaction();
        stage.grantBlanks();
        acceptAll();
        assertTrue(result(sent));
    }

    @Test
    void noSendPassesATransactionThatWaitsForBlanks() {
        List<CompletableFuture<?>> calls = List.of(sendLargeInTransaction(0), sendInTransaction(1), send(2));
        assertEquals(List.of(), acceptAll());
        assertEquals(List.of(0, 1, 2), acceptAll());
        calls.forEach(Stage::result);
    }

    @Test
    void aSendWaitsBehindItNoLongerThanItsOwnDeadline() {
        var first = sendLargeInTransaction(0);
        var hasty = stage.heap.scope(Duration.ofMillis(100)).async().send(channel, new byte[] {1});
        Sent lease = stage.one(MessageType.WRITE);
        stage.pass(101);
        failure(RefusedException.class, hasty);
        stage.take(MessageType.WRITE);
        stage.reply(lease, lease.requests().stream().map(stage::grant).toArray(Writer[]::new));
        assertEquals(List.of(0), acceptAll());
        assertTrue(result(first));
    }

    @Test
    void aQueuedSendEndsAtItsDeadlineHoweverShort() {
        var first = send(0);
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.CHANNEL_FULL));
        var hasty = stage.heap.scope(Duration.ofMillis(3)).async().send(channel, new byte[] {1});
        stage.pass(4);
        failure(ChannelFullException.class, hasty);
        assertFalse(first.isDone());
    }

    private CompletableFuture<Boolean> sendLargeInTransaction(int number) {
        byte[] message = new byte[200];
        message[199] = (byte) number;
        return sendInTransaction(message);
    }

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
                delivered.addAll(numbersIn(write));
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
    void aTransactionThatSendsWaitsForEarlierSendsAndNoLongerThanItsDeadline() {
        var first = stage.heap.scope(Duration.ofMinutes(1)).async().send(channel, Draft.of());
        Sent unanswered = stage.one(MessageType.WRITE);
        var hasty = sendInTransaction();
        stage.pass(4000);
        var patient = sendInTransaction();
        stage.pass(1000);
        failure(RefusedException.class, hasty);
        List<Sent> others = stage.take(MessageType.WRITE).stream()
                .filter(frame -> frame.number() != unanswered.number())
                .toList();
        // They may only ask for blanks.
        for (Sent lease : others)
            stage.reply(lease, lease.requests().stream().map(stage::grant).toArray(Writer[]::new));

        stage.reply(unanswered, ok());
        stage.reply(stage.one(MessageType.WRITE), ok());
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
        stage.reply(stage.one(MessageType.WRITE), ok(), outcome(Outcome.BAD_ARGUMENT, 0));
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
        stage.reply(both.get(1), ok());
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
        stage.reply(earlier.get(1), ok());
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
                .anyMatch(write -> write.group() == 2 && write.requests().get(0)[0] == RequestKind.ABORT.code()));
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
                            .map(request -> Stage.isLease(request) ? stage.grant(request) : ok())
                            .toArray(Writer[]::new));
        }
        return numbers;
    }

    private static List<Integer> numbersIn(Sent write) {
        return write.requests().stream()
                .filter(request -> !Stage.isLease(request))
                .map(ChannelCase::withoutPlace)
                .map(request -> (int) request[request[0] == RequestKind.COMMIT.code() ? request.length - 1 : 13])
                .toList();
    }

    private CompletableFuture<Boolean> sendInTransaction() {
        return sendInTransaction(0);
    }

    private CompletableFuture<Boolean> sendInTransaction(int number) {
        return sendInTransaction(new byte[] {(byte) number});
    }

    private CompletableFuture<Boolean> sendInTransaction(byte[] message) {
        return scope.async().transact(tx -> {
            tx.send(channel, Draft.of().bytes(message));
            return CompletableFuture.completedFuture(true);
        });
    }

    private CompletableFuture<Void> send(int number) {
        return scope.async().send(channel, new byte[] {(byte) number});
    }
}

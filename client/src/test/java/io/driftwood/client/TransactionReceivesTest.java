package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** T2: a commit acknowledges what a receive has returned to its body, and nothing else. */
class TransactionReceivesTest extends ChannelCase {
    private CompletableFuture<Optional<Message>> receiveInTransaction() {
        return transact(tx -> tx.receive(channel, MINUTE));
    }

    private <T> CompletableFuture<T> transact(Function<Transaction, T> body) {
        return stage.callers.start(() -> scope.transact(body));
    }

    /** On one more thread, which shares the transaction. */
    private CompletableFuture<Optional<Message>> receiveBeside(Transaction tx, Ref from) {
        return stage.callers.start(() -> tx.receive(from, MINUTE));
    }

    @Test
    void aTransactionsAttemptsShareOneLease() {
        var committed = receiveInTransaction();
        stage.reply(expect("LEASE"), leased(2));
        stage.reply(expect("ACKNOWLEDGE 2"), outcome(Outcome.CONFLICT));
        stage.pass(20);
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        assertEquals(2, numberOf(committed));
        stage.none(MessageType.WRITE);
    }

    @Test
    void oneWhoseLeaseHasEndedLeasesAgain() {
        var committed = receiveInTransaction();
        stage.reply(expect("LEASE"), leased(2));
        stage.reply(expect("ACKNOWLEDGE 2"), outcome(Outcome.LEASE_ENDED));
        stage.reply(expect("RELEASE 2"), ok());
        stage.pass(20);
        stage.reply(expect("LEASE"), leased(3));
        stage.reply(expect("ACKNOWLEDGE 3"), ok());
        assertEquals(3, numberOf(committed));
    }

    @Test
    void oneWhoseBodyThrowsReleasesItsMessage() {
        var thrown = transact(tx -> {
            tx.receive(channel, MINUTE);
            throw new IllegalStateException("not today");
        });
        stage.reply(expect("LEASE"), leased(2));
        confirmLease(ok());
        failure(IllegalStateException.class, thrown);
        expect("RELEASE 2");
    }

    @Test
    void butRunsAgainIfItsLeaseHadEndedByThen() {
        var committed = transact(tx -> {
            if (tx.receive(channel, Duration.ZERO).isPresent()) throw new IllegalStateException("a rival has done it");
            return true;
        });
        stage.reply(expect("LEASE"), leased(2));
        confirmLease(outcome(Outcome.LEASE_ENDED));
        stage.reply(expect("RELEASE 2"), ok());
        stage.pass(20);
        stage.reply(expect("LEASE"), EMPTY);
        assertTrue(result(committed));
    }

    private void confirmLease(Writer outcome) {
        Sent read = stage.one(MessageType.READ);
        assertEquals(List.of("EXPECT_LEASE"), told(read));
        stage.reply(read, outcome);
    }

    @Test
    void aMessageIsAcknowledgedWhateverTheBodyDoesWithIt() {
        var committed = transact(tx -> tx.receive(channel, MINUTE).isPresent());
        stage.reply(expect("LEASE"), leased(2));
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        assertTrue(result(committed));
    }

    @Test
    void oneThatReturnsWhileAnotherThreadStillReceivesIsAMistakeAndAcknowledgesNothing() {
        var returned = new CompletableFuture<Boolean>();
        var mistaken = scope.async().transact(tx -> {
            var unused = receiveBeside(tx, channel);
            return returned;
        });
        Sent asked = expect("LEASE");
        returned.complete(true);
        stage.reply(asked, leased(2));
        failure(BadArgumentException.class, mistaken);
        expect("RELEASE 2");
    }

    @Test
    void threadsThatShareATransactionGetAMessageEach() {
        var committed = scope.async()
                .transact(tx -> receiveBeside(tx, channel).thenCombine(receiveBeside(tx, channel), List::of));
        List<Sent> asked = stage.take(MessageType.WRITE);
        stage.reply(asked.get(0), leased(2));
        stage.reply(asked.get(1), leased(3));
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        assertEquals(
                List.of(id(2, 2), id(2, 3)),
                result(committed).stream()
                        .map(got -> got.orElseThrow().view().getId(0))
                        .toList());
    }

    @Test
    void aLeaseThatTheBodyDoesNotAcknowledgeGoesBackWithItsScope() {
        var leases = scope.async().lease(channel, 2, MINUTE, MINUTE);
        stage.reply(expect("LEASE"), leased(2, 3));
        var committed = scope.async().transact(tx -> {
            tx.acknowledge(result(leases).get(0));
            return completedFuture(true);
        });
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        assertTrue(result(committed));
        scope.close();
        expect("RELEASE 3");
    }

    @Test
    void oneThatItsCallerHasGivenUpTakesNoLaterMessage() {
        var cancelled = scope.async().transact(tx -> receiveBeside(tx, channel));
        Sent asked = expect("LEASE");
        cancelled.cancel(false);
        stage.turn();
        stage.reply(asked, leased(2));
        expect("RELEASE 2");
    }

    @Test
    void norDoesItAcknowledgeOneThatItHas() {
        var returned = new CompletableFuture<Boolean>();
        var timedOut =
                scope.async().transactOnce(tx -> receiveBeside(tx, channel).thenCompose(got -> returned));
        stage.reply(expect("LEASE"), leased(2));
        timedOut.completeExceptionally(new IllegalStateException("too slow"));
        returned.complete(true);
        assertEquals("RELEASE 2", told(stage.one(MessageType.WRITE)).get(0));
    }

    @Test
    void itsScopesCloseEndsItsWait() {
        var closed = receiveInTransaction();
        stage.reply(expect("LEASE"), EMPTY);
        scope.close();
        stage.pass(300);
        failure(ClosedException.class, closed);
    }

    @Test
    void aWaitForASecondMessageEndsWellWithinTheLeaseOfTheFirst() {
        for (boolean isAtOnce : List.of(false, true)) {
            Ref other = stage.lend(scope, id(2, isAtOnce ? 100 : 101));
            var committed = transact(tx -> {
                if (!isAtOnce) return tx.receive(channel, MINUTE).flatMap(first -> tx.receive(other, MINUTE));
                var second = receiveBeside(tx, other);
                tx.receive(channel, MINUTE);
                return tx.await(second);
            });
            for (int round = 0; round < 2; round++)
                for (Sent write : stage.take(MessageType.WRITE))
                    stage.reply(write, write.group() == 1 ? leased(2) : EMPTY);
            stage.pass(2400);
            stage.none(MessageType.WRITE);
            stage.pass(101);
            stage.reply(expect("ACKNOWLEDGE 2"), ok());
            assertEquals(Optional.empty(), result(committed));
        }
    }

    @Test
    void aWaitThatFindsNothingOrFollowsAConflictDoesNotCountEither() {
        var committed = transact(tx -> {
            tx.receive(channel, Duration.ofSeconds(20));
            tx.setRoot("done", null);
            return true;
        });
        for (int attempt = 1; attempt <= 3; attempt++) {
            stage.reply(expect("LEASE"), EMPTY);
            stage.pass(20_000);
            stage.reply(stage.last(MessageType.WRITE), attempt < 3 ? outcome(Outcome.CONFLICT) : ok());
            stage.pass(20);
        }
        assertTrue(result(committed));
    }

    @Test
    void itsWaitDoesNotCountAgainstItsDeadline() {
        var committed = receiveInTransaction();
        stage.reply(expect("LEASE"), EMPTY);
        stage.pass(30_000);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        stage.reply(expect("LEASE"), leased(2));
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        assertEquals(2, numberOf(committed));
    }

    @Test
    void norIsItInTheTimeThatTheListenerIsTold() {
        var unused = receiveInTransaction();
        stage.reply(expect("LEASE"), EMPTY);
        stage.pass(30_000);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        stage.reply(expect("LEASE"), leased(2));
        Sent commit = expect("ACKNOWLEDGE 2");
        stage.pass(3);
        stage.reply(commit, ok());
        assertEquals(List.of(3 * Stage.MS), transactionsNs);
    }
}

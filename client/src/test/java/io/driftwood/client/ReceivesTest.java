package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.LeaveMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T2: a message is acknowledged only if a caller has it, and released otherwise. */
class ReceivesTest extends ChannelCase {
    @Test
    void aReceiveWaitsToBeWokenAndThenAcknowledges() {
        var receive = receive();
        stage.reply(expect("LEASE"), EMPTY);
        stage.one(MessageType.WATCH);
        stage.pass(10_000);
        stage.none(MessageType.WRITE);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        stage.reply(expect("LEASE"), leased(2));
        assertEquals(2, numberOf(receive));
        expect("ACKNOWLEDGE 2");
    }

    @Test
    void anAcknowledgementIsSentUntilItIsAnswered() {
        var receive = receive();
        stage.reply(expect("LEASE"), leased(2));
        scope.close();
        int tries = 0;
        for (int ms = 0; ms < 20_000; ms++, stage.pass(1)) {
            for (Sent write : stage.take(MessageType.WRITE)) {
                assertEquals(List.of("ACKNOWLEDGE 2"), told(write));
                stage.reply(write, outcome(Outcome.BUSY));
                tries++;
            }
        }
        assertTrue(tries > 200 && result(receive).isPresent(), tries + " tries");
    }

    @Test
    void aScopeThatClosesAsSoonAsItHasItsMessageStillAcknowledges() {
        var closed = receive().thenRun(scope::close);
        stage.reply(expect("LEASE"), leased(2));
        assertTrue(closed.isDone());
        expect("ACKNOWLEDGE 2");
    }

    @Test
    void aReceiveThatIsNotAnsweredIsRefusedAndItsMessageReleased() {
        var receive = scope.async().receive(channel, Duration.ofMillis(10));
        stage.pass(1000);
        assertFalse(receive.isDone());
        stage.pass(4100);
        assertFalse(failure(RefusedException.class, receive).mayHaveTakenEffect());
        stage.reply(stage.last(MessageType.WRITE), leased(2));
        expect("RELEASE 2");
    }

    @Test
    void oneWhoseRequestHasLeftEndsAtItsDeadline() {
        var receive = scope.async().receive(channel, Duration.ZERO);
        expect("LEASE");
        stage.pass(5000);
        failure(RefusedException.class, receive);
    }

    @Test
    void aPollLooksForItselfEvenWhileOthersWait() {
        var waiting = receive();
        stage.reply(expect("LEASE"), EMPTY);
        var poll = scope.async().receive(channel, Duration.ZERO);
        stage.pass(1);
        assertFalse(poll.isDone());
        stage.reply(expect("LEASE"), EMPTY);
        assertTrue(result(poll).isEmpty());
        assertFalse(waiting.isDone());
    }

    @Test
    void aMessageForAClosedScopeOrACancelledCallIsReleased() {
        Scope brief = stage.heap.scope();
        var closed = brief.async().receive(channel, MINUTE);
        var cancelled = receive();
        Sent leases = expect("LEASE", "LEASE");
        brief.close();
        cancelled.cancel(false);
        stage.turn();
        stage.reply(leases, leased(2), leased(3));
        failure(ClosedException.class, closed);
        expect("RELEASE 2", "RELEASE 3");
    }

    @Test
    void soIsOneForAFutureThatItsCallerHasCompleted() {
        var rest = new CompletableFuture<Message>();
        var receive = scope.async().receive(channel, MINUTE, message -> rest.thenApply(none -> message));
        stage.reply(expect("LEASE"), leased(2));
        receive.complete(Optional.empty());
        rest.complete(null);
        expect("RELEASE 2");
    }

    @Test
    void whatIsOnItsWayDoesNotOvertakeAMessageThatHasBeenReleased() {
        var cancelled = scope.async().receive(channel, MINUTE, message -> new CompletableFuture<Message>());
        stage.reply(expect("LEASE"), leased(2));
        var next = receive();
        Sent overtaking = expect("LEASE");
        cancelled.cancel(false);
        Sent release = expect("RELEASE 2");
        stage.reply(overtaking, leased(3));
        stage.reply(release, ok());
        assertFalse(next.isDone());
        stage.reply(expect("RELEASE 3", "LEASE"), ok(), leased(2));
        assertEquals(2, numberOf(next));
    }

    @Test
    void aCallIsNotGivenWhatWasLeasedBeforeItBegan() {
        var cancelled = receive();
        Sent early = expect("LEASE");
        cancelled.cancel(false);
        var next = receive();
        stage.turn();
        stage.reply(early, leased(2));
        assertFalse(next.isDone());
        expect("RELEASE 2", "LEASE");
    }

    @Test
    void aLaterAnswerDoesNotHandOverItsMessageFirst() {
        var first = receive();
        Sent earlier = expect("LEASE");
        var second = receive();
        stage.reply(expect("LEASE"), leased(3));
        assertFalse(first.isDone());
        stage.reply(earlier, leased(2));
        assertEquals(List.of(2, 3), List.of(numberOf(first), numberOf(second)));
    }

    @Test
    void aCloseEndsItsReceivesAndSendsWhatItOwesBeforeItLeaves() {
        var served = receive();
        var unserved = receive();
        stage.reply(expect("LEASE", "LEASE"), leased(2), EMPTY);
        Sent acknowledgement = stage.one(MessageType.WRITE);
        assertEquals(List.of("ACKNOWLEDGE 2", "LEASE"), told(acknowledgement));
        var unused = stage.heap.closeAsync();
        stage.turn();
        assertFalse(failure(ClosedException.class, unserved).mayHaveTakenEffect());
        stage.reply(acknowledgement, ok(), leased(3));
        stage.pass(1);
        stage.none(MessageType.LEAVE);
        stage.reply(expect("RELEASE 3"), ok());
        stage.pass(1);
        assertFalse(LeaveMessage.read(stage.last(MessageType.LEAVE).in()).holdsMessages());
        assertEquals(2, numberOf(served));
    }

    @Test
    void aCloseThatIsNotAnsweredAsksToBeFencedInstead() {
        var reading = scope.async().receive(channel, MINUTE, message -> new CompletableFuture<Message>());
        stage.reply(expect("LEASE"), leased(2));
        var unused = stage.heap.closeAsync();
        expect("RELEASE 2");
        failure(ClosedException.class, reading);
        stage.pass(2900);
        stage.none(MessageType.LEAVE);
        stage.pass(101);
        assertTrue(LeaveMessage.read(stage.last(MessageType.LEAVE).in()).holdsMessages());
    }

    @Test
    void aRequestThatHasNotLeftIsRecalledWhenItsReceiveEnds() {
        stage.down.add(1);
        var unused = scope.async().read(channel);
        stage.pass(1000);
        receive().cancel(false);
        var cancelled = receive();
        stage.turn();
        cancelled.cancel(false);
        stage.pass(300);
        stage.down.clear();
        stage.pass(1000);
        stage.none(MessageType.WRITE);
    }

    private CompletableFuture<Optional<View>> receiveAndRead() {
        var receive = scope.async()
                .receive(channel, Duration.ZERO, message -> scope.async().read(requireNonNull(message.ref(0))));
        stage.reply(expect("LEASE"), leased(2));
        return receive;
    }

    @Test
    void aMessageWhoseRestCannotBeReadInTimeIsReleased() {
        var receive = receiveAndRead();
        stage.pass(5400);
        failure(RefusedException.class, receive);
        assertEquals(List.of("RELEASE 2"), told(stage.last(MessageType.WRITE)));
    }

    @Test
    void anExpiryBeforeTheRestIsReadLeavesNoDoubt() {
        var receive = receiveAndRead();
        stage.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
        assertFalse(failure(ExpiredException.class, receive).mayHaveTakenEffect());
        stage.none(MessageType.WRITE);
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
    void aReceiveIsTimedFromItsCallAndKeepsItsOwnDeadlineBehindAPatientOne() {
        var patient = stage.heap.scope(MINUTE).async().receive(channel, Duration.ZERO);
        var hasty = scope.async().receive(channel, Duration.ZERO);
        stage.stall(1000);
        stage.pass(4060);
        failure(RefusedException.class, hasty);
        assertFalse(patient.isDone());
    }

    @Test
    void leasesGoAlongWithWritesOnlyWhileMessagesKeepComing() {
        var first = receive();
        var waiting = receive();
        stage.reply(expect("LEASE", "LEASE"), leased(2), EMPTY);
        stage.reply(expect("ACKNOWLEDGE 2", "LEASE"), ok(), EMPTY);
        var sent = scope.async().send(channel, Draft.of());
        stage.reply(expect("ALLOCATE", "LEASE"), ok(), EMPTY);
        stage.pass(20);
        var alone = scope.async().send(channel, Draft.of());
        expect("ALLOCATE");
        assertTrue(first.isDone() && sent.isDone() && !waiting.isDone() && !alone.isDone());
    }

    private List<LeasedMessage<Message>> lease(int... messages) {
        var leases = scope.async().lease(channel, messages.length, MINUTE, MINUTE);
        stage.reply(expect("LEASE"), leased(messages));
        stage.none(MessageType.WRITE);
        return result(leases);
    }

    @Test
    void aScopeReleasesTheLeasesThatItHasNotAcknowledged() {
        var leases = lease(2, 3, 4);
        var acknowledged = leases.get(1).acknowledgeAsync();
        stage.reply(expect("ACKNOWLEDGE 3"), ok());
        assertTrue(acknowledged.isDone());
        leases.get(1).release();
        leases.get(2).release();
        scope.close();
        expect("RELEASE 4", "RELEASE 2");
    }

    @Test
    void aReleaseWaitsForAnAcknowledgementThatIsUnderWay() {
        var acknowledged = lease(2).get(0).acknowledgeAsync();
        scope.close();
        stage.reply(expect("ACKNOWLEDGE 2"), outcome(Outcome.BUSY));
        stage.pass(5);
        stage.reply(expect("ACKNOWLEDGE 2"), outcome(Outcome.LEASE_ENDED));
        assertFalse(failure(LeaseEndedException.class, acknowledged).mayHaveTakenEffect());
        expect("RELEASE 2");
    }

    @Test
    void termsThatMakeNoSenseAreRefusedAtOnce() {
        AsyncScope async = scope.async();
        assertThrows(BadArgumentException.class, () -> async.lease(channel, 0, MINUTE, MINUTE));
        assertThrows(BadArgumentException.class, () -> async.lease(channel, 4097, MINUTE, MINUTE));
        assertThrows(BadArgumentException.class, () -> async.lease(channel, Duration.ZERO, MINUTE));
        assertThrows(BadArgumentException.class, () -> async.lease(channel, Duration.ofDays(2), MINUTE));
    }

    private CompletableFuture<Optional<Message>> receiveInTransaction() {
        return scope.async().transact(tx -> tx.receiveAsync(channel, MINUTE));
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
        var thrown = scope.async()
                .transact(tx -> tx.receiveAsync(channel, MINUTE).thenAccept(message -> {
                    throw new IllegalStateException("not today");
                }));
        stage.reply(expect("LEASE"), leased(2));
        confirmLease(ok());
        failure(IllegalStateException.class, thrown);
        expect("RELEASE 2");
    }

    @Test
    void butRunsAgainIfItsLeaseHadEndedByThen() {
        var committed = scope.async()
                .transact(tx -> tx.receiveAsync(channel, Duration.ZERO).thenApply(message -> {
                    if (message.isPresent()) throw new IllegalStateException("a rival has done it");
                    return true;
                }));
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
    void oneThatReturnsWhileAReceiveIsOpenIsAMistakeAndAcknowledgesNothing() {
        var mistaken = scope.async().transact(tx -> completedFuture(List.of(tx.receiveAsync(channel, MINUTE))));
        for (Sent write : stage.take(MessageType.WRITE)) stage.reply(write, leased(2));
        failure(BadArgumentException.class, mistaken);
        for (Sent write : stage.take(MessageType.WRITE)) assertEquals(List.of("RELEASE 2"), told(write));
    }

    @Test
    void soIsOneThatHasNotLookedAtAMessageThatCame() {
        var returned = new CompletableFuture<Boolean>();
        var mistaken = scope.async().transact(tx -> {
            var unused = tx.receiveAsync(channel, MINUTE);
            return returned;
        });
        stage.reply(expect("LEASE"), leased(2));
        returned.complete(true);
        confirmLease(ok());
        failure(BadArgumentException.class, mistaken);
        expect("RELEASE 2");
    }

    @Test
    void soIsOneThatRacesTwoReceivesThoughBothHaveAMessage() {
        var mistaken = scope.async().transact(tx -> {
            var first = tx.receiveAsync(channel, MINUTE).thenApply(message -> message);
            var second = tx.receiveAsync(channel, MINUTE);
            return first.thenCombine(second, (one, other) -> one)
                    .thenCompose(both -> first.applyToEither(second, message -> message));
        });
        stage.reply(expect("LEASE", "LEASE"), leased(2), leased(3));
        stage.reply(stage.one(MessageType.READ), ok());
        failure(BadArgumentException.class, mistaken);
        expect("RELEASE 2", "RELEASE 3");
    }

    @Test
    void soIsOneThatTakesEitherOfTwoMessagesAndCancelsTooLate() {
        var returned = new CompletableFuture<Boolean>();
        var mistaken = scope.async().transact(tx -> {
            var first = tx.receiveAsync(channel, MINUTE);
            var second = tx.receiveAsync(channel, MINUTE);
            return new CompletableFuture<Optional<Message>>()
                    .applyToEither(first, message -> message)
                    .applyToEither(second, message -> message)
                    .thenCombine(returned, (message, now) -> List.of(first.cancel(false), second.cancel(false)));
        });
        stage.reply(expect("LEASE", "LEASE"), leased(2), leased(3));
        returned.complete(true);
        stage.reply(stage.one(MessageType.READ), ok());
        failure(BadArgumentException.class, mistaken);
        expect("RELEASE 2", "RELEASE 3");
    }

    @Test
    void oneThatCancelsItsOtherReceiveAcknowledgesOnlyWhatItTook() {
        var committed = scope.async().transact(tx -> {
            var first = tx.receiveAsync(channel, MINUTE);
            var second = tx.receiveAsync(channel, MINUTE);
            return first.thenApply(message -> second.cancel(false));
        });
        Sent earlier = expect("LEASE", "LEASE");
        stage.reply(earlier, leased(2), EMPTY);
        List<String> all = new ArrayList<>();
        for (Sent write : stage.take(MessageType.WRITE)) {
            all.addAll(told(write));
            stage.reply(
                    write,
                    told(write).stream()
                            .map(op -> op.equals("LEASE") ? EMPTY : ok())
                            .toArray(Writer[]::new));
        }
        assertTrue(result(committed));
        assertEquals(
                List.of("ACKNOWLEDGE 2"),
                all.stream().filter(op -> !op.equals("LEASE")).toList());
    }

    @Test
    void oneThatItsCallerHasGivenUpTakesNoLaterMessage() {
        var cancelled = receiveInTransaction();
        Sent asked = expect("LEASE");
        cancelled.cancel(false);
        stage.turn();
        stage.reply(asked, leased(2));
        expect("RELEASE 2");
    }

    @Test
    void norDoesItAcknowledgeOneThatItHas() {
        var returned = new CompletableFuture<Boolean>();
        var timedOut = scope.async()
                .transactOnce(tx -> tx.receiveAsync(channel, MINUTE).thenCompose(got -> returned));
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
            var committed = scope.async()
                    .transact(tx -> isAtOnce
                            ? tx.receiveAsync(channel, MINUTE)
                                    .thenCombine(tx.receiveAsync(other, MINUTE), (first, second) -> second)
                            : tx.receiveAsync(channel, MINUTE).thenCompose(first -> tx.receiveAsync(other, MINUTE)));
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
    void aWaitThatIsCancelledOrFollowsAConflictDoesNotCountEither() {
        var committed = scope.async().transact(tx -> {
            var receive = tx.receiveAsync(channel, MINUTE);
            stage.schedule(20_000 * Stage.MS, () -> receive.cancel(false));
            return receive.handle((none, cancelled) -> {
                tx.setRoot("done", null);
                return true;
            });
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

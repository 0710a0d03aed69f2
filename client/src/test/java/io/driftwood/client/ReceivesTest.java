package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.message.LeaveMessage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
    void manyReceivesShareARequestAndAreServedInOrder() {
        var receives = Stream.generate(this::receive).limit(34).toList();
        stage.reply(expect("LEASE", "LEASE"), EMPTY, EMPTY);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        Sent shared = expect("LEASE", "LEASE");
        assertEquals(
                List.of(4, 3),
                shared.requests().stream().map(ReceivesTest::mostIn).toList());
        stage.reply(shared, leased(2, 3, 4, 5), leased(6));
        assertEquals(
                List.of(2, 3, 4, 5, 6),
                receives.stream().limit(5).map(ChannelCase::numberOf).toList());
        assertTrue(receives.stream().skip(5).noneMatch(CompletableFuture::isDone));
    }

    @Test
    void whatASharedRequestBringsForCallsThatHaveGoneIsReleased() {
        var receives = Stream.generate(this::receive).limit(34).toList();
        stage.reply(expect("LEASE", "LEASE"), EMPTY, EMPTY);
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(channel.id()));
        Sent shared = expect("LEASE", "LEASE");
        receives.stream().skip(1).forEach(receive -> receive.cancel(false));
        stage.reply(shared, leased(2, 3, 4), leased(5));
        assertEquals(2, numberOf(receives.get(0)));
        assertEquals(
                Set.of("ACKNOWLEDGE 2", "RELEASE 3", "RELEASE 4", "RELEASE 5"),
                Set.copyOf(told(stage.one(MessageType.WRITE))));
    }

    private static int mostIn(byte[] lease) {
        return Bytes.u16(lease, 1 + Long.BYTES);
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
}

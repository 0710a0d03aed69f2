package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.client.internal.threads.BlockingCalls;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T2: a message that no caller has had is neither acknowledged nor overtaken. */
class UnseenMessagesTest extends ChannelCase {
    private static final long HOUR_MS = 3_600_000;

    private UnreadableMessageException rejectIn(Scope receiver) {
        return rejectIn(receiver, 2);
    }

    private UnreadableMessageException rejectIn(Scope receiver, int number) {
        var receive = receiver.async().receive(channel, MINUTE, message -> {
            throw new IllegalStateException("of another version");
        });
        stage.reply(expect("LEASE"), leased(number));
        return failure(UnreadableMessageException.class, receive);
    }

    @Test
    void aMessageThatItsReaderRejectsIsAcknowledgedOnceItIsTakenFromTheException() {
        Scope brief = stage.heap.scope();
        var unreadable = rejectIn(brief);
        brief.close();
        stage.pass(4900);
        stage.none(MessageType.WRITE);
        Message taken = unreadable.taken();
        stage.reply(expect("ACKNOWLEDGE 2"), ok());
        stage.pass(10_000);
        assertEquals(id(2, 2), taken.view().getId(0));
        assertEquals(taken, unreadable.taken());
        stage.none(MessageType.WRITE);
    }

    @Test
    void oneThatIsNotTakenGoesBackAndCanThenBeTakenNoMore() {
        var unreadable = rejectIn(scope);
        assertFalse(unreadable.mayHaveTakenEffect());
        stage.pass(5000);
        stage.reply(expect("RELEASE 2"), ok());
        assertThrows(LeaseEndedException.class, unreadable::taken);
        stage.none(MessageType.WRITE);
    }

    @ParameterizedTest
    @CsvSource({"2, 60000", "3, 600000", "1000, 600000"})
    void oneThatHasComeBackIsSetAsideForLonger(int attempt, long asideMs) {
        var receive = scope.async().receive(channel, MINUTE, message -> {
            throw new IllegalStateException("of another version");
        });
        stage.reply(expect("LEASE"), ok(new Writer().i32(1).i64(id(1, 2)).i32(attempt), Stage.image()));
        failure(UnreadableMessageException.class, receive);
        stage.pass(asideMs - 1);
        stage.none(MessageType.WRITE);
        stage.pass(1);
        expect("RELEASE 2");
    }

    @Test
    void aLeaseWithOtherTermsDoesNotOvertakeOneThatWasCancelled() {
        var cancelled = scope.async().lease(channel, MINUTE, MINUTE);
        Sent abandoned = expect("LEASE");
        cancelled.cancel(false);
        var next = scope.async().lease(channel, 2, MINUTE, MINUTE);
        Sent overtaking = expect("LEASE");
        stage.reply(abandoned, leased(2));
        Sent release = expect("RELEASE 2");
        stage.reply(overtaking, leased(3, 4));
        assertFalse(next.isDone());
        stage.reply(release, ok());
        stage.reply(expect("RELEASE 3", "RELEASE 4", "LEASE"), ok(), ok(), leased(2, 3));
        assertEquals(id(2, 2), result(next).get(0).message().view().getId(0));
    }

    @Test
    void norOneWhoseReleaseHasToBeSentAgain() {
        var cancelled = receive();
        Sent abandoned = expect("LEASE");
        cancelled.cancel(false);
        var next = receive();
        stage.turn();
        stage.reply(abandoned, leased(2));
        stage.reply(expect("RELEASE 2", "LEASE"), outcome(Outcome.BUSY), leased(3));
        assertFalse(next.isDone());
    }

    @Test
    void callsWithDifferentTermsDoNotSendBackEachOthersMessagesForEver() {
        var cancelled = receive();
        Sent abandoned = expect("LEASE");
        cancelled.cancel(false);
        var one = scope.async().lease(channel, 1, MINUTE, MINUTE);
        var other = scope.async().lease(channel, 2, MINUTE, MINUTE);
        Sent overtaking = expect("LEASE", "LEASE");
        stage.reply(abandoned, leased(2));
        Sent release = expect("RELEASE 2");
        stage.reply(overtaking, leased(3), leased(4));
        stage.reply(release, ok());
        stage.reply(expect("RELEASE 3", "RELEASE 4", "LEASE", "LEASE"), ok(), ok(), leased(2), leased(3));
        assertTrue(one.isDone() && other.isDone());
    }

    private void leaveUnread() {
        stage.openShards(4);
        assertFalse(rejectIn(scope).mayHaveTakenEffect());
        stage.pass(5000);
        stage.reply(expect("RELEASE 2"), ok());
    }

    @Test
    void anUnreadableOneWhoseLeaseHasEndedComesFirstForItsOwnProgramToo() {
        leaveUnread();
        var next = receive();
        stage.reply(expect("LEASE"), leased(2));
        assertEquals(2, numberOf(next));
    }

    /** Message 2 is still leased at the end, so its shard can give only those behind it. */
    private void meetItHourlyUntilTheThirdCall() {
        leaveUnread();
        stage.pass(HOUR_MS - 5000);
        assertFalse(rejectIn(scope).mayHaveTakenEffect());
        stage.pass(HOUR_MS);
        stage.none(MessageType.WRITE);
    }

    private void assertItComesBackInAnHour() {
        stage.pass(HOUR_MS - 1);
        stage.none(MessageType.WRITE);
        stage.pass(1);
        stage.reply(expect("RELEASE 2"), ok());
        var again = receive();
        stage.reply(expect("LEASE"), leased(2));
        assertEquals(2, numberOf(again));
    }

    @Test
    void aConsumerThatReceivesOnceAnHourGetsPastIt() {
        meetItHourlyUntilTheThirdCall();
        var next = receive();
        stage.reply(expect("LEASE"), leased(3));
        assertEquals(3, numberOf(next));
        stage.reply(expect("ACKNOWLEDGE 3"), ok());
        assertItComesBackInAnHour();
    }

    @Test
    void soDoesOneThatLeasesSeveralAtOnce() {
        meetItHourlyUntilTheThirdCall();
        var several = scope.async().lease(channel, 2, MINUTE, MINUTE);
        stage.reply(expect("LEASE"), leased(3, 4));
        assertEquals(
                List.of(id(2, 3), id(2, 4)),
                result(several).stream()
                        .map(each -> each.message().view().getId(0))
                        .toList());
        assertItComesBackInAnHour();
    }

    @Test
    void aLeaseOfSeveralHasItInItsPlaceOnceItHasGoneBack() {
        leaveUnread();
        var several = scope.async().lease(channel, 2, MINUTE, MINUTE);
        stage.reply(expect("LEASE"), leased(2, 3));
        assertEquals(
                List.of(id(2, 2), id(2, 3)),
                result(several).stream()
                        .map(each -> each.message().view().getId(0))
                        .toList());
        stage.none(MessageType.WRITE);
    }

    @Test
    void oneThatHasGotToTheEndOfItsChannelKeepsItFromOthersNoLonger() {
        stage.openShards(4);
        assertFalse(rejectIn(scope).mayHaveTakenEffect());
        var poll = scope.async().receive(channel, Duration.ZERO);
        stage.reply(expect("LEASE"), EMPTY);
        assertEquals(Optional.empty(), result(poll));
        stage.pass(5000);
        stage.reply(expect("RELEASE 2"), ok());
        stage.pass(HOUR_MS);
        assertFalse(rejectIn(scope).mayHaveTakenEffect());
        stage.pass(5000);
        expect("RELEASE 2");
    }

    @Test
    void oneChannelsUnreadableMessagesLeaveHalfOfTheLeasesToOthers() {
        UnreadableMessageException last = rejectIn(scope);
        for (int count = 1; count < Limit.LEASED_MESSAGES.max() / 2; count++) last = rejectIn(scope, 2 + count);
        var next = receive();
        stage.none(MessageType.WRITE);
        var other = scope.async().receive(stage.lend(scope, id(1, 20_000)), Duration.ZERO);
        stage.reply(expect("LEASE"), EMPTY);
        assertEquals(Optional.empty(), result(other));
        assertEquals(1, last.taken().attempt());
        stage.reply(expect("ACKNOWLEDGE 8193"), ok());
        stage.pass(250);
        stage.reply(expect("LEASE"), leased(9000));
        assertEquals(9000, numberOf(next));
    }

    @Test
    void theReadingOfAMessageIsAStepThatItsBlockedCallerCanFind() {
        BlockingCalls.begin();
        var receive = scope.async()
                .receive(
                        channel,
                        MINUTE,
                        message -> CompletableFuture.completedFuture(Optional.ofNullable(BlockingCalls.current())));
        Object call = BlockingCalls.started();
        stage.reply(expect("LEASE"), leased(2));
        assertEquals(call, result(receive).orElseThrow().orElseThrow());
    }
}

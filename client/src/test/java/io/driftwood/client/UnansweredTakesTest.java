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
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Fate;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.AskMessage;
import io.driftwood.wire.message.RootsMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T2: a take or a put-back that is never answered is asked after, and failing that, reported. A second stage plays the successor. */
class UnansweredTakesTest {
    private static final long CHANNEL = id(1, 1);
    private static final Writer FIRST = image(0);
    private static final Writer SECOND = image(0, 0);
    private static final Writer POINTING = image(id(2, 9));

    private final Stage stage = new Stage();
    private final Stage heir = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref channel = stage.lend(scope, CHANNEL);

    private CompletableFuture<Optional<Message>> receive() {
        return scope.async().receive(channel, Duration.ofMinutes(1));
    }

    /** Returns the frame with their takes. */
    private Sent abandonTwo() {
        var receives = List.of(receive(), receive());
        Sent takes = stage.one(MessageType.WRITE);
        receives.forEach(receive -> receive.cancel(false));
        return takes;
    }

    private void expire() {
        stage.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
    }

    private void expireAndInherit() {
        expire();
        bequeath(stage, heir);
    }

    private static void bequeath(Stage from, Stage to) {
        to.engine().program.inheritMessages(from.engine().program.strandedMessages());
    }

    private CompletableFuture<Optional<Message>> receiveAsHeir() {
        Scope next = heir.heap.scope();
        return next.async().receive(heir.lend(next, CHANNEL), Duration.ofMinutes(1));
    }

    private static UnreturnedMessagesException thrownByClose(Stage stage) {
        return failure(UnreturnedMessagesException.class, close(stage));
    }

    private static CompletableFuture<Void> close(Stage stage) {
        var closed = stage.heap.closeAsync();
        stage.pass(34_000);
        return closed;
    }

    private static Writer fate(Fate fate, Writer... results) {
        Writer all = new Writer().code(fate);
        for (Writer result : results) all.raw(result.array(), 0, result.length());
        return ok(all);
    }

    private static Writer took(Writer image) {
        return fate(Fate.DONE, found(id(1, 2), image));
    }

    private void answerSuccessor(boolean isKept, byte[] bytes) {
        heir.pass(1);
        AskMessage question = AskMessage.read(heir.one(MessageType.ASK).in());
        assertEquals(AdminCommand.INHERIT.word(), question.command());
        heir.deliver(1, new AnswerMessage(question.id(), isKept, bytes).frame(new Writer(), 0));
    }

    private void sayThatNothingWasKept() {
        answerSuccessor(false, new byte[0]);
    }

    private void sayThatAllWasKeptThrough(long cycle) {
        answerSuccessor(true, new Writer().i64(cycle).toArray());
    }

    private static void assertPutsBack(Sent write, Writer... images) {
        Writer request = new Writer();
        for (Writer image : images) request.code(Op.PUT_BACK).i64(CHANNEL).raw(image.array(), 0, image.length());
        assertArrayEquals(request.toArray(), write.requests().get(0));
    }

    @Test
    void aCloseWaitsForTheAnswerThroughAnOutage() {
        Sent takes = abandonTwo();
        var unused = stage.heap.closeAsync();
        stage.pass(20_000);
        stage.none(MessageType.LEAVE);
        stage.reply(takes, ok(found(id(1, 2), FIRST)), ok(absent(0)));
        assertPutsBack(stage.last(MessageType.WRITE), FIRST);
    }

    @Test
    void andIfNoneComesItSaysSo() {
        abandonTwo();
        assertEquals(List.of(CHANNEL, CHANNEL), thrownByClose(stage).unansweredTakes());
    }

    @Test
    void soDoesThatOfAnExpiredProgramWithNoSuccessorUnlessAReceiveHasSaidIt() {
        var waiting = receive();
        var cancelled = receive();
        stage.turn();
        cancelled.cancel(false);
        expire();
        assertTrue(failure(ExpiredException.class, waiting).mayHaveTakenEffect());
        assertEquals(List.of(CHANNEL), thrownByClose(stage).unansweredTakes());
    }

    @Test
    void soItDoesIfTheAnswerMakesNoSense() {
        stage.reply(abandonTwo(), ok(absent(id(1, 2))), ok(absent(0)));
        assertEquals(List.of(CHANNEL), thrownByClose(stage).unansweredTakes());
    }

    @Test
    void aSuccessorAsksWhatWasTakenAndPutsItBackInOrder() {
        Sent takes = abandonTwo();
        expireAndInherit();
        Sent questions = heir.one(MessageType.READ);
        Writer second = new Writer().code(Op.GET_FATE).i32(Stage.PROGRAM);
        assertArrayEquals(
                second.i64(takes.number()).i32(1).toArray(),
                questions.requests().get(1));
        heir.reply(questions, outcome(Outcome.BUSY), took(SECOND));
        heir.pass(20);
        heir.none(MessageType.WRITE);
        heir.reply(heir.one(MessageType.READ), took(FIRST));
        heir.pass(20);
        assertPutsBack(heir.one(MessageType.WRITE), SECOND, FIRST);
    }

    @Test
    void itsReceivesWaitForTheAnswerHoweverLongThatTakes() {
        abandonTwo();
        expireAndInherit();
        var next = receiveAsHeir();
        heir.pass(5100);
        heir.take(MessageType.READ);
        heir.pass(300);
        heir.none(MessageType.WRITE);
        List<Sent> again = heir.take(MessageType.READ);
        heir.reply(again.get(0), took(FIRST));
        assertFalse(next.isDone());
        heir.reply(again.get(1), fate(Fate.NO_EFFECT));
        assertEquals(1, result(next).orElseThrow().refCount());
        heir.pass(20);
        heir.none(MessageType.WRITE);
    }

    @Test
    void aMessageThatWasOnItsWayBackGoesAgainOnlyIfItDidNotArrive() {
        stage.reply(abandonTwo(), ok(found(id(1, 2), FIRST)), ok(found(id(1, 3), SECOND)));
        stage.pass(20);
        stage.one(MessageType.WRITE);
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), fate(Fate.NO_EFFECT), fate(Fate.NO_EFFECT));
        heir.pass(20);
        assertPutsBack(heir.one(MessageType.WRITE), SECOND, FIRST);

        heir.deliver(1, frame(MessageType.EXPIRED, 0).i32(Stage.PROGRAM));
        Stage third = new Stage();
        bequeath(heir, third);
        third.reply(third.one(MessageType.READ), fate(Fate.DONE), fate(Fate.DONE));
        result(close(third));
        third.none(MessageType.WRITE);
    }

    @Test
    void whatTheShardHasForgottenIsReportedToTheNextReceive() {
        abandonTwo();
        expireAndInherit();
        var next = receiveAsHeir();
        heir.reply(heir.one(MessageType.READ), fate(Fate.FORGOTTEN), fate(Fate.FORGOTTEN));
        assertEquals(
                List.of(CHANNEL, CHANNEL),
                failure(UnreturnedMessagesException.class, next).unansweredTakes());
        result(close(heir));
    }

    private void inheritOneThatPointsToAnObject() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(FIRST), took(POINTING));
    }

    @Test
    void whatPointsToObjectsGoesBackInItsPlaceIfTheyHaveBeenKept() {
        inheritOneThatPointsToAnObject();
        heir.pass(100);
        heir.none(MessageType.WRITE);
        sayThatAllWasKeptThrough(5);
        heir.pass(20);
        assertPutsBack(heir.one(MessageType.WRITE), POINTING, FIRST);
    }

    @Test
    void theyAreReportedFromThenOnThoughItMustWaitForAnotherTake() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), outcome(Outcome.BUSY), took(POINTING));
        sayThatAllWasKeptThrough(5);
        heir.deliver(1, new RootsMessage(6, OutageBoundary.NONE, new int[] {1, 2, 3}).frame(new Writer(), 0));
        assertTrue(heir.take(MessageType.MARK).stream().anyMatch(marks -> marks.group() == 2));
    }

    @Test
    void butNotOnAnAnswerThatALaterCycleHasOvertaken() {
        inheritOneThatPointsToAnObject();
        heir.deliver(1, new RootsMessage(6, OutageBoundary.NONE, new int[] {1, 2, 3}).frame(new Writer(), 0));
        sayThatAllWasKeptThrough(5);
        sayThatNothingWasKept();
        var next = receiveAsHeir();
        heir.turn();
        assertEquals(
                2, failure(UnreturnedMessagesException.class, next).messages().size());
    }

    @Test
    void norIfTheCoordinatorIsOutOfReach() {
        inheritOneThatPointsToAnObject();
        heir.pass(5100);
        var next = receiveAsHeir();
        heir.turn();
        assertEquals(
                2, failure(UnreturnedMessagesException.class, next).messages().size());
    }

    @Test
    void aCloseReportsWhatPointsToObjectsAndPutsBackTheRest() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(image(id(2, 9))), took(FIRST));
        sayThatNothingWasKept();
        var closed = heir.heap.closeAsync();
        Sent putBack = heir.one(MessageType.WRITE);
        assertPutsBack(putBack, FIRST);
        heir.reply(putBack, ok());
        heir.pass(4000);
        var unreturned = failure(UnreturnedMessagesException.class, closed).messages();
        assertEquals(
                List.of(id(2, 9)),
                unreturned.stream().map(each -> each.message().view().getId(0)).toList());
        assertFalse(unreturned.get(0).mayBeBack());
    }

    @Test
    void butNoEarlierMessageGoesBackToArriveAfterIt() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(FIRST), took(image(id(2, 9))));
        sayThatNothingWasKept();
        assertEquals(
                List.of(0L, id(2, 9)),
                thrownByClose(heir).messages().stream()
                        .map(each -> each.message().view().getId(0))
                        .toList());
        heir.none(MessageType.WRITE);
    }

    @Test
    void unlessThereIsNoCallerToGiveThatTo() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(FIRST), took(image(id(2, 9))));
        sayThatNothingWasKept();
        List<Throwable> handed = new ArrayList<>();
        Thread thread = Thread.currentThread();
        var before = thread.getUncaughtExceptionHandler();
        thread.setUncaughtExceptionHandler((where, e) -> handed.add(e));
        try {
            heir.heap.closeUnattended();
            Sent putBack = heir.one(MessageType.WRITE);
            assertPutsBack(putBack, FIRST);
            heir.reply(putBack, ok());
            heir.pass(4000);
        } finally {
            thread.setUncaughtExceptionHandler(before);
        }
        assertEquals(1, handed.size());
        var unreturned = (UnreturnedMessagesException) handed.get(0);
        assertEquals(List.of(id(2, 9)), firstIds(unreturned));
        assertFalse(unreturned.messages().get(0).mayBeBack());
    }

    /** As when the program's own shutdown hook calls close just after the client's has begun. */
    @Test
    @KnownBug("tester-out4-1")
    void aCallerThatComesLateIsGivenTheEarlierMessageToo() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(FIRST), took(image(id(2, 9))));
        sayThatNothingWasKept();
        heir.heap.closeUnattended();
        List<Sent> putBacks = heir.take(MessageType.WRITE);
        var closed = heir.heap.closeAsync();
        putBacks.forEach(putBack -> heir.reply(putBack, ok()));
        heir.pass(4000);
        assertEquals(List.of(0L, id(2, 9)), firstIds(failure(UnreturnedMessagesException.class, closed)));
    }

    private static List<Long> firstIds(UnreturnedMessagesException unreturned) {
        return unreturned.messages().stream()
                .map(each -> each.message().view().getId(0))
                .toList();
    }

    @Test
    void onlyWhatIsKnownToBeAMessageAndCanGoBackCountsAsInHand() {
        abandonTwo();
        assertEquals(0, stage.engine().program.messagesInHand().size());
        expireAndInherit();
        assertEquals(0, stage.engine().program.messagesInHand().size());
        assertEquals(0, heir.engine().program.messagesInHand().size());
        heir.reply(heir.one(MessageType.READ), took(FIRST), took(image(id(2, 9))));
        sayThatNothingWasKept();
        assertEquals(1, heir.engine().program.messagesInHand().size());
    }

    @Test
    void soDoesOneWhosePutBackHasNoAnswer() {
        stage.reply(abandonTwo(), ok(found(id(1, 2), FIRST)), ok(absent(0)));
        stage.pass(20);
        stage.one(MessageType.WRITE);
        assertEquals(1, stage.engine().program.messagesInHand().size());
        expireAndInherit();
        assertEquals(1, stage.engine().program.messagesInHand().size());
        assertEquals(1, heir.engine().program.messagesInHand().size());
    }

    @Test
    void aQuestionThatTheShardWillNeverAnswerIsNotAskedAgain() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), outcome(Outcome.BAD_ARGUMENT, 0), fate(Fate.NO_EFFECT));
        heir.pass(1000);
        heir.none(MessageType.READ);
        assertEquals(List.of(CHANNEL), thrownByClose(heir).unansweredTakes());
    }

    @Test
    void aMessageWhoseChannelWentWithTheProgramIsKeptForTheClose() {
        abandonTwo();
        expireAndInherit();
        heir.reply(heir.one(MessageType.READ), took(FIRST), fate(Fate.DONE, absent(0)));
        heir.pass(20);
        heir.reply(heir.one(MessageType.WRITE), outcome(Outcome.FREED, CHANNEL));
        assertEquals(1, thrownByClose(heir).messages().size());
        heir.none(MessageType.WRITE);
    }
}

package io.driftwood.client;

import static io.driftwood.client.Stage.absent;
import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.found;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T2: there may be nobody to hand a message to, so a close does not soon give up putting it back. */
class PatientCloseTest {
    private static final int LARGE_BYTES = 40_000;

    @Test
    void aCloseWithAMessageInHandOutlastsAnOutage() {
        Stage stage = new Stage();
        Scope scope = stage.heap.scope();
        var cancelled = scope.async().receive(stage.lend(scope, id(1, 1)), Duration.ofMinutes(1));
        Sent take = stage.one(MessageType.WRITE);
        cancelled.cancel(false);
        stage.reply(take, ok(found(id(1, 2), image(id(2, 9)))));
        stage.heap.close();
        stage.pass(20_000);
        stage.none(MessageType.LEAVE);

        Sent putBack = stage.last(MessageType.WRITE);
        assertEquals(Op.PUT_BACK, Op.read(Reader.of(putBack.requests().get(0))));
        stage.reply(putBack, ok());
        stage.pass(1);
        stage.last(MessageType.LEAVE);
    }

    @Test
    void aMessageThatIsStillBeingReadThreeSecondsIntoACloseGoesBack() {
        Stage stage = new Stage();
        Scope scope = stage.heap.scope();
        Ref channel = stage.lend(scope, id(1, 1));
        List<CompletableFuture<?>> receives = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            receives.add(scope.async()
                    .startReceive(channel, Duration.ofMinutes(1), message -> new CompletableFuture<Message>())
                    .promise);
        }
        Sent takes = stage.one(MessageType.WRITE);
        var closed = stage.heap.closeAsync();
        stage.turn();
        stage.reply(takes, ok(found(id(1, 2), image(id(2, 9)))), ok(absent(0)));
        stage.pass(3010);
        for (var receive : receives)
            assertFalse(failure(ClosedException.class, receive).mayHaveTakenEffect());

        stage.reply(stage.one(MessageType.WRITE), ok());
        stage.pass(4000);
        result(closed);
    }

    @Test
    void largeMessagesGoBackTogether() {
        Stage stage = closingWithTwoLargeMessages();
        assertEquals(2, messagesIn(stage.one(MessageType.WRITE)));
    }

    @Test
    void butOneAtATimeToAShardThatHasNoRoomForBoth() {
        Stage stage = closingWithTwoLargeMessages();
        int back = 0;
        for (int ms = 0; ms < 10_000; ms++, stage.pass(1)) {
            for (Sent putBack : stage.take(MessageType.WRITE)) {
                boolean fits = messagesIn(putBack) == 1;
                stage.reply(putBack, fits ? ok() : outcome(Outcome.HEAP_FULL));
                if (fits) back++;
            }
        }
        assertEquals(2, back);
    }

    /** Or a close that does not give up would never end. */
    @Test
    void whatAShardWillNeverTakeBackIsNotOfferedAgain() {
        Stage stage = closingWithTwoLargeMessages();
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.BAD_ARGUMENT, 0));
        stage.pass(1000);
        stage.none(MessageType.WRITE);
        assertEquals(2, stage.engine().program.strandedMessages().size());
    }

    private static Stage closingWithTwoLargeMessages() {
        Stage stage = new Stage();
        Scope scope = stage.heap.scope();
        Ref channel = stage.lend(scope, id(1, 1));
        var receives = List.of(
                scope.async().receive(channel, Duration.ofMinutes(1)),
                scope.async().receive(channel, Duration.ofMinutes(1)));
        Sent takes = stage.one(MessageType.WRITE);
        receives.forEach(receive -> receive.cancel(false));
        var unused = stage.heap.closeAsync();
        stage.turn();
        Writer large = image(new long[LARGE_BYTES / 8]);
        stage.reply(takes, ok(found(id(1, 2), large)), ok(found(id(1, 3), large)));
        return stage;
    }

    private static int messagesIn(Sent putBack) {
        return putBack.requests().get(0).length / LARGE_BYTES;
    }
}

package io.driftwood.client;

import static io.driftwood.client.Stage.absent;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.Message;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R2: a read may follow an edge before its leader is confirmed, but its caller may not see that. */
class PreviewsTest {
    private static final long TOKEN = 77;
    private static final long STALE = id(2, 5);
    private static final long FRESH = id(3, 6);

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final CompletableFuture<View> read = scope.async().read(stage.lend(scope, id(1, 1)), Path.along(0));

    /** Shard 1 shows an edge to shard 2, and the client goes on there at once. */
    private Sent preview() {
        Sent first = stage.one(Message.READ_AHEAD);
        Writer results = ok(image(STALE), absent(STALE));
        stage.deliver(
                1, frame(Message.PREVIEW, 1).i64(TOKEN).i64(first.number()).raw(results.array(), 0, results.length()));
        return stage.one(Message.READ);
    }

    private void answerAfresh() {
        stage.reply(stage.one(Message.READ), ok(image(FRESH), absent(FRESH)));
        stage.reply(stage.one(Message.READ), ok(image()));
        assertEquals(FRESH, result(read).getId(0));
    }

    @Test
    void theCallerWaitsForThePreviewsOwnConfirmation() {
        stage.reply(preview(), ok(image()));
        stage.deliver(1, frame(Message.CONFIRMED, 1).i64(TOKEN + 1));
        assertFalse(read.isDone());
        stage.deliver(1, frame(Message.CONFIRMED, 1).i64(TOKEN));
        assertEquals(STALE, result(read).getId(0));
    }

    @Test
    void aDeposedLeadersPreviewIsThrownAway() {
        stage.reply(preview(), ok(image()));
        stage.leaders[1] = 2;
        stage.deliver(1, frame(Message.REDIRECT, 1).i64(2).i32(2));
        stage.reply(stage.one(Message.READ), ok(image(FRESH), absent(FRESH)));
        assertFalse(read.isDone());
        answerAfresh();
    }

    @Test
    void aPreviewThatLeadsToAFreedObjectIsNotAnError() {
        stage.reply(preview(), outcome(Outcome.FREED, STALE));
        assertFalse(read.isDone());
        answerAfresh();
    }
}

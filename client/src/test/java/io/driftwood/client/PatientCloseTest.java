package io.driftwood.client;

import static io.driftwood.client.Stage.found;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** T2: there may be nobody to hand a message to, so a close does not soon give up putting it back. */
class PatientCloseTest {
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
}

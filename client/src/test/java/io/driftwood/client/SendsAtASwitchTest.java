package io.driftwood.client;

import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;

/** U3: a program can hear that an upgrade is finished before a shard's log has. */
class SendsAtASwitchTest extends ChannelCase {
    @Test
    void aSendWhoseFormTheShardDoesNotKnowYetGoesAgain() {
        stage.openShards(4);
        var first = scope.async().send(channel, Draft.of());
        var second = scope.async().send(channel, Draft.of());
        Sent both = stage.one(MessageType.WRITE);
        assertEquals(
                RequestKind.BEHIND, RequestKind.read(Reader.of(both.requests().get(1))));
        byte[] why = new Writer().string(RequestPlace.UNKNOWN_YET).toArray();
        stage.reply(
                both,
                outcome(Outcome.OK, id(1, 2)),
                new Writer().code(Outcome.BAD_ARGUMENT).bytes(why));
        result(first);
        assertFalse(second.isDone());
        stage.pass(50);
        Sent again = stage.one(MessageType.WRITE);
        assertNull(RequestKind.read(Reader.of(again.requests().get(0))));
        stage.reply(again, outcome(Outcome.OK, id(1, 3)));
        result(second);
    }
}

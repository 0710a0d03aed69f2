package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.TicketLayout;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T2: a client that closes leaves no ticket spent whose object no caller has had. */
class RedeemsAtCloseTest extends ChannelCase {
    private final CompletableFuture<Ref> redeem =
            scope.async().redeem(TicketLayout.of(stage.engine().cluster(), 1, 77));

    private void close() {
        var unused = stage.heap.closeAsync();
    }

    private void assertPutBackBeforeLeaving(Sent request) {
        stage.none(MessageType.LEAVE);
        stage.reply(request, outcome(Outcome.OK, id(1, 9)));
        Sent again = expect("ISSUE_TICKET");
        stage.none(MessageType.LEAVE);
        stage.reply(again, ok());
        assertFalse(stage.take(MessageType.LEAVE).isEmpty());
    }

    @Test
    void aCancelledRedeemPutsItsTicketBackFirst() {
        Sent request = expect("REDEEM_TICKET");
        assertTrue(redeem.cancel(false));
        close();
        assertPutBackBeforeLeaving(request);
    }

    @Test
    void soDoesOneThatTheCloseItselfFails() {
        Sent request = expect("REDEEM_TICKET");
        close();
        assertPutBackBeforeLeaving(request);
        failure(ClosedException.class, redeem);
    }

    @Test
    void oneThatHasNotLeftNeverDoes() {
        close();
        stage.none(MessageType.WRITE);
        assertFalse(stage.take(MessageType.LEAVE).isEmpty());
        failure(ClosedException.class, redeem);
    }

    @Test
    void theCloseWaitsForOnlyThreeSeconds() {
        expect("REDEEM_TICKET");
        close();
        stage.pass(2999);
        stage.none(MessageType.LEAVE);
        stage.pass(2);
        assertFalse(stage.take(MessageType.LEAVE).isEmpty());
        assertTrue(failure(ClosedException.class, redeem).mayHaveTakenEffect());
    }
}

package io.driftwood.client;

import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** T2: a commit that waits behind earlier sends always ends. */
class HeldUpCommitsTest extends ChannelCase {
    @Test
    void itBeginsWhenTheyHaveAllRunOutOfTimeTogether() {
        AsyncScope hasty = stage.heap.scope(Duration.ofSeconds(1)).async();
        for (int i = 0; i < 3; i++) {
            var unused = hasty.send(channel, Draft.of());
        }
        Writer full = outcome(Outcome.CHANNEL_FULL);
        stage.reply(stage.one(MessageType.WRITE), full, full, full);
        var committed = scope.async().transact(tx -> {
            tx.send(channel, Draft.of());
            return completedFuture(true);
        });
        stage.grantBlanks();
        // Until the sender's next look at its backlog comes before its next try.
        for (int ms = 0; ms < 90; ms++, stage.pass(1))
            for (Sent write : stage.take(MessageType.WRITE)) answer(write, full);
        stage.pause(1000);
        for (int ms = 0; ms < 100; ms++, stage.pass(1))
            for (Sent write : stage.take(MessageType.WRITE)) answer(write, ok());
        assertTrue(result(committed));
    }

    private void answer(Sent write, Writer outcome) {
        stage.reply(
                write,
                write.requests().stream()
                        .map(each -> Stage.isLease(each) ? stage.grant(each) : outcome)
                        .toArray(Writer[]::new));
    }
}

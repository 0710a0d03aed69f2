package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R6: how soon after its deadline a call ends that has had no answer. */
class DeadlineGrainTest extends ChannelCase {
    private void assertEachEndsWithin(int lateMs) {
        for (int deadlineMs = 100; deadlineMs < 110; deadlineMs++) {
            CompletableFuture<View> read =
                    stage.heap.scope(Duration.ofMillis(deadlineMs)).async().read(channel);
            stage.pass(deadlineMs - 1);
            assertFalse(read.isDone());
            stage.pass(1 + lateMs);
            assertTrue(read.isDone(), "a call with a deadline of " + deadlineMs + " ms");
            failure(RefusedException.class, read);
        }
    }

    @Test
    void withinATick() {
        assertEachEndsWithin(10);
    }

    @Test
    void atOnce() {
        assertEachEndsWithin(1);
    }
}

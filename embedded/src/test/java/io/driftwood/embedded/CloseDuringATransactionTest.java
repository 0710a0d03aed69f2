package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CloseDuringATransactionTest {
    @Test
    void aReadOnlyOneThatAwaitsTheProgramsOwnFutureIsNotUnknown(EmbeddedCluster cluster) {
        Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofSeconds(30)));
        Scope scope = heap.scope();
        Ref object = scope.allocate(Draft.of().longs(7));
        try {
            long read = scope.transact(tx -> {
                long value = tx.getLong(object, 0);
                heap.close();
                return tx.await(new CompletableFuture<Long>().completeOnTimeout(value, 15, TimeUnit.SECONDS));
            });
            assertEquals(7, read);
        } catch (ClosedException closed) {
            assertFalse(closed.mayHaveTakenEffect(), closed::toString);
        }
    }

    @Test
    void thatFutureIsLeftAsItWasAndAnInterruptIsKept(EmbeddedCluster cluster) {
        Driftwood heap = cluster.connect();
        CompletableFuture<Long> own = new CompletableFuture<>();
        ClosedException closed = assertThrows(
                ClosedException.class,
                () -> heap.scope().transact(tx -> {
                    heap.close();
                    Thread.currentThread().interrupt();
                    return tx.await(own);
                }));
        assertTrue(Thread.interrupted());
        assertFalse(own.isDone());
        assertFalse(closed.mayHaveTakenEffect());
    }
}

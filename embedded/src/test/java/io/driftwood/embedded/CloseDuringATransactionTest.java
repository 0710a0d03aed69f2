package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CloseDuringATransactionTest {
    @Test
    @KnownBug("close-makes-read-unknown")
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
}

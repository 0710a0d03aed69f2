package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.CallListener;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Metrics sort calls by the class of the failure that their listener is given. */
@WithDriftwood
@Timeout(60)
class CallListenerTest {
    @Test
    void aReadThatFailsInATransactionIsReportedWithItsOwnException(EmbeddedCluster cluster) throws Exception {
        CompletableFuture<Throwable> heard = new CompletableFuture<>();
        CallListener listener = (kind, _, failure) -> {
            if (kind == CallListener.Kind.READ && failure != null) heard.complete(failure);
        };
        try (Driftwood heap = Driftwood.connect(cluster.options().listener(listener));
                Scope scope = heap.scope()) {
            Ref counter = scope.allocate(Draft.of().longs(1));
            assertThrows(BadArgumentException.class, () -> scope.transact(tx -> tx.getLong(counter, 5)));
            assertInstanceOf(BadArgumentException.class, heard.get());
        }
    }
}

package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.simulator.cluster.Tuning;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Promise 3: what a transaction's view points to is held, even if another scope only lent it. */
class BorrowedHandlesTest extends ThreeNodeCase {
    private final Driftwood heap = connectOnceOpen(Duration.ofMinutes(2));

    BorrowedHandlesTest() {
        super(Tuning.PRODUCTION, MS);
    }

    /** The view shows the transaction's own write, whose value another scope holds. */
    @Test
    void aHandleFromATransactionsViewOfItsOwnWriteKeepsItsObjectAlive() {
        Scope scope = heap.scope();
        Scope lender = heap.scope();
        Ref holder = await(scope.async().allocate(Place.onShard(1), Draft.of(0, 1, 0, 0)));
        Ref value = await(lender.async().allocate(Place.onShard(2), Draft.of().longs(7)));
        CompletableFuture<View> seen = new CompletableFuture<>();
        CompletableFuture<Boolean> bodyMayEnd = new CompletableFuture<>();
        var _ = scope.async().transactOnce(tx -> {
            tx.setRef(holder, 0, value);
            return tx.readAsync(holder, ReadPath.NONE).thenApply(seen::complete).thenCompose(_ -> bodyMayEnd);
        });
        Ref fromTheView = requireNonNull(await(seen).getRef(0));
        lender.close();

        passCycles(3);
        Ref kept = scope.keep(fromTheView);
        assertTrue(kept.isHeld());
        assertEquals(7, await(scope.async().getLong(kept, 0)));
    }
}

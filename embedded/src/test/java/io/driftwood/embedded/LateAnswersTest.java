package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call may return an object's last reference, which is given up only once its caller has had it. */
@WithDriftwood
@Timeout(120)
class LateAnswersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Crate(long weight) {}

    private static Ref crate(Scope scope) {
        return scope.allocate(Place.onShard(1), Draft.of().longs(42));
    }

    private static byte[] onlyTicket(Driftwood heap) {
        try (Scope scope = heap.scope(PATIENCE)) {
            return scope.issueTicket(crate(scope), Duration.ofHours(1));
        }
    }

    @Test
    void aResultOutlivesAScopeThatClosedBeforeItsCallerAskedForIt(EmbeddedCluster cluster, Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        Scope later = heap.scope(PATIENCE);
        var map = HeapMap.open(schema, "crates", String.class, Crate.class);
        byte[] ticket = onlyTicket(heap);
        Ref bay;
        try (Scope scope = heap.scope(PATIENCE)) {
            bay = later.keep(scope.allocate(Place.onShard(1), Draft.of().refs(crate(scope), crate(scope))));
            scope.setRoot("crate", crate(scope));
            map.put(schema.in(scope), "A1", new Crate(42));
        }
        Scope scope = heap.scope(Duration.ofSeconds(5));
        CompletableFuture<Void> hasRead = new CompletableFuture<>();
        CompletableFuture<Void> paused = new CompletableFuture<>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        calls.add(scope.async()
                .transact(tx -> tx.getRefAsync(bay, 1).thenCompose(old -> {
                    tx.setRef(bay, 1, null);
                    hasRead.complete(null);
                    return paused.thenApply(_ -> requireNonNull(old));
                })));
        hasRead.join();
        cluster.nodes().forEach(EmbeddedNode::pause);
        List<OutcomeUnknownException> doubts;
        try {
            paused.complete(null);
            calls.add(scope.async().redeem(ticket));
            calls.add(scope.async().swapRef(bay, 0, null));
            calls.add(scope.async().replaceRoot("crate", null));
            calls.add(scope.async().allocate(Place.onShard(1), Draft.of().longs(42)));
            calls.add(map.removeAsync(schema.in(scope), "A1"));
            doubts = calls.stream()
                    .map(call -> assertThrows(OutcomeUnknownException.class, () -> heap.await(call)))
                    .toList();
        } finally {
            cluster.nodes().forEach(EmbeddedNode::resume);
        }
        // Shard 1's answers come before this one, and so while the scope is still open.
        crate(later);
        scope.close();
        cluster.awaitCollection();
        for (OutcomeUnknownException doubt : doubts) {
            Object result = doubt.outcome().join();
            assertEquals(42, later.getLong(result instanceof Handle<?> typed ? typed.ref() : (Ref) result, 0));
        }
    }

    @Test
    void oneThatWasAskedForInTimeGoesWithItsScope(EmbeddedCluster cluster, Driftwood heap) {
        byte[] ticket = onlyTicket(heap);
        Scope scope = heap.scope(Duration.ofSeconds(2));
        cluster.nodes().forEach(EmbeddedNode::pause);
        OutcomeUnknownException doubt;
        try {
            doubt = assertThrows(OutcomeUnknownException.class, () -> scope.redeem(ticket));
        } finally {
            cluster.nodes().forEach(EmbeddedNode::resume);
        }
        Ref crate = doubt.outcome(Ref.class).join();
        scope.close();
        assertFalse(crate.isHeld());
    }

    @Test
    void aRedeemThatIsCancelledLeavesItsTicket(Driftwood heap) {
        byte[] ticket = onlyTicket(heap);
        try (Scope scope = heap.scope(PATIENCE)) {
            HeldLoop.during(heap, () -> assertTrue(scope.async().redeem(ticket).cancel(false)))
                    .join();
            assertEquals(42, scope.getLong(scope.redeem(ticket), 0));
            assertThrows(NoTicketException.class, () -> scope.redeem(ticket));
        }
    }
}

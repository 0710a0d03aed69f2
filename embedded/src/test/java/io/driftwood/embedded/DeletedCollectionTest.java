package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** A program that has a named collection open is told when that has been deleted, and does not go on writing to it. */
@WithDriftwood
@Timeout(120)
class DeletedCollectionTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Crate(long weight) {}

    private static void isToldSoon(Executable call) {
        long endNs = System.nanoTime() + PATIENCE.toNanos();
        assertThrows(ClosedException.class, () -> {
            while (System.nanoTime() - endNs < 0) {
                call.execute();
                Thread.sleep(10);
            }
        });
    }

    @Test
    void aMapWhoseRootHasBeenReplacedTakesNoMoreWrites(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "replaced", String.class, Crate.class);
                var byRef = HeapMap.open(schema, map.ref(), String.class, Crate.class)) {
            map.put(scope, "A1", new Crate(1));
            theirs.removeRoot("replaced");
            HeapMap.open(Schema.declare(other, Crate.class), "replaced", String.class, Crate.class)
                    .close();

            isToldSoon(() -> map.put(scope, "A1", new Crate(1)));
            assertThrows(ClosedException.class, () -> map.get(scope, "A1"));
            assertThrows(ClosedException.class, () -> scope.update(tx -> map.remove(tx, "A1")));
            assertEquals(new Crate(1), byRef.get(scope, "A1"));
        }
    }

    @Test
    void aListWhoseRootHasBeenRemovedTakesNoMoreElements(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var list = HeapList.open(schema, "removed", Crate.class)) {
            theirs.removeRoot("removed");
            isToldSoon(() -> list.add(scope, new Crate(1)));
        }
    }

    @Test
    void aCallThatNeedsNoAnswerDoesNotBlockTheLoopAfterARest(Driftwood heap) throws InterruptedException {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var list = HeapList.open(schema, "rested", Crate.class)) {
            var crate = scope.allocate(Crate.class, new Crate(2));
            list.add(scope, new Crate(1));
            list.findPages();
            Thread.sleep(1200);
            heap.await(scope.transactAsync(
                    tx -> heap.after(Duration.ofMillis(20)).thenApply(_ -> {
                        list.set(tx, 0, crate);
                        return true;
                    })));
            assertEquals(new Crate(2), list.get(scope, 0));
        }
    }

    @Test
    @KnownBug("collections-21")
    void aWriteThatCommitsJustAfterTheRemovalIsNotConfirmed(Driftwood heap, Driftwood other) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                Scope theirs = other.scope(PATIENCE);
                var map = HeapMap.open(schema, "overtaken", String.class, Crate.class)) {
            assertThrows(
                    ClosedException.class,
                    () -> scope.update(tx -> {
                        map.put(tx, "A1", new Crate(1));
                        theirs.removeRoot("overtaken");
                    }));
        }
    }
}

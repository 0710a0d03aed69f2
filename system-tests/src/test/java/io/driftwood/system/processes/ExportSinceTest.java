package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.system.Commands;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@code export --since} prints what differs between two backups. */
class ExportSinceTest extends ClusterCase {
    @Immutable
    @HeapName("Order")
    record OldOrder(Set<String> tags) {}

    @Immutable
    @HeapName("Order")
    record Order(Set<String> tags, long surcharge) {}

    private void backUp(String name) {
        new Commands(directory()).succeeds("backup --dir cluster --to " + name);
    }

    private List<String> changes(String options) {
        String smallHeap = "-XX:-UseZGC -XX:+UseSerialGC -Xms16m -Xmx40m -XX:SoftMaxHeapSize=40m";
        return new Commands(directory(), Map.of("_JAVA_OPTIONS", smallHeap))
                .prints("export " + options)
                .lines()
                .toList();
    }

    @Test
    void aMapsEntryIsPrintedOnlyIfItsValueDiffersEvenInAnotherMapOfThatName() {
        start(plan(3)).awaitSettled(PATIENCE);
        Driftwood heap = connect();
        Schema older = Schema.declare(heap, OldOrder.class);
        try (TypedScope scope = older.in(heap.scope(PATIENCE));
                var orders = HeapMap.open(older, "orders", String.class, OldOrder.class)) {
            for (String key : List.of("same", "charged", "removed"))
                orders.put(scope, key, new OldOrder(new LinkedHashSet<>(List.of("rush", "reefer"))));
            backUp("sunday");
            scope.raw().removeRoot("orders");
        }
        Schema schema = Schema.declare(heap, Order.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var orders = HeapMap.open(schema, "orders", String.class, Order.class)) {
            orders.put(scope, "same", new Order(new LinkedHashSet<>(List.of("reefer", "rush")), 0));
            orders.put(scope, "charged", new Order(Set.of("rush"), 5));
        }
        backUp("monday");
        assertEquals(
                List.of(
                        "{\"key\":\"removed\",\"gone\":true}",
                        "{\"key\":\"charged\",\"value\":{\"tags\":[\"rush\"],\"surcharge\":5}}"),
                changes("--map orders --from monday --since sunday"));
    }

    @Test
    void aMillionObjectsNeedNoLargerJavaHeapThanAFew() {
        start(plan(3)).awaitSettled(PATIENCE);
        Driftwood heap = connect();
        Scope scope = closing(heap.scope(PATIENCE));
        Ref head = scope.allocate(Draft.of(0, 2, 1, 0));
        Ref dropped = scope.allocate(Draft.of());
        scope.setRef(head, 1, dropped);
        scope.setRoot("list", head);
        for (int made = 0; made < 1_200_000; made += 10_000) {
            try (Scope brief = heap.scope(PATIENCE)) {
                Ref last = brief.getRef(head, 0);
                Batch batch = brief.batch(Place.near(head));
                for (int i = 0; i < 10_000; i++)
                    last = batch.allocate(Draft.of().refs(last));
                batch.setRef(head, 0, last).commit();
            }
        }
        backUp("sunday");
        // The program still holds it, so the later backup has it too, as garbage.
        scope.setRef(head, 1, null);
        backUp("monday");
        List<String> lines = changes("--from monday --since sunday");
        assertEquals(2, lines.size(), lines::toString);
        assertEquals("{\"ref\":\"" + head + "\"", lines.getFirst().split(",", 2)[0]);
        assertEquals("{\"ref\":\"" + dropped + "\",\"gone\":true}", lines.getLast());
    }
}

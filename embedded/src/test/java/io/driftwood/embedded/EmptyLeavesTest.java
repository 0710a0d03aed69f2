package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever has emptied these leaves has gone, and merged none. */
@WithDriftwood
@Timeout(120)
class EmptyLeavesTest {
    private static final long KEYS = 12_000;

    @Immutable
    record Event(long at) {}

    private static List<View> leavesBelow(Scope scope, Ref node) {
        View view = scope.read(node);
        if (view.getBytes(0).length == 0) return List.of();
        if (view.getBytes(0)[0] == 0) return List.of(view);
        return IntStream.range(0, view.refCount())
                .mapToObj(child -> leavesBelow(scope, requireNonNull(view.getRef(child))))
                .flatMap(List::stream)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextScanHasTheWholeTrailMerged(boolean inTransaction, Driftwood heap) throws InterruptedException {
        Schema schema = Schema.declare(heap, Event.class);
        try (var events = HeapSortedMap.create(schema, Long.class, Event.class);
                TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(60)))) {
            events.load(LongStream.range(0, KEYS).mapToObj(at -> Map.entry(at, new Event(at))), _ -> {});
            Ref root = requireNonNull(scope.raw().getRef(events.ref(), 0));
            List<View> leaves = leavesBelow(scope.raw(), root);
            assertTrue(leaves.size() > 150);
            scope.update(tx -> {
                for (View leaf : leaves.subList(1, leaves.size() - 1))
                    tx.raw()
                            .setFields(
                                    leaf.ref(),
                                    Draft.of(leaf.type(), 0, 1, 2)
                                            .setBytes(0, leaf.getBytes(0))
                                            .setBytes(1, leaf.getBytes(leaf.refCount() + 1)));
            });
            // It crosses only a few, in the middle.
            var few = Range.atLeast(KEYS / 2).andBelow(KEYS / 2 + 200);
            long found = inTransaction
                    ? scope.transact(tx -> events.stream(tx, few).count())
                    : events.stream(scope, few).count();
            assertEquals(0, found);
            while (leavesBelow(scope.raw(), root).size() > 4) Thread.sleep(50);
            assertEquals(leaves.getFirst().refCount() + leaves.getLast().refCount(), events.size(scope));
        }
    }
}

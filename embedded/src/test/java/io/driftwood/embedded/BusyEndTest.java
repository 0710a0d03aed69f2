package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each transaction has one attempt, and others commit at the same leaf or page while its body runs. */
@WithDriftwood
@Timeout(120)
class BusyEndTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Index<Event, Long> BY_TIME = Index.of("time", Long.class, Event::time);

    @Immutable
    record Event(long time) {}

    record Counter(long count) {
        static final Field<Counter, Long> COUNT = Field.of(Counter::count);
    }

    @Test
    void aPutThatFoundRoomCommitsThoughOthersHaveFilledTheLeaf(Driftwood heap) {
        Schema schema = Schema.declare(heap, Event.class);
        try (var map = HeapSortedMap.create(schema, Long.class, Event.class, BY_TIME);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            putAround(scope, map, 0, 80);
            // This one finds both leaves overfilled, and has them split without running again.
            putAround(scope, map, 80, 81);

            List<Long> all = LongStream.range(0, 81).boxed().toList();
            assertEquals(all, map.keys(scope).toList());
            assertEquals(
                    all,
                    map.find(scope, BY_TIME, Range.all()).map(HeapEntry::key).toList());
        }
    }

    /** Every body has made its put before any commits. */
    private static boolean putAround(TypedScope scope, HeapSortedMap<Long, Event> map, long key, long end) {
        return key == end
                || scope.transactOnce(
                        tx -> map.put(tx, key, new Event(key)) == null && putAround(scope, map, key + 1, end));
    }

    @Test
    void appendsLandInTheOrderOfTheirCommits(Driftwood heap) {
        Schema schema = Schema.declare(heap, Event.class, Counter.class);
        try (var list = HeapList.create(schema, Event.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            Handle<Counter> counter = scope.allocate(Place.onNode(2), Counter.class, new Counter(0));
            scope.transactOnce(tx -> {
                tx.set(counter, Counter.COUNT, 1L);
                list.append(tx, new Event(2));
                list.append(tx, new Event(3));
                scope.update(other -> list.append(other, new Event(0)));
                return list.add(scope, new Event(1));
            });
            assertEquals(
                    List.of(0L, 1L, 2L, 3L),
                    list.stream(scope).map(each -> each.value().time).toList());
        }
    }

    @Test
    void aTransactionSeesItsOwnAppendsAcrossPages(Driftwood heap) {
        Schema schema = Schema.declare(heap, Event.class);
        try (var list = HeapList.create(schema, Event.class, 0, 6);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            long last = scope.transactOnce(tx -> {
                for (long time = 0; time < 20; time++) list.append(tx, new Event(time));
                assertEquals(new Event(7), list.get(tx, 7));
                return list.add(tx, new Event(20));
            });
            assertEquals(20, last);
            assertEquals(
                    LongStream.range(0, 21).boxed().toList(),
                    list.stream(scope).map(each -> each.value().time).toList());
        }
    }
}

package io.driftwood.client.collections;

import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.WithDriftwood;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A load has more entries than it can sort at once. */
@WithDriftwood
@Timeout(180)
class LoaderRunsTest {
    /** Room for about 1,800 entries. */
    private static final long RUN_BYTES = 512 << 10;

    private static final Index<Parcel, Long> BY_WEIGHT = Index.of("weight", Long.class, Parcel::weight);

    @Immutable
    record Parcel(long weight) {}

    @Test
    void theLastEntryOfEachKeyWinsWhicheverRunItIsIn(Driftwood heap) {
        Schema schema = Schema.declare(heap, Parcel.class);
        Random random = new Random(1);
        List<Map.Entry<Long, Parcel>> entries = LongStream.range(0, 8000)
                .mapToObj(place -> Map.entry(random.nextLong(-2500, 2500), new Parcel(place)))
                .toList();
        Map<Long, Parcel> expected =
                entries.stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (earlier, later) -> later));
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(60)));
                var hashed = HeapMap.create(schema, Long.class, Parcel.class);
                var sorted = HeapSortedMap.create(schema, Long.class, Parcel.class);
                var indexed = HeapMap.create(schema, Long.class, Parcel.class, BY_WEIGHT)) {
            for (HeapMap<Long, Parcel> map : List.of(hashed, sorted, indexed)) {
                assertEquals(entries.size(), map.load(entries.stream(), saved -> {}, RUN_BYTES));
                assertEquals(expected, map.stream(scope).collect(toMap(HeapEntry::key, HeapEntry::value)));
            }
            assertEquals(
                    expected,
                    indexed.find(scope, BY_WEIGHT, Range.all()).collect(toMap(HeapEntry::key, HeapEntry::value)));
        }
    }
}

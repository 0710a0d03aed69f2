package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Slice;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(120)
class MapSlicesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Enough for three levels. */
    private static final List<Integer> KEYS = IntStream.range(0, 6000).boxed().toList();

    record Item(int key) {}

    @Test
    void slicesAreOfAboutOneSizeAndHaveEachKeyOnce(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (var hashed = HeapMap.create(schema, Integer.class, Item.class);
                var sorted = HeapSortedMap.create(schema, Integer.class, Item.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            for (HeapMap<Integer, Item> map : List.of(hashed, sorted)) {
                scope.update(tx -> KEYS.forEach(key -> map.put(tx, key, new Item(key))));
                List<Integer> met = new ArrayList<>();
                for (Slice slice : map.slices(5)) {
                    int before = met.size();
                    map.forEach(slice, entry -> met.add(entry.value().key));
                    assertTrue(met.size() - before > KEYS.size() / 10, slice::toString);
                }
                assertEquals(KEYS, met.stream().sorted().toList());
                assertEquals(
                        KEYS, map.stream(scope).map(HeapEntry::key).sorted().toList());
                assertEquals(KEYS.size(), map.size(scope));
            }
        }
    }

    @Test
    void aScanGoesOnFromItsTextThoughItsLastKeyHasGone(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (var map = HeapMap.create(schema, Integer.class, Item.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            Slice all = map.slices(1).getFirst();
            scope.update(tx -> KEYS.subList(0, 200).forEach(key -> map.put(tx, key, new Item(key))));
            List<Integer> order = map.stream(scope, all).map(HeapEntry::key).toList();
            String saved = map.after(all, order.get(69)).toString();
            map.remove(scope, order.get(69));
            assertEquals(
                    order.subList(70, 200),
                    map.stream(scope, Slice.parse(saved + "\r\n"))
                            .map(HeapEntry::key)
                            .toList());
        }
    }

    @Test
    void aSliceThatIsCutShortOrOfAnotherMapIsRefused(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (var map = HeapMap.create(schema, Integer.class, Item.class);
                var other = HeapMap.create(schema, Integer.class, Item.class)) {
            Slice slice = map.slices(3).getFirst();
            String text = slice.toString();
            assertThrows(BadArgumentException.class, () -> Slice.parse(text.substring(0, text.length() - 3)));
            assertThrows(BadArgumentException.class, () -> other.forEach(slice, _ -> {}));
            assertThrows(BadArgumentException.class, () -> map.slices(0));
        }
    }
}

package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The widest objects and the longest keys that any release has allowed. */
@WithDriftwood
class LargestValuesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Immutable
    record Label(String text) {}

    @Test
    void anObjectGrowsWideButNotPastItsSize(Driftwood heap) {
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref object = scope.allocate(Draft.of(3).longs(5).bytes(new byte[] {7}));
            grow(scope, object, 0, 200_000);
            scope.setLong(object, 199_999, 6);
            assertThrows(BadArgumentException.class, () -> grow(scope, object, 100_000, 0));
            assertThrows(BadArgumentException.class, () -> scope.allocate(Draft.of(3, 200_000, 100_000, 0)));

            View wide = scope.read(object);
            assertEquals(List.of(0, 200_000, 1), List.of(wide.refCount(), wide.longCount(), wide.bytesCount()));
            assertEquals(List.of(5L, 6L), List.of(wide.getLong(0), wide.getLong(199_999)));
            assertEquals(7, wide.getBytes(0)[0]);
        }
    }

    record Picture(Label label, byte[] pixels) {}

    @Test
    void aLargeMutableValueWithANestedRecordIsReplaced(Driftwood heap) {
        Schema schema = Schema.declare(heap, Picture.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Picture.class)) {
            Picture picture = new Picture(new Label("quay"), new byte[1_700_000]);
            map.put(scope, "a", picture);
            assertDoesNotThrow(() -> {
                map.put(scope, "a", picture);
            });
            map.putAsync(scope, "a", new Picture(new Label("dock"), picture.pixels))
                    .join();
            assertEquals(new Label("dock"), requireNonNull(map.get(scope, "a")).label);
            map.putAll(scope, Map.of("a", picture));
            assertEquals(picture.label, requireNonNull(map.get(scope, "a")).label);
        }
    }

    private static void grow(Scope scope, Ref object, int refs, int longs) {
        scope.transact(tx -> {
            tx.grow(object, refs, longs, 0);
            return true;
        });
    }

    @Test
    void theLongestKeysMayBeFullOfZeroBytes(Driftwood heap) {
        Schema schema = Schema.declare(heap, Label.class);
        Index<Label, String> byText = Index.of("text", String.class, Label::text);
        String zeros = "\0".repeat(HeapMap.MAX_KEY_BYTES);
        List<String> keys = IntStream.range(0, 127)
                .mapToObj(last -> zeros.substring(1) + (char) last)
                .toList();
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapSortedMap.create(schema, String.class, Label.class, byText)) {
            for (String key : keys) map.put(scope, key, new Label(zeros));
            assertThrows(BadArgumentException.class, () -> map.get(scope, zeros + "\0"));

            Range<String> backwards = Range.<String>all().descending();
            assertEquals(
                    keys.reversed(),
                    map.stream(scope, backwards).map(HeapEntry::key).toList());
            assertEquals(
                    keys.reversed(),
                    map.find(scope, byText, backwards).map(HeapEntry::key).toList());
        }
    }

    @Test
    void aLargeMutableValueIsUpdated(Driftwood heap) {
        replaceLarge(heap, (program, next) -> program.map().update(program.scope(), "a", _ -> next));
    }

    @Test
    void aLargeMutableValueIsReplacedByALoad(Driftwood heap) {
        replaceLarge(heap, (program, next) -> program.map().load(Stream.of(Map.entry("a", next)), _ -> {}));
    }

    private static void replaceLarge(Driftwood heap, BiConsumer<IndexCase.Program<Picture>, Picture> replace) {
        Schema schema = Schema.declare(heap, Picture.class);
        try (TypedScope scope = schema.in(heap.scope(PATIENCE));
                var map = HeapMap.create(schema, String.class, Picture.class)) {
            map.put(scope, "a", new Picture(new Label("quay"), new byte[1_700_000]));
            replace.accept(new IndexCase.Program<>(scope, map), new Picture(new Label("dock"), new byte[1_700_000]));
            assertEquals(new Label("dock"), requireNonNull(map.get(scope, "a")).label);
        }
    }
}

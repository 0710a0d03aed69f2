package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Limit;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A call of several writes must not say that nothing happened once one is made. {@code LateOutcomesTest} has a late page. */
@WithDriftwood
class PartlyDoneTest {
    record Item(String name) {}

    @Immutable
    record Tagged(int tags, List<Integer> each) {
        Tagged(int tags) {
            this(tags, IntStream.range(0, tags).boxed().toList());
        }
    }

    @Test
    void aBuildThatMeetsALimitHalfwaySaysSo(Driftwood heap) {
        Schema schema = Schema.declare(heap, Tagged.class);
        Index<Tagged, Integer> byTag = Index.ofEach("tag", Integer.class, Tagged::each);
        try (TypedScope scope = schema.scope();
                var map = HeapMap.create(schema, String.class, Tagged.class)) {
            map.put(scope, "many", new Tagged(Limit.INDEX_KEYS.max() + 1));
            var failure = assertThrows(
                    PartlyDoneException.class,
                    () -> HeapMap.open(schema, map.ref(), String.class, Tagged.class, byTag));
            assertTrue(String.valueOf(failure.getMessage()).contains("index keys of a value"));
            assertTrue(map.dropIndex("tag"));
        }
    }

    @Test
    void soDoesOneThatMeetsANumberTooWideForIt(Driftwood heap) {
        Schema schema = Schema.declare(heap, Tagged.class);
        Index<Tagged, Byte> narrow = Index.on("narrow", Byte.class, "tags");
        try (TypedScope scope = schema.scope();
                var map = HeapMap.create(schema, String.class, Tagged.class)) {
            map.put(scope, "wide", new Tagged(128));
            var failure = assertThrows(
                    PartlyDoneException.class,
                    () -> HeapMap.open(schema, map.ref(), String.class, Tagged.class, narrow));
            assertInstanceOf(WrongTypeException.class, failure.getCause());
        }
    }

    @Test
    void noIndexIsBuiltUnlessThereIsRoomForAll(Driftwood heap) {
        Schema schema = Schema.declare(heap, Tagged.class);
        IntFunction<Index<Tagged, Integer>> index = number -> Index.of("index" + number, Integer.class, Tagged::tags);
        try (TypedScope scope = schema.scope();
                var map = HeapMap.create(schema, String.class, Tagged.class)) {
            for (int number = 1; number < Limit.MAP_INDEXES.max(); number++) {
                HeapMap.open(schema, map.ref(), String.class, Tagged.class, index.apply(number))
                        .close();
                assertTrue(map.dropIndex("index" + number));
            }
            assertThrows(
                    BadArgumentException.class,
                    () -> HeapMap.open(
                            schema, map.ref(), String.class, Tagged.class, index.apply(100), index.apply(101)));
            map.put(scope, "still writable", new Tagged(1));
        }
    }

    @Test
    void setAllSaysWhetherAPageWasWritten(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (TypedScope scope = schema.scope();
                HeapList<Item> list = HeapList.create(schema, Item.class, 4, 2)) {
            Handle<Item> held = scope.allocate(Item.class, new Item("held"));
            Handle<Item> dropped = dropped(schema);
            assertFalse(assertThrows(ClosedException.class, () -> list.setAll(scope, 0, List.of(held, dropped, held)))
                    .mayHaveTakenEffect());
            assertEquals(null, list.get(scope, 0));

            assertTrue(assertThrows(ClosedException.class, () -> list.setAll(scope, 0, List.of(held, held, dropped)))
                    .mayHaveTakenEffect());
            assertEquals(held, list.handle(scope, 0));
        }
    }

    @Test
    void aBodyThatCatchesTheFailureOfSetAllCommitsNoneOfIt(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (TypedScope scope = schema.scope();
                HeapList<Item> list = HeapList.create(schema, Item.class, 4, 2)) {
            Handle<Item> held = scope.allocate(Item.class, new Item("held"));
            Handle<Item> dropped = dropped(schema);
            scope.update(tx -> {
                assertThrows(ClosedException.class, () -> list.setAll(tx, 0, List.of(held, dropped)));
                list.setAll(tx, 1, List.of(held, tx.create(new Item("new"))));
            });
            assertEquals(null, list.get(scope, 0));
            assertEquals(held, list.handle(scope, 1));
            assertEquals(new Item("new"), list.get(scope, 2));
        }
    }

    private static Handle<Item> dropped(Schema schema) {
        try (TypedScope brief = schema.scope()) {
            return brief.allocate(Item.class, new Item("dropped"));
        }
    }
}

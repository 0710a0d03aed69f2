package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two programs race on each collection, through page ends and leaf splits. */
class CollectionsTest extends SmallCluster {
    record Item(long value) {}

    @Test
    void racingAppendsEachGetTheirOwnIndex() throws Exception {
        List<Schema> schemas = List.of(Schema.declare(heap, Item.class), Schema.declare(other, Item.class));
        Map<Long, Long> appended = new ConcurrentHashMap<>();
        try (HeapList<Item> mine = HeapList.create(schemas.get(0), Item.class, 0, 7);
                HeapList<Item> theirs = HeapList.open(schemas.get(1), passToOther(mine.ref()), Item.class);
                TypedScope reader = schemas.getFirst().scope()) {
            inParallel(6, thread -> {
                long last = -1;
                for (long value = 100L * thread; value < 100L * thread + 25; value++) {
                    try (TypedScope scope = schemas.get(thread % 2).scope()) {
                        long index = (thread % 2 == 0 ? mine : theirs)
                                .add(scope, scope.allocate(Item.class, new Item(value)));
                        assertNull(appended.put(index, value));
                        try (TypedScope across = schemas.get(1 - thread % 2).scope()) {
                            assertTrue(index > last && (thread % 2 == 0 ? theirs : mine).size(across) > index);
                        }
                        last = index;
                    }
                }
            });
            Map<Long, Long> found = new HashMap<>();
            mine.forEach(item -> found.put(item.key(), item.value().value()));
            assertEquals(appended, found);
            assertEquals(150, theirs.size(schemas.get(1).in(other.automatic())));
            assertThrows(IndexOutOfBoundsException.class, () -> mine.get(reader, 150));
            assertEquals(
                    3,
                    LongStream.of(0, 7, 14)
                            .mapToInt(i -> mine.pageNear(i).homeNode())
                            .distinct()
                            .count());
        }
    }

    @Test
    void aHugeListCostsOnlyThePagesThatAreUsed() {
        long size = 900_000_000;
        try (HeapList<Item> list = HeapList.create(Schema.declare(heap), Item.class, size, HeapList.DEFAULT_PAGE_SIZE);
                TypedScope scope = Schema.declare(heap, Item.class).scope()) {
            Handle<Item> item = scope.allocate(Item.class, new Item(7));
            assertNull(list.read(scope, 123, Fetch.alone()));
            list.setAll(scope, 1023, List.of(item, item));
            assertEquals(size, list.add(scope, item));
            assertEquals(size + 1, list.size(scope));
            for (long index : new long[] {1023, 1024, size})
                assertEquals(
                        new Item(7),
                        requireNonNull(list.read(scope, index, Fetch.alone())).value());
            assertFalse(list.compareAndSet(scope, 1024, null, item));
            assertTrue(list.compareAndSet(scope, 1024, item, null));
            assertNull(list.read(scope, 1024, Fetch.alone()));
            assertEquals(1 + 3 + 3, list.findPages());
        }
    }

    @Test
    void aListTakesPartInTransactions() throws Exception {
        Schema schema = Schema.declare(heap, Item.class);
        try (HeapList<Item> list = HeapList.create(schema, Item.class, 0, 10);
                TypedScope scope = schema.scope()) {
            inParallel(4, _ -> {
                for (int round = 0; round < 5; round++)
                    scope.update(tx -> {
                        for (int i = 0; i < 7; i++) {
                            long index = list.size(tx);
                            assertEquals(index, list.add(tx, new Item(index)));
                            assertEquals(new Item(index), list.get(tx, index));
                        }
                        list.set(tx, list.size(tx) - 1, null);
                        assertEquals(list.size(tx) / 7 * 6, list.stream(tx).count());
                    });
            });
            assertEquals(
                    LongStream.range(0, 140).filter(i -> i % 7 != 6).boxed().toList(),
                    list.stream(scope).map(item -> item.value().value()).toList());
        }
    }

    @Test
    void aShortListIsSmall() {
        Schema schema = Schema.declare(heap, Item.class);
        try (HeapList<Item> list = HeapList.create(schema, Item.class);
                TypedScope scope = schema.scope()) {
            for (int i = 0; i < 3; i++) list.add(scope, new Item(i));
            assertEquals(2, list.findPages());
            assertEquals(3, scope.raw().read(list.ref()).refCount());
            assertEquals(4, scope.raw().read(list.pageNear(0)).refCount());
        }
    }

    @Test
    void noWriteIsLostWhileLeavesSplit() throws Exception {
        List<Schema> schemas = List.of(Schema.declare(heap, Item.class), Schema.declare(other, Item.class));
        Map<String, Long> expected = new ConcurrentHashMap<>();
        try (HeapMap<String, Item> mine = HeapMap.create(schemas.get(0), String.class, Item.class);
                HeapMap<String, Item> theirs =
                        HeapMap.open(schemas.get(1), passToOther(mine.ref()), String.class, Item.class);
                TypedScope reader = schemas.getFirst().scope()) {
            inParallel(16, thread -> {
                HeapMap<String, Item> map = thread % 2 == 0 ? mine : theirs;
                for (long i = 0; i < 130; i++) {
                    try (TypedScope scope = schemas.get(thread % 2).scope()) {
                        String key = thread + "/" + i;
                        Handle<Item> item = scope.allocate(Item.class, new Item(i));
                        assertNull(map.put(scope, key, item));
                        assertEquals(item, map.putIfAbsent(scope, key, item));
                        if (i % 4 == 0) assertEquals(item, map.remove(scope, key));
                        else expected.put(key, i);
                        if (i % 13 == 0) increment(scope, map, "");
                    }
                }
            });
            expected.put("", 160L);
            Map<String, Long> found = new HashMap<>();
            mine.forEach(item -> assertNull(found.put(item.key(), item.value().value())));
            assertEquals(expected, found);
            assertNull(mine.handle(reader, "0/0"));
        }
    }

    private static void increment(TypedScope scope, HeapMap<String, Item> map, String key) {
        while (true) {
            Handle<Item> old = map.handle(scope, key);
            Item next = new Item(old == null ? 1 : scope.get(old).value() + 1);
            if (map.compareAndSet(scope, key, old, scope.allocate(Item.class, next))) return;
        }
    }

    private Ref passToOther(Ref collection) {
        return other.automatic().redeem(heap.automatic().issueTicket(collection, PATIENCE));
    }
}

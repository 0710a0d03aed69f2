package io.driftwood.bench.calls;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Zipf;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the calls work on. Each value holds its own key, so that every answer can be checked. */
final class CallData implements AutoCloseable {
    static final Index<Event, Long> BY_TIME = Index.of("time", Long.class, Event::key);
    static final Index<Event, Long> BY_LOT = Index.of("lot", Long.class, Event::lot);

    private static final int LOADERS = 64;

    record Item(long key, long count) {
        static final Field<Item, Long> COUNT = Field.of(Item::count);
    }

    @Immutable
    record Event(long key, long lot) {
        Event(long key) {
            this(key, lotOf(key));
        }
    }

    /** Is made when it is first asked for. */
    static final class Lazy<T> {
        private final Supplier<T> make;
        private volatile @Nullable T made;

        Lazy(Supplier<T> make) {
            this.make = make;
        }

        T get() {
            T known = made;
            return known != null ? known : makeOnce();
        }

        private synchronized T makeOnce() {
            T known = made;
            if (known == null) made = known = make.get();
            return known;
        }
    }

    final Schema schema;
    final int size;
    final Lazy<AtomicReferenceArray<Ref>> objects;
    final Lazy<AtomicReferenceArray<Handle<Item>>> items;
    final Lazy<Ref> channel;
    final Lazy<String> root;
    final Lazy<HeapMap<Long, Item>> map;

    /** Its values were made on any shard, and put by handle. */
    final Lazy<HeapMap<Long, Item>> distant;

    final Lazy<HeapMap<Long, Event>> events;
    final Lazy<HeapMap<Long, Event>> indexed;
    final Lazy<HeapMap<Long, Event>> timeline;
    final Lazy<HeapSortedMap<Long, Item>> sorted;
    final Lazy<HeapSortedMap<Long, Item>> queue;
    final Lazy<HeapList<Item>> list;
    final Lazy<HeapList<Item>> log;

    private final TypedScope kept;
    private final Zipf zipf;
    private final AtomicLong clock = new AtomicLong();
    private final String prefix =
            "calls-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + "/";
    private final Queue<Runnable> toUndo = new ConcurrentLinkedQueue<>();

    CallData(Driftwood heap, int size) {
        this.size = size;
        Schema types = Schema.declare(heap, Item.class, Event.class);
        TypedScope held = types.scope();
        schema = types;
        kept = held;
        zipf = new Zipf(size, 0.99);
        objects = new Lazy<>(() -> each((place, key) -> held.raw().allocate(place, draft(key))));
        items = new Lazy<>(() -> each((place, key) -> held.allocate(place, Item.class, new Item(key, 0))));
        channel = new Lazy<>(() -> held.raw().openChannel(Place.anywhere(), 4096));
        root = new Lazy<>(() -> name("root"));
        map = new Lazy<>(() -> withItems(HeapMap.open(types, name("map"), Long.class, Item.class)));
        sorted = new Lazy<>(() -> withItems(HeapSortedMap.open(types, name("sorted"), Long.class, Item.class)));
        queue = new Lazy<>(() -> closing(HeapSortedMap.open(types, name("queue"), Long.class, Item.class)));
        distant = new Lazy<>(this::distantMap);
        events = new Lazy<>(() -> withEvents(HeapMap.open(types, name("events"), Long.class, Event.class)));
        indexed = new Lazy<>(() -> withEvents(HeapMap.open(types, name("indexed"), Long.class, Event.class, BY_LOT)));
        timeline = new Lazy<>(() -> closing(HeapMap.open(types, name("timeline"), Long.class, Event.class, BY_TIME)));
        list = new Lazy<>(this::fullList);
        log = new Lazy<>(() -> closing(HeapList.open(types, name("log"), Item.class)));
    }

    static Draft draft(long key) {
        return Draft.of(1, 1, 2, 1).setLong(0, key).setBytes(0, new byte[32]);
    }

    /** An order that has nothing to do with the keys' own. */
    static long lotOf(long key) {
        return key * 0x9E3779B97F4A7C15L;
    }

    /** A few keys are far busier than the rest, and those are not neighbours. */
    long busyKey() {
        return scattered(zipf.next(ThreadLocalRandom.current()));
    }

    /** The factor is a prime above any size, so each key comes once. */
    private long scattered(long rank) {
        return rank * 2_654_435_761L % size;
    }

    long now() {
        return clock.incrementAndGet();
    }

    private String name(String last) {
        toUndo.add(() -> kept.raw().removeRoot(prefix + last));
        return prefix + last;
    }

    private <T> AtomicReferenceArray<T> each(BiFunction<Place, Long, T> make) {
        List<Integer> shards = schema.heap().nodes().stream()
                .flatMap(node -> node.shards().stream())
                .toList();
        AtomicReferenceArray<T> all = new AtomicReferenceArray<>(size);
        load((_, key) -> all.set((int) key, make.apply(Place.onShard(shards.get((int) key % shards.size())), key)));
        return all;
    }

    private <M extends HeapMap<Long, Item>> M withItems(M empty) {
        load((scope, key) -> empty.put(scope, key, new Item(key, 0)));
        return closing(empty);
    }

    private HeapMap<Long, Event> withEvents(HeapMap<Long, Event> empty) {
        load((scope, key) -> empty.put(scope, key, new Event(key)));
        return closing(empty);
    }

    private HeapMap<Long, Item> distantMap() {
        HeapMap<Long, Item> made = closing(HeapMap.open(schema, name("distant"), Long.class, Item.class));
        AtomicReferenceArray<Handle<Item>> values = items.get();
        load((scope, key) -> made.put(scope, key, values.get((int) key)));
        return made;
    }

    private HeapList<Item> fullList() {
        HeapList<Item> made = closing(HeapList.create(schema, Item.class, size, HeapList.DEFAULT_PAGE_SIZE));
        load((scope, key) ->
                made.set(scope, key, scope.allocate(Place.near(made.pageNear(key)), Item.class, new Item(key, 0))));
        return made;
    }

    private <M extends HeapMap<?, ?>> M closing(M opened) {
        toUndo.add(opened::close);
        return opened;
    }

    private HeapList<Item> closing(HeapList<Item> opened) {
        toUndo.add(opened::close);
        return opened;
    }

    private void load(ObjLongConsumer<TypedScope> one) {
        Parallel.forEach(size, LOADERS, turn -> {
            try (TypedScope scope = schema.scope()) {
                one.accept(scope, scattered(turn));
            }
        });
    }

    @Override
    public void close() {
        toUndo.forEach(Runnable::run);
        kept.close();
    }
}

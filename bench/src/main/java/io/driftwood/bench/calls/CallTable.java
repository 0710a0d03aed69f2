package io.driftwood.bench.calls;

import static io.driftwood.bench.calls.CallData.BY_LOT;
import static java.util.Objects.requireNonNull;

import io.driftwood.bench.calls.CallData.Event;
import io.driftwood.bench.calls.CallData.Item;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.collections.Slice;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Parallel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The calls that are timed. */
final class CallTable {
    private static final byte[] BYTES = new byte[32];
    private static final Duration WAIT = Duration.ofSeconds(10);

    final List<Row> rows = new ArrayList<>();

    /** One making of a call, in a scope of its own. */
    record Use(CallData data, TypedScope scope, long key) {
        Scope raw() {
            return scope.raw();
        }

        AsyncScope async() {
            return scope.raw().async();
        }

        Ref object() {
            return data.objects.get().get((int) key);
        }

        Handle<Item> item() {
            return data.items.get().get((int) key);
        }

        HeapMap<Long, Item> map() {
            return data.map.get();
        }

        Item value() {
            return new Item(key, 1);
        }

        Map<Long, Item> hundred() {
            Map<Long, Item> entries = new HashMap<>();
            for (long next = key; next < key + 100; next++)
                entries.put(next % data.size, new Item(next % data.size, 1));
            return entries;
        }

        void checkAll(Map<Long, Item> found) {
            expect(Math.min(100, data.size), found.size());
            found.forEach((asked, item) -> expect(asked, item.key()));
        }

        Item check(@Nullable Item found) {
            expect(key, requireNonNull(found).key());
            return found;
        }

        boolean raise(Transaction tx, View read) {
            expect(key, read.getLong(0));
            tx.setLong(read.ref(), 1, read.getLong(1) + 1);
            return true;
        }
    }

    interface Blocking {
        void run(Use use) throws InterruptedException;
    }

    /** @param isPass whether it goes through a whole collection. Then it has one caller, and its figures are for each entry */
    record Row(
            String name,
            Blocking blocking,
            @Nullable Function<Use, CompletableFuture<?>> withFutures,
            boolean isPass,
            Blocking tidy) {}

    CallTable() {
        rawFields();
        rawOthers();
        typed();
        maps();
        orderedCollections();
        passes();
    }

    private void rawFields() {
        add(
                "raw allocate",
                u -> u.raw().allocate(CallData.draft(u.key)),
                u -> u.async().allocate(CallData.draft(u.key)));
        add(
                "raw read",
                u -> expect(u.key, u.raw().read(u.object()).getLong(0)),
                u -> u.async().read(u.object()).thenAccept(view -> expect(u.key, view.getLong(0))));
        add(
                "raw getLong",
                u -> expect(u.key, u.raw().getLong(u.object(), 0)),
                u -> u.async().getLong(u.object(), 0).thenAccept(key -> expect(u.key, key)));
        add("raw getRef", u -> u.raw().getRef(u.object(), 0), u -> u.async().getRef(u.object(), 0));
        add("raw getBytes", u -> u.raw().getBytes(u.object(), 0), u -> u.async().getBytes(u.object(), 0));
        add(
                "raw setLong",
                u -> u.raw().setLong(u.object(), 1, 1),
                u -> u.async().setLong(u.object(), 1, 1));
        add(
                "raw setRef",
                u -> u.raw().setRef(u.object(), 0, u.object()),
                u -> u.async().setRef(u.object(), 0, u.object()));
        add(
                "raw setBytes",
                u -> u.raw().setBytes(u.object(), 0, BYTES),
                u -> u.async().setBytes(u.object(), 0, BYTES));
        add(
                "raw follow",
                u -> u.raw().follow(u.object(), 0, ReadPath.NONE),
                u -> u.async().follow(u.object(), 0, ReadPath.NONE));
        add(
                "raw swapLong",
                u -> u.raw().swapLong(u.object(), 1, 1),
                u -> u.async().swapLong(u.object(), 1, 1));
        add(
                "raw compareAndSetLong",
                u -> u.raw().compareAndSetLong(u.object(), 1, 1, 1),
                u -> u.async().compareAndSetLong(u.object(), 1, 1, 1));
        add(
                "raw getAndAdd",
                u -> u.raw().getAndAdd(u.object(), 1, 1),
                u -> u.async().getAndAdd(u.object(), 1, 1));
    }

    private void rawOthers() {
        add(
                "raw transact",
                u -> u.raw().transact(tx -> u.raise(tx, tx.read(u.object()))),
                u -> u.async()
                        .transact(tx -> tx.readAsync(u.object(), ReadPath.NONE).thenApply(view -> u.raise(tx, view))));
        add(
                "raw replaceRoot",
                u -> u.raw().replaceRoot(u.data.root.get(), u.object()),
                u -> u.async().replaceRoot(u.data.root.get(), u.object()));
        add(
                "raw getRoot",
                u -> u.raw().getRoot(u.data.root.get()),
                u -> u.async().getRoot(u.data.root.get()));
        add("raw listRoots", u -> u.raw().listRoots("", 10), u -> u.async().listRoots("", 10));
        add("raw locate", u -> u.raw().locate(u.object()), u -> u.async().locate(u.object()));
        add(
                "raw issueTicket, redeem",
                u -> u.raw().redeem(u.raw().issueTicket(u.object(), WAIT)),
                u -> u.async().issueTicket(u.object(), WAIT).thenCompose(u.async()::redeem));
        add(
                "raw allocate, migrate",
                u -> u.raw().migrate(u.raw().allocate(CallData.draft(0)), Place.near(u.object())),
                u -> u.async()
                        .allocate(CallData.draft(0))
                        .thenCompose(made -> u.async().migrate(made, Place.near(u.object()))));
        add(
                "raw send, receive",
                u -> {
                    u.raw().send(u.data.channel.get(), BYTES);
                    var _ = u.raw().receive(u.data.channel.get(), WAIT).orElseThrow();
                },
                u -> u.async()
                        .send(u.data.channel.get(), BYTES)
                        .thenCompose(_ -> u.async().receive(u.data.channel.get(), WAIT)));
    }

    private void typed() {
        add("typed allocate", u -> u.scope.allocate(Item.class, u.value()));
        add(
                "typed get",
                u -> u.check(u.scope.get(u.item())),
                u -> u.scope.readAsync(u.item(), Fetch.alone()).thenAccept(read -> u.check(read.value())));
        add("typed set", u -> u.scope.set(u.item(), Item.COUNT, 1L));
        add(
                "typed compareAndSet",
                u -> u.scope.compareAndSet(u.item(), Item.COUNT, 1L, 1L),
                u -> u.scope.compareAndSetAsync(u.item(), Item.COUNT, 1L, 1L));
        add("typed tx.add", u -> u.scope.update(tx -> tx.add(u.item(), Item.COUNT, 1)));
        add("typed tx.get of a field", u -> u.scope.update(tx -> tx.get(u.item(), Item.COUNT)));
        add("typed getAndAdd", u -> u.scope.getAndAdd(u.item(), Item.COUNT, 1));
        add(
                "typed transact",
                u -> u.scope.update(tx ->
                        tx.set(u.item(), Item.COUNT, u.check(tx.get(u.item())).count() + 1)));
        add("typed send, lease, acknowledge", u -> {
            u.scope.send(u.data.channel.get(), u.value());
            u.scope
                    .lease(u.data.channel.get(), Item.class, WAIT, WAIT)
                    .orElseThrow()
                    .acknowledge();
        });
        add("typed tx.send, tx.receive", u -> {
            u.scope.update(tx -> tx.send(u.data.channel.get(), u.value()));
            u.scope.transact(
                    tx -> tx.receive(u.data.channel.get(), Item.class, WAIT).orElseThrow());
        });
    }

    private void maps() {
        add(
                "map get",
                u -> u.check(u.map().get(u.scope, u.key)),
                u -> u.map().getAsync(u.scope, u.key).thenAccept(u::check));
        add("map containsKey", u -> expect(1, u.map().containsKey(u.scope, u.key) ? 1 : 0));
        add("map put", u -> u.map().put(u.scope, u.key, u.value()), u -> u.map().putAsync(u.scope, u.key, u.value()));
        add(
                "map getAll of 100",
                u -> u.checkAll(u.map().getAll(u.scope, u.hundred().keySet())));
        add("map putAll of 100", u -> u.map().putAll(u.scope, u.hundred()));
        add(
                "map 100 puts in a transaction",
                u -> u.scope.update(
                        tx -> u.hundred().forEach((key, value) -> u.map().put(tx, key, value))));
        add("map putAll in a transaction", u -> u.scope.update(tx -> u.map().putAll(tx, u.hundred())));
        add("map putIfAbsent, remove", u -> {
            long key = -u.data.now();
            u.map().putIfAbsent(u.scope, key, new Item(key, 0));
            requireNonNull(u.map().remove(u.scope, key));
        });
        add("map set", u -> u.map().set(u.scope, u.key, Item.COUNT, 1L));
        add("map update", u -> u.map().update(u.scope, u.key, u::check));
        add("map watch", u -> {
            try (var watch = u.map().watch(u.key)) {
                u.check(watch.next());
            }
        });
        add("map get, distant values", u -> u.check(u.data.distant.get().get(u.scope, u.key)));
    }

    private void orderedCollections() {
        add("sorted get", u -> u.check(u.data.sorted.get().get(u.scope, u.key)));
        add(
                "sorted stream of 10",
                u -> u.check(u.data.sorted.get().stream(u.scope, Range.atLeast(u.key))
                        .limit(10)
                        .toList()
                        .getFirst()
                        .value()));
        add("sorted put at the end", u -> u.data.queue.get().put(u.scope, u.data.now(), u.value()));
        add(
                "sorted tx put at the end",
                u -> u.scope.update(tx -> u.data.queue.get().put(tx, u.data.now(), u.value())));
        add(
                "index find",
                u -> expect(
                        u.key,
                        u.data.indexed
                                .get()
                                .find(u.scope, BY_LOT, CallData.lotOf(u.key))
                                .toList()
                                .getFirst()
                                .key()));
        add("index put", u -> u.data.indexed.get().put(u.scope, u.key, new Event(u.key)));
        add("index put at the end", u -> {
            long now = u.data.now();
            u.data.timeline.get().put(u.scope, now, new Event(now));
        });
        add(
                "list get",
                u -> u.check(u.data.list.get().get(u.scope, u.key)),
                u -> u.data.list
                        .get()
                        .readAsync(u.scope, u.key, Fetch.alone())
                        .thenAccept(read -> u.check(requireNonNull(read).value())));
        add("list update", u -> u.data.list.get().update(u.scope, u.key, u::check));
        add("list size", u -> expect(u.data.size, u.data.list.get().size(u.scope)));
        add("list add at the end", u -> u.data.log.get().add(u.scope, u.value()));
        add(
                "list tx append at the end",
                u -> u.scope.update(tx -> u.data.log.get().append(tx, u.value())));
        add("list tx add at the end", u -> u.scope.update(tx -> u.data.log.get().add(tx, u.value())));
    }

    private void passes() {
        addPass("map forEach", u -> visit(u, u.map()::forEach), _ -> {});
        addPass("map forEach, distant values", u -> visit(u, u.data.distant.get()::forEach), _ -> {});
        addPass(
                "map forEach, in 8 slices",
                u -> {
                    List<Slice> slices = u.map().slices(8);
                    visit(
                            u,
                            action -> Parallel.forEach(
                                    8, 8, number -> u.map().forEach(slices.get((int) number), action)));
                },
                _ -> {});
        addLoad("map load", u -> HeapMap.create(u.data.schema, Long.class, Item.class));
        addLoad("sorted load", u -> HeapSortedMap.create(u.data.schema, Long.class, Item.class));
        addPass("map size", u -> expect(u.data.size, u.map().size(u.scope)), _ -> {});
        addPass("sorted forEach", u -> visit(u, u.data.sorted.get()::forEach), _ -> {});
        addPass("list forEach", u -> visit(u, u.data.list.get()::forEach), _ -> {});
        addPass("index build", u -> withIndex(u).close(), u -> {
            try (var map = withIndex(u)) {
                expect(u.data.size, map.find(u.scope, BY_LOT, Range.all()).count());
                map.dropIndex(BY_LOT.toString());
            }
        });
    }

    private void addLoad(String name, Function<Use, HeapMap<Long, Item>> create) {
        Queue<HeapMap<Long, Item>> loaded = new ArrayDeque<>();
        Blocking load = u -> {
            loaded.add(create.apply(u));
            var entries = LongStream.range(0, u.data.size)
                    .map(CallData::lotOf)
                    .mapToObj(key -> Map.entry(key, new Item(key, 0)));
            expect(u.data.size, loaded.element().load(entries, _ -> {}));
        };
        addPass(name, load, u -> {
            try (var map = loaded.remove()) {
                visit(u, map::forEach);
            }
        });
    }

    private static HeapMap<Long, Event> withIndex(Use use) {
        return HeapMap.open(use.data.schema, use.data.events.get().ref(), Long.class, Event.class, BY_LOT);
    }

    private static void visit(Use use, Consumer<Consumer<HeapEntry<Long, Item>>> forEach) {
        LongAdder met = new LongAdder();
        forEach.accept(entry -> {
            expect(entry.key(), entry.value().key());
            met.increment();
        });
        expect(use.data.size, met.sum());
    }

    private static void expect(long right, long found) {
        if (found != right) throw new IllegalStateException("a wrong answer: " + found + " in place of " + right);
    }

    private void add(String name, Blocking blocking) {
        rows.add(new Row(name, blocking, null, false, _ -> {}));
    }

    private void add(String name, Blocking blocking, Function<Use, CompletableFuture<?>> withFutures) {
        rows.add(new Row(name, blocking, withFutures, false, _ -> {}));
    }

    private void addPass(String name, Blocking pass, Blocking tidy) {
        rows.add(new Row(name, pass, null, true, tidy));
    }
}

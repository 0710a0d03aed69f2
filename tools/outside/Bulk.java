import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.stream.*;

/**
 * Calls on many keys, in a hashed map and a sorted one. Every twentieth key is a register. The keys just after those come and go, but at most
 * one is ever there. The rest come and go in lots, so leaves split and merge under the others' locks.
 */
final class Bulk {
    private static final int REGISTERS = 16, STRIDE = 20;
    static final List<String> NAMES = List.of("hashed", "sorted");

    @Immutable
    record Item(long key, long version) {
        static final Index<Item, Long> BY_VERSION = Index.of("version", Long.class, Item::version);
    }

    private final String name;
    private final HeapMap<Long, Item> map;
    private int builds;

    private Bulk(String name) {
        this.name = name;
        map = Program.insist(() -> call("open").with("many", true).writing().run(this::open));
    }

    @SafeVarargs
    private HeapMap<Long, Item> open(Index<Item, ?>... indexes) {
        return name.equals("hashed") ? HeapMap.open(Program.schema, name, Long.class, Item.class, indexes) : HeapSortedMap.open(Program.schema, name, Long.class, Item.class, indexes);
    }

    static void create(Scope raw) {
        for (String name : NAMES) new Bulk(name).map.putAll(Program.schema.in(raw), items(every(0), 0));
    }

    /** Only the builder declares the index. The others must keep it up all the same. */
    static void start(int threads, int restMs, boolean builds) {
        List<Bulk> both = NAMES.stream().map(Bulk::new).toList();
        Program.start(threads, restMs, (_, scope) -> Program.anyOf(both).step(Program.schema.in(scope)));
        if (builds) Program.start(1, 20_000, (_, scope) -> Program.anyOf(both).buildAndDropAnIndex(Program.schema.in(scope)));
    }

    private static Call call(String op) {
        return new Call("keys", op);
    }

    static List<Long> every(int offset) {
        return LongStream.range(0, REGISTERS).mapToObj(i -> i * STRIDE + offset).toList();
    }

    private static Map<Long, Item> items(Collection<Long> keys, long version) {
        return keys.stream().collect(Collectors.toMap(key -> key, key -> new Item(key, version)));
    }

    private void step(TypedScope scope) {
        List<Long> some = Stream.generate(() -> Program.anyOf(every(0))).limit(4).distinct().toList();
        switch (Program.dice(12)) {
            case 0, 1, 2 -> getAll(scope, some);
            case 3, 4 -> putAll(scope, some);
            case 5, 6, 7 -> transact(scope, some);
            case 8, 9 -> toggle(scope);
            case 10 -> churn(scope);
            default -> scanInSlices(scope);
        }
    }

    private static void requireAll(List<Long> keys, Map<Long, Item> found) {
        Call.require(List.copyOf(found.keySet()).equals(keys) && found.values().stream().map(Item::key).toList().equals(keys), "D41", keys + " gave " + found);
    }

    /** In a scope each key has an instant of its own, and so a line of its own. */
    private void getAll(TypedScope scope, List<Long> keys) {
        List<Call> parts = keys.stream().map(_ -> call("got")).toList();
        List<Long> asked = Stream.concat(Stream.of(-1L), keys.stream()).toList();
        boolean blocks = Program.dice(2) == 0;
        var found = call("getAll").run(() -> blocks ? map.getAll(scope, asked) : Program.heap.await(map.getAllAsync(scope, asked)), all -> requireAll(keys, all));
        for (int i = 0; i < keys.size(); i++) parts.get(i).reads(name + keys.get(i), found.get(keys.get(i)).version()).log("done");
    }

    private void putAll(TypedScope scope, List<Long> keys) {
        Map<Long, Item> entries = new LinkedHashMap<>();
        List<Call> parts = new ArrayList<>();
        for (long key : keys) {
            parts.add(call("put").with("many", true).writes(name + key).sending());
            entries.put(key, new Item(key, parts.getLast().id));
        }
        try {
            store(scope, entries);
            parts.forEach(part -> part.log("done"));
        } catch (Call.Failed failed) {
            // In doubt, each stays pending.
            if (!failed.isInDoubt) parts.forEach(part -> part.log("nothing"));
            throw failed;
        }
    }

    private void store(TypedScope scope, Map<Long, Item> entries) {
        switch (Program.dice(3)) {
            case 0 -> call("load").with("many", true).writing().run(() -> map.load(entries.entrySet().stream(), _ -> {}),
                    saved -> Call.require(saved == entries.size(), "D41", saved + " of " + entries.size() + " were loaded"));
            case 1 -> call("putAll").writing().run(() -> Program.heap.await(map.putAllAsync(scope, entries)));
            default -> call("putAll").writing().run(() -> {
                map.putAll(scope, entries);
                return null;
            });
        }
    }

    /** It writes all but one of the keys that it reads, so write skew shows too. */
    private void transact(TypedScope scope, List<Long> keys) {
        Call c = call("transact");
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            Map<Long, Item> found = map.getAll(tx, keys);
            found.forEach((key, item) -> c.reads(name + key, item.version()));
            List<Long> written = keys.subList(1, keys.size());
            map.putAll(tx, items(written, c.id));
            written.forEach(key -> c.writes(name + key));
            Call.require(map.getAll(tx, written).equals(items(written, c.id)), "D41 G22", "a transaction did not see its own putAll");
            c.sending();
            return found;
        }), found -> requireAll(keys, found));
    }

    /** Two that each found every key absent must not both put one. */
    private void toggle(TypedScope scope) {
        long key = Program.anyOf(every(1));
        Call c = call("toggle").writing();
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            Set<Long> there = map.getAll(tx, every(1)).keySet();
            if (there.isEmpty()) map.put(tx, key, new Item(key, c.id));
            there.forEach(each -> map.remove(tx, each));
            return there;
        }), there -> Call.require(there.size() < 2, "G17 G22", "each of these was put where none was: " + there));
    }

    private void churn(TypedScope scope) {
        List<Long> keys = Stream.generate(() -> Program.anyOf(every(2 + Program.dice(STRIDE - 2)))).limit(100).distinct().toList();
        if (Call.now() / 10_000_000 % 2 == 0) store(scope, items(keys, Call.newId()));
        else call("removeAsync").writing().run(() -> keys.stream().map(key -> map.removeAsync(scope, key)).toList().stream().map(Program.heap::await).toList());
    }

    /** It stops now and then, and goes on from the text of what is left. */
    private void scanInSlices(TypedScope scope) {
        call("slices").with("many", true).run(() -> {
            List<Long> met = new ArrayList<>();
            for (Slice slice : map.slices(1 + Program.dice(5))) {
                for (List<Long> some; !(some = map.stream(scope, slice).limit(20 + Program.dice(100)).map(HeapEntry::key).toList()).isEmpty(); ) {
                    Call.require(Collections.disjoint(met, some), "D42 D4", "slices met " + met + ", and then " + some);
                    met.addAll(some);
                    slice = Slice.parse(map.after(slice, some.getLast()).toString());
                }
            }
            return met;
        }, met -> Call.require(new HashSet<>(met).size() == met.size() && met.containsAll(every(0)), "D42 D4", "slices met " + met));
    }

    private void buildAndDropAnIndex(TypedScope scope) {
        if (builds++ >= 30) return;
        Call build = new Call("index", "build").with("map", name).with("many", true).writing().allowing(BadArgumentException.class);
        try (var indexed = build.run(() -> open(Item.BY_VERSION))) {
            Program.sleep(Program.dice(3000));
            Callable<List<List<Item>>> both = () -> scope.transact(tx -> Stream.of(indexed.stream(tx), indexed.find(tx, Item.BY_VERSION, Range.all()))
                    .map(entries -> entries.map(HeapEntry::value).toList()).toList());
            Program.insist(() -> call("search").with("many", true).run(both, found -> {
                List<Item> all = found.getFirst(), met = found.getLast();
                boolean isInOrder = met.stream().map(Item::version).toList().equals(all.stream().map(Item::version).sorted().toList());
                Call.require(isInOrder && met.containsAll(all), "D44 G22", "the map, and an index that its writers have not declared, have " + found);
            }));
            Program.insist(() -> new Call("index", "drop").with("map", name).with("many", true).writing().run(() -> indexed.dropIndex("version")));
        }
    }

    static void audit(Scope raw) {
        for (String name : NAMES) {
            Bulk bulk = new Bulk(name);
            World.each(1, _ -> bulk.getAll(Program.schema.in(raw), every(0)));
        }
    }
}

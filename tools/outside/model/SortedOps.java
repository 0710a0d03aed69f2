import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Calls on a sorted map of immutable values, which has two indexes. */
@NullMarked
final class SortedOps implements Ops {
    private final Script script;
    private final String key;
    private final String otherKey;
    private final Stored.Item item;
    private final int count;
    private final int limit;

    SortedOps(Script script) {
        this.script = script;
        key = drawKey();
        otherKey = drawKey();
        item = script.newItem();
        count = 1 + script.below(script.board.isSmall() ? 3 : 40);
        limit = 1 + script.below(20);
    }

    /** Some are long, so that leaves split by their size too. */
    private String drawKey() {
        int number = script.below(script.board.keys());
        return String.format(Locale.ROOT, "%04d", number) + "x".repeat(number % 7 == 0 ? 300 : 0);
    }

    private static String brief(String key) {
        return key.substring(0, 4);
    }

    private static Stream<String> found(Stream<HeapEntry<String, Stored.Item>> entries) {
        return entries.map(entry -> brief(entry.key()) + ">" + entry.value().id());
    }

    private static Stream<String> shown(Map<String, Stored.Item> map, Predicate<Stored.Item> test) {
        return map.entrySet().stream()
                .filter(entry -> test.test(entry.getValue()))
                .map(entry -> brief(entry.getKey()) + ">" + entry.getValue().id());
    }

    @Override
    public Op plainRead() {
        return script.oneOf(
                new Op("get" + brief(key), heap -> heap.sorted.get(heap.context, key), model -> model.sorted.get(key)),
                new Op(
                        "has" + brief(key),
                        heap -> heap.sorted.containsKey(heap.context, key),
                        model -> model.sorted.containsKey(key)));
    }

    @Override
    public Op read() {
        String low = Collections.min(List.of(key, otherKey));
        String high = Collections.max(List.of(key, otherKey));
        String tag = script.tag();
        int shelf = item.shelf();
        Op size = new Op("size", heap -> heap.sorted.size(heap.tx()), model -> model.sorted.size());
        return script.oneOf(
                plainRead(),
                plainRead(),
                // In a large map it conflicts with everything.
                script.board.isSmall() || limit < 4 ? size : plainRead(),
                new Op(
                        "up" + brief(low) + "-" + brief(high) + "/" + limit,
                        heap -> found(heap.sorted.stream(
                                        heap.tx(), Range.atLeast(low).andBelow(high)))
                                .limit(limit)
                                .toList(),
                        model -> shown(model.sorted.subMap(low, high), _ -> true)
                                .limit(limit)
                                .toList()),
                new Op(
                        "down" + brief(high) + "/" + limit,
                        heap -> found(heap.sorted.stream(
                                        heap.tx(), Range.atMost(high).descending()))
                                .limit(limit)
                                .toList(),
                        model -> shown(model.sorted.headMap(high, true).descendingMap(), _ -> true)
                                .limit(limit)
                                .toList()),
                new Op(
                        "shelf" + shelf,
                        heap -> found(heap.sorted.find(heap.tx(), Stored.Item.BY_SHELF, shelf))
                                .sorted()
                                .toList(),
                        model -> shown(model.sorted, each -> each.shelf() == shelf)
                                .toList()),
                new Op(
                        "tag" + tag,
                        heap -> found(heap.sorted.find(heap.tx(), Stored.Item.BY_TAG, tag))
                                .sorted()
                                .toList(),
                        model -> shown(model.sorted, each -> each.tags().contains(tag))
                                .toList()),
                shelves(shelf, limit % 2 == 0),
                new Op(
                        "getAll" + brief(key) + brief(otherKey),
                        heap -> List.copyOf(heap.sorted
                                .getAll(heap.tx(), List.of(key, otherKey))
                                .values()),
                        model -> Stream.of(key, otherKey)
                                .distinct()
                                .map(model.sorted::get)
                                .filter(Objects::nonNull)
                                .toList()));
    }

    private Op shelves(int from, boolean goesUp) {
        Range<Integer> range = goesUp ? Range.atLeast(from) : Range.atMost(from).descending();
        Comparator<Integer> order = goesUp ? Comparator.naturalOrder() : Comparator.reverseOrder();
        return new Op(
                "shelves" + from + "/" + limit,
                heap -> heap.sorted
                        .find(heap.tx(), Stored.Item.BY_SHELF, range)
                        .limit(limit)
                        .map(entry -> entry.value().shelf())
                        .toList(),
                model -> model.sorted.values().stream()
                        .map(Stored.Item::shelf)
                        .filter(shelf -> order.compare(shelf, from) >= 0)
                        .sorted(order)
                        .limit(limit)
                        .toList());
    }

    @Override
    public Op write() {
        if (script.below(4) == 0) return script.growsMaps() ? putAll(count) : clear(count);
        return script.oneOf(
                new Op(
                        "put" + brief(key),
                        heap -> heap.get(heap.sorted.put(heap.tx(), key, item)),
                        model -> model.putSorted(key, item)),
                Op.act(
                        "blindPut" + brief(key),
                        heap -> heap.sorted.put(heap.tx(), key, item),
                        model -> model.putSorted(key, item)),
                new Op(
                        "remove" + brief(key),
                        heap -> heap.sorted.remove(heap.tx(), key) != null,
                        model -> model.putSorted(key, null) != null),
                new Op(
                        "putIfAbsent" + brief(key),
                        heap -> heap.sorted.putIfAbsent(heap.tx(), key, item) != null,
                        model -> model.sorted.containsKey(key) || model.putSorted(key, item) != null),
                new Op("update" + brief(key), heap -> heap.sorted.update(heap.tx(), key, this::updated), this::update),
                new Op("alias" + brief(key) + ">" + brief(otherKey), this::alias, this::alias),
                new Op("expect" + brief(key), this::expect, model -> model.expectKey(key)),
                putAll(1),
                clear(1));
    }

    /** It may keep its key in either index. */
    private Stored.@Nullable Item updated(Stored.@Nullable Item old) {
        if (old == null) return null;
        return new Stored.Item(item.id(), (count % 2 == 0 ? old : item).shelf(), (count % 3 == 0 ? old : item).tags());
    }

    private Stored.@Nullable Item update(PlainBoard model) {
        model.putSorted(key, updated(model.sorted.get(key)));
        return model.sorted.get(key);
    }

    /** Gives the other key this one's object, half of the time only if it has none. */
    private boolean alias(OnHeap heap) {
        Handle<Stored.Item> value = heap.sorted.handle(heap.tx(), key);
        Handle<Stored.Item> expected = count % 2 == 0 ? null : heap.sorted.handle(heap.tx(), otherKey);
        return heap.sorted.compareAndSet(heap.tx(), otherKey, expected, value);
    }

    private boolean alias(PlainBoard model) {
        if (count % 2 == 0 && model.sorted.containsKey(otherKey)) return false;
        model.putSorted(otherKey, model.sorted.get(key));
        return true;
    }

    private long expect(OnHeap heap) {
        TypedScope peek = heap.tx().peek();
        Handle<Stored.Item> handle = heap.sorted.handle(peek, key);
        long seen = heap.notePeek(PlainBoard.idOf(handle == null ? null : peek.get(handle)));
        heap.sorted.expect(heap.tx(), key, handle);
        return seen;
    }

    private Op putAll(int entries) {
        Map<String, Stored.Item> all = new LinkedHashMap<>();
        for (int i = 0; i < entries; i++) all.put(drawKey(), script.newItem());
        return Op.act(
                "putAll" + all.keySet().stream().map(SortedOps::brief).toList(),
                heap -> heap.sorted.putAll(heap.tx(), all),
                model -> all.forEach(model::putSorted));
    }

    private Op clear(int most) {
        return new Op(
                "clear" + brief(key) + "/" + most,
                heap -> {
                    List<String> keys = heap.sorted.stream(heap.tx(), Range.atLeast(key))
                            .limit(most)
                            .map(HeapEntry::key)
                            .toList();
                    keys.forEach(each -> heap.sorted.remove(heap.tx(), each));
                    return keys.size();
                },
                model -> {
                    List<String> keys = model.sorted.tailMap(key, true).keySet().stream()
                            .limit(most)
                            .toList();
                    keys.forEach(each -> model.putSorted(each, null));
                    return keys.size();
                });
    }
}

import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Calls on a hashed map of mutable values, which other keys and the cells may share. */
@NullMarked
final class HashedOps implements Ops {
    private final Script script;
    private final long key;
    private final long otherKey;
    private final long value;
    private final long id;
    private final int cell;

    HashedOps(Script script) {
        this.script = script;
        key = script.below(script.board.keys());
        otherKey = script.below(script.board.keys());
        value = script.derived();
        id = script.newId();
        cell = script.below(Board.CELL_COUNT);
    }

    @Override
    public Op plainRead() {
        return new Op("hGet" + key, heap -> heap.hashed.get(heap.context, key), model -> model.hashed.get(key));
    }

    @Override
    public Op read() {
        if (script.below(script.board.isSmall() ? 3 : 30) == 0) return wholeMap();
        return script.oneOf(
                plainRead(),
                plainRead(),
                new Op("hRead" + key, this::withNext, this::withNext),
                new Op(
                        "hGetAll" + key + "," + otherKey,
                        heap -> List.copyOf(heap.hashed
                                .getAll(heap.tx(), List.of(key, otherKey))
                                .values()),
                        model -> Stream.of(key, otherKey)
                                .distinct()
                                .map(model.hashed::get)
                                .filter(Objects::nonNull)
                                .toList()));
    }

    private Op wholeMap() {
        return script.oneOf(
                new Op("hSize", heap -> heap.hashed.size(heap.tx()), model -> model.hashed.size()),
                new Op(
                        "hScan",
                        heap -> heap.hashed.stream(heap.tx())
                                .map(entry -> entry.key() + ">" + entry.value())
                                .sorted()
                                .toList(),
                        model -> model.hashed.entrySet().stream()
                                .map(entry -> entry.getKey() + ">" + entry.getValue())
                                .sorted()
                                .toList()));
    }

    private String withNext(OnHeap heap) {
        Snapshot<Stored.Link> link = heap.hashed.read(heap.tx(), key, Fetch.of(Stored.Link.NEXT));
        if (link == null) return "";
        Snapshot<Stored.Link> next = link.follow(Stored.Link.NEXT);
        return link.value() + ">" + (next == null ? null : next.value());
    }

    private String withNext(PlainBoard model) {
        PlainBoard.Link link = model.hashed.get(key);
        return link == null ? "" : link + ">" + link.next;
    }

    @Override
    public Op write() {
        if (script.below(5) == 0) return many();
        Op set = new Op("hSet" + key, heap -> heap.hashed.set(heap.tx(), key, Stored.Link.VALUE, value), this::set);
        return script.oneOf(
                set,
                set,
                new Op(
                        "hPut" + key,
                        heap -> heap.get(heap.hashed.put(heap.tx(), key, new Stored.Link(id, value, null))),
                        model -> model.putHashed(key, new PlainBoard.Link(id, value, null))),
                new Op(
                        "hRemove" + key,
                        heap -> heap.hashed.remove(heap.tx(), key) != null,
                        model -> model.putHashed(key, null) != null),
                new Op("hUpdate" + key, this::update, this::update),
                Op.act("hAlias" + key + ">" + otherKey, this::alias, this::alias),
                Op.act("hAdd" + key, this::add, this::add),
                Op.act(
                        "hTop" + key + ">" + cell,
                        heap -> CellOps.setTop(heap, cell, handle(heap)),
                        model -> model.toChange(cell).top = model.hashed.get(key)),
                Op.act(
                        "hLink" + key + ">" + otherKey,
                        heap -> heap.hashed.put(heap.tx(), otherKey, new Stored.Link(id, value, handle(heap))),
                        model -> model.putHashed(otherKey, new PlainBoard.Link(id, value, model.hashed.get(key)))));
    }

    private @Nullable Handle<Stored.Link> handle(OnHeap heap) {
        return heap.hashed.handle(heap.tx(), key);
    }

    private boolean set(PlainBoard model) {
        PlainBoard.Link link = model.hashed.get(key);
        if (link != null) model.change(link, value);
        return link != null;
    }

    private Stored.@Nullable Link update(OnHeap heap) {
        return heap.hashed.update(
                heap.tx(),
                key,
                old -> old == null ? new Stored.Link(id, 0, null) : new Stored.Link(id, old.value() + 1, old.next()));
    }

    private PlainBoard.Link update(PlainBoard model) {
        PlainBoard.Link old = model.hashed.get(key);
        var link = old == null ? new PlainBoard.Link(id, 0, null) : new PlainBoard.Link(id, old.value + 1, old.next);
        model.putHashed(key, link);
        return link;
    }

    private void alias(OnHeap heap) {
        Handle<Stored.Link> link = handle(heap);
        if (link != null) heap.hashed.put(heap.tx(), otherKey, link);
    }

    private void alias(PlainBoard model) {
        if (model.hashed.containsKey(key)) model.putHashed(otherKey, model.hashed.get(key));
    }

    private void add(OnHeap heap) {
        Handle<Stored.Link> link = handle(heap);
        if (link != null) heap.tx().add(link, Stored.Link.VALUE, 1);
    }

    private void add(PlainBoard model) {
        PlainBoard.Link link = model.hashed.get(key);
        if (link != null) model.change(link, link.value + 1);
    }

    private Op many() {
        Map<Long, Stored.Link> all = new LinkedHashMap<>();
        for (int left = script.below(script.board.isSmall() ? 2 : 25); left >= 0; left--)
            all.put((long) script.below(script.board.keys()), new Stored.Link(script.newId(), value, null));
        if (script.growsMaps())
            return Op.act(
                    "hPutAll" + all.keySet(),
                    heap -> heap.hashed.putAll(heap.tx(), all),
                    model -> all.forEach(
                            (each, link) -> model.putHashed(each, new PlainBoard.Link(link.id(), value, null))));
        return Op.act(
                "hRemoveAll" + all.keySet(),
                heap -> {
                    var removals = all.keySet().stream()
                            .map(each -> heap.hashed.removeAsync(heap.tx(), each))
                            .toList();
                    removals.forEach(heap.tx().raw()::await);
                },
                model -> all.keySet().forEach(each -> model.putHashed(each, null)));
    }
}

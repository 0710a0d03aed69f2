import static java.util.Objects.requireNonNull;

import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Calls on both ends of a list that has short pages. */
@NullMarked
final class ListOps implements Ops {
    private final Script script;
    private final Stored.Item item;

    /** From one end or the other. */
    private final int distance;

    ListOps(Script script) {
        this.script = script;
        item = script.newItem();
        distance = script.below(9);
    }

    @Override
    public Op plainRead() {
        return new Op("lSize", heap -> heap.list.size(heap.context), model -> model.list.size());
    }

    @Override
    public Op read() {
        return script.oneOf(
                plainRead(),
                new Op(
                        "lGet" + distance,
                        heap -> late(heap) < 0 ? "" : heap.list.get(heap.tx(), late(heap)),
                        model -> late(model) < 0 ? "" : model.list.get(late(model))),
                new Op(
                        "lFirst" + distance,
                        heap -> heap.list.stream(heap.tx())
                                .limit(distance)
                                .map(entry -> entry.key() + ">" + entry.value())
                                .toList(),
                        model -> IntStream.range(0, model.list.size())
                                .limit(distance)
                                .mapToObj(at -> at + ">" + model.list.get(at))
                                .toList()));
    }

    @Override
    public Op write() {
        Op append = Op.act("lAppend", heap -> heap.list.append(heap.tx(), item), model -> model.add(item));
        return script.oneOf(
                append,
                append,
                new Op("lAdd", heap -> heap.list.add(heap.tx(), item), model -> model.add(item)),
                Op.act("lSet" + distance, this::set, this::set),
                Op.act("lUpdate" + distance, this::update, this::update));
    }

    private long late(OnHeap heap) {
        return heap.list.size(heap.tx()) - 1 - distance;
    }

    private int late(PlainBoard model) {
        return model.list.size() - 1 - distance;
    }

    private void set(OnHeap heap) {
        if (late(heap) >= 0) heap.list.set(heap.tx(), late(heap), heap.tx().create(item));
    }

    private void set(PlainBoard model) {
        if (late(model) >= 0) model.set(late(model), item);
    }

    private Stored.Item updated(Stored.@Nullable Item old) {
        return new Stored.Item(item.id(), requireNonNull(old).shelf() + 1, old.tags());
    }

    private void update(OnHeap heap) {
        if (late(heap) >= 0) heap.list.update(heap.tx(), distance, this::updated);
    }

    private void update(PlainBoard model) {
        if (late(model) >= 0) model.set(distance, updated(model.list.get(distance)));
    }
}

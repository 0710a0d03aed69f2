import io.driftwood.client.Place;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Calls on fields of mutable objects, and on the stacks of links that hang from those. */
@NullMarked
final class CellOps implements Ops {
    private static final int BOUND = 6;
    private static final int CHAIN = 4;

    private final Script script;
    private final int one;
    private final int other;
    private final int count;
    private final long value;
    private final long id;
    private final long delta;
    private final boolean goesAnywhere;

    CellOps(Script script) {
        this.script = script;
        one = script.below(Board.CELL_COUNT);
        other = script.below(Board.CELL_COUNT);
        count = script.below(4);
        value = script.derived();
        id = script.newId();
        delta = script.below(7) - 3L;
        goesAnywhere = script.below(3) == 0;
    }

    @Override
    public Op plainRead() {
        return new Op("cell" + one, heap -> heap.get(heap.cell(one)), model -> model.cell(one));
    }

    @Override
    public Op read() {
        return script.oneOf(
                plainRead(),
                new Op("a" + one, heap -> field(heap, Stored.Cell.A), model -> model.cell(one).a),
                new Op("b" + one, heap -> field(heap, Stored.Cell.B), model -> model.cell(one).b),
                new Op(
                        "text" + one,
                        heap -> field(heap, Stored.Cell.TEXT) + field(heap, Stored.Cell.TAGS),
                        model -> model.cell(one).text + model.cell(one).tags),
                new Op("top" + one, heap -> heap.get(top(heap, one)), model -> model.cell(one).top),
                new Op("chain" + one, this::chain, this::chain),
                new Op("kids" + one, this::kids, model -> model.cell(one).kids),
                new Op(
                        "cells" + one + other,
                        heap -> heap.tx().getAll(List.of(heap.cell(one), heap.cell(other))),
                        model -> List.of(model.cell(one), model.cell(other))));
    }

    @Override
    public Op write() {
        String text = "s".repeat((int) value * 9);
        List<Long> tags = Collections.nCopies(count, value);
        return script.oneOf(
                Op.act(
                        "setA" + one,
                        heap -> heap.tx().set(heap.cell(one), Stored.Cell.A, value),
                        model -> model.toChange(one).a = value),
                Op.act(
                        "setB" + one,
                        heap -> heap.tx().set(heap.cell(one), Stored.Cell.B, value),
                        model -> model.toChange(one).b = value),
                Op.act(
                        "setText" + one,
                        heap -> heap.tx().set(heap.cell(one), Stored.Cell.TEXT, text),
                        model -> model.toChange(one).text = text),
                Op.act(
                        "setTags" + one,
                        heap -> heap.tx().set(heap.cell(one), Stored.Cell.TAGS, tags),
                        model -> model.toChange(one).tags = tags),
                Op.act(
                        "addA" + one + ":" + delta,
                        heap -> heap.tx().add(heap.cell(one), Stored.Cell.A, delta),
                        model -> model.toChange(one).a += delta),
                Op.act(
                        "addB" + one + ":" + delta,
                        heap -> heap.tx().add(heap.cell(one), Stored.Cell.B, delta, -BOUND, BOUND),
                        this::addWithinBounds),
                Op.act(
                        "push" + one,
                        heap -> setTop(heap, one, newLink(heap, top(heap, one))),
                        model -> model.toChange(one).top = newLink(model.cell(one).top)),
                Op.act(
                        "setTop" + one,
                        heap -> setTop(heap, one, count == 0 ? null : newLink(heap, null)),
                        model -> model.toChange(one).top = count == 0 ? null : newLink(null)),
                Op.act("pop" + one, this::pop, this::pop),
                Op.act("swap" + one + other, this::swap, this::swap),
                Op.act("touchTop" + one + ":" + count, this::touchTop, this::touchTop),
                Op.act("adopt" + one + other, this::adopt, this::adopt),
                new Op("expectA" + one, this::expectA, model -> model.expectA(one)));
    }

    private <V> V field(OnHeap heap, Field<Stored.Cell, V> field) {
        return heap.tx().get(heap.cell(one), field);
    }

    private static @Nullable Handle<Stored.Link> top(OnHeap heap, int cell) {
        return heap.tx().get(heap.cell(cell), Stored.Cell.TOP);
    }

    static void setTop(OnHeap heap, int cell, @Nullable Handle<Stored.Link> link) {
        heap.tx().set(heap.cell(cell), Stored.Cell.TOP, link);
    }

    private Handle<Stored.Link> newLink(OnHeap heap, @Nullable Handle<Stored.Link> next) {
        var link = new Stored.Link(id, value, next);
        return goesAnywhere
                ? heap.tx().create(link, Place.anywhere())
                : heap.tx().create(link);
    }

    private PlainBoard.Link newLink(PlainBoard.@Nullable Link next) {
        return new PlainBoard.Link(id, value, next);
    }

    private Object chain(OnHeap heap) {
        var fetch = Fetch.of(Stored.Cell.TOP, Fetch.chain(Stored.Link.NEXT, CHAIN, Fetch.alone()));
        Snapshot<Stored.Link> first = heap.tx().read(heap.cell(one), fetch).follow(Stored.Cell.TOP);
        if (first == null) return List.of();
        return Stream.concat(Stream.of(first), first.followChain(Stored.Link.NEXT).stream())
                .limit(CHAIN)
                .map(Snapshot::value)
                .toList();
    }

    private Object chain(PlainBoard model) {
        List<PlainBoard.Link> links = new ArrayList<>();
        for (var at = model.cell(one).top; at != null && links.size() < CHAIN; at = at.next) links.add(at);
        return links;
    }

    private Object kids(OnHeap heap) {
        return heap.tx().read(heap.cell(one), Fetch.each(Stored.Cell.KIDS)).followEach(Stored.Cell.KIDS).stream()
                .map(Snapshot::value)
                .toList();
    }

    private void addWithinBounds(PlainBoard model) {
        model.toChange(one).b += delta;
        if (Math.abs(model.cell(one).b) > BOUND) model.failures.add(ModelLine.Outcome.OUT_OF_BOUNDS);
    }

    private void pop(OnHeap heap) {
        Stored.Link top = heap.get(top(heap, one));
        if (top != null) setTop(heap, one, top.next());
    }

    private void pop(PlainBoard model) {
        PlainBoard.Link top = model.cell(one).top;
        if (top != null) model.toChange(one).top = top.next;
    }

    private void swap(OnHeap heap) {
        Handle<Stored.Link> first = top(heap, one);
        setTop(heap, one, top(heap, other));
        setTop(heap, other, first);
    }

    private void swap(PlainBoard model) {
        PlainBoard.Link first = model.cell(one).top;
        model.toChange(one).top = model.cell(other).top;
        model.toChange(other).top = first;
    }

    private void touchTop(OnHeap heap) {
        Handle<Stored.Link> top = top(heap, one);
        if (top == null) return;
        if (count < 2) heap.tx().set(top, Stored.Link.VALUE, value);
        else heap.tx().add(top, Stored.Link.VALUE, delta);
    }

    private void touchTop(PlainBoard model) {
        PlainBoard.Link top = model.cell(one).top;
        if (top != null) model.change(top, count < 2 ? value : top.value + delta);
    }

    /** One cell gets some of the other's kids, and either its top or a new link. */
    private void adopt(OnHeap heap) {
        var kids = heap.tx().get(heap.cell(other), Stored.Cell.KIDS).stream().limit(count);
        Handle<Stored.Link> top = top(heap, other);
        Handle<Stored.Link> first = top != null && delta > 0 ? top : newLink(heap, null);
        heap.tx()
                .set(
                        heap.cell(one),
                        Stored.Cell.KIDS,
                        Stream.concat(Stream.of(first), kids).toList());
    }

    private void adopt(PlainBoard model) {
        var kids = model.cell(other).kids.stream().limit(count);
        PlainBoard.Link top = model.cell(other).top;
        PlainBoard.Link first = top != null && delta > 0 ? top : newLink(null);
        model.toChange(one).kids = Stream.concat(Stream.of(first), kids).toList();
    }

    private long expectA(OnHeap heap) {
        long seen = heap.notePeek(heap.tx().peek().get(heap.cell(one)).a());
        heap.tx().expect(heap.cell(one), Stored.Cell.A, seen);
        return seen;
    }
}

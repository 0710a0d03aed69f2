package io.driftwood.simulator.collections;

import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Handle;
import io.driftwood.simulator.collections.Versions.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One program's calls on a list whose pages are so small that appends often need a new one. */
final class ListGame<V extends Record> implements Game {
    private static final String ROOT = "list";

    /** Appends stop a good way before the model's cells run out, since more may be under way. */
    private static final int MAX_SIZE = 200;

    private static final int MODELLED_SIZE = 10 * MAX_SIZE;

    private final Form<V> form;
    private final int pageSize;
    private final List<HeapList<V>> opened = new ArrayList<>();
    private int sizeCell;

    /** The most that this program has been told outside a transaction. */
    private long knownSize;

    ListGame(Form<V> form, int pageSize) {
        this.form = form;
        this.pageSize = pageSize;
    }

    @Override
    public String root() {
        return ROOT;
    }

    @Override
    public void open(Turn turn) {
        if (!opened.isEmpty()) return;
        Ref found = turn.scope.raw().getRoot(ROOT);
        while (found == null) {
            try (HeapList<V> made = HeapList.create(turn.schema, form.type(), 0, pageSize)) {
                turn.run(() -> turn.scope.raw().compareAndSetRoot(ROOT, null, made.ref()));
            }
            found = turn.scope.raw().getRoot(ROOT);
        }
        sizeCell = turn.books.cellsOf(found.id(), 1 + Spot.CELLS * MODELLED_SIZE);
        opened.add(HeapList.open(turn.schema, found, form.type()));
    }

    private HeapList<V> list() {
        return opened.getFirst();
    }

    private Spot spot(long index) {
        if (index >= MODELLED_SIZE) throw new IllegalStateException("the list has outgrown its model");
        return new Spot("list[" + index + "]", sizeCell + 1 + Spot.CELLS * (int) index);
    }

    @Override
    public void play(Turn turn) {
        int lot = turn.random.nextInt(100);
        // Mostly near the end, where the appends are.
        long index = knownSize - 1 - turn.random.below(turn.random.chance(70) ? Math.min(3, knownSize) : knownSize);
        if (lot < 40 && knownSize < MAX_SIZE) add(turn);
        else if (lot < 50 || knownSize == 0) size(turn);
        else if (lot < 70) turn.saw(spot(index), form, list().get(turn.context, index));
        else if (lot < 80) set(turn, index);
        else if (lot < 85) fillIfEmpty(turn, index);
        else if (lot < 95) update(turn, index);
        else scan(turn);
    }

    private void sawSize(Turn turn, long size) {
        turn.expect("the list has " + size, cells -> cells.get(sizeCell) == size);
    }

    private void learn(Turn turn, long size) {
        if (!turn.isTransaction()) knownSize = Math.max(knownSize, size);
    }

    private long size(Turn turn) {
        long size = list().size(turn.context);
        sawSize(turn, size);
        learn(turn, size);
        return size;
    }

    private void add(Turn turn) {
        V value = turn.newValue(form, 20);
        Handle<V> object = turn.random.chance(30) ? turn.make(form.type(), value) : null;
        turn.intend("append " + value, cells -> {
            long size = cells.get(sizeCell);
            spot(size).relink(cells, form, value);
            cells.set(sizeCell, size + 1);
        });
        if (turn.random.chance(50)) {
            turn.run(
                    object == null
                            ? () -> list().append(turn.context, value)
                            : () -> list().append(turn.context, object));
            turn.call.settle();
            return;
        }
        long index =
                turn.ask(() -> object == null ? list().add(turn.context, value) : list().add(turn.context, object));
        sawSize(turn, index);
        learn(turn, index + 1);
    }

    private void set(Turn turn, long index) {
        V value = turn.random.chance(40) ? null : turn.newValue(form, 20);
        Handle<V> object = value == null ? null : turn.make(form.type(), value);
        turn.intend(spot(index) + " -> " + value, cells -> spot(index).relink(cells, form, value));
        turn.run(() -> list().set(turn.context, index, object));
    }

    private void fillIfEmpty(Turn turn, long index) {
        Spot spot = spot(index);
        V value = turn.newValue(form, 0);
        Handle<V> object = turn.make(form.type(), value);
        int mark = turn.call.mark();
        turn.expect(spot + " is null", spot::isEmpty);
        turn.intend(spot + " -> " + value, cells -> spot.relink(cells, form, value));
        if (turn.ask(() -> list().compareAndSet(turn.context, index, null, object))) return;
        turn.call.rewind(mark);
        turn.expect(spot + " is not null", cells -> !spot.isEmpty(cells));
    }

    private void update(Turn turn, long index) {
        V value = turn.newValue(form, 20);
        turn.<@Nullable V>ask(
                () -> list().update(turn.context, index, old -> turn.replacing(spot(index), form, old, value)));
    }

    private void scan(Turn turn) {
        long size = turn.isTransaction() ? size(turn) : knownSize;
        Map<Long, V> met = new TreeMap<>();
        long last = -1;
        for (HeapEntry<Long, V> entry : list().stream(turn.context).toList()) {
            turn.require(entry.key() > last, "a list's scan is in order");
            last = entry.key();
            met.put(entry.key(), entry.value());
            turn.checkSeal(form, entry.value());
            turn.found(entry.handle());
        }
        for (long index = 0; index < Math.max(size, last + 1); index++)
            turn.scanned(
                    spot(index) + " is met as " + met.get(index), spot(index).holds(form, met.get(index)));
    }

    @Override
    public void audit(Turn turn) {
        scan(turn);
    }

    @Override
    public void close() {
        opened.forEach(HeapList::close);
    }
}

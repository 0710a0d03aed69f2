package io.driftwood.simulator.collections;

import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.simulator.collections.Versions.Form;
import io.driftwood.simulator.collections.Versions.VesselForm;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One program's calls on a plain record, which migrates: on a number, a nested record, and a set of those. */
final class VesselGame<V extends Record, C extends Record> implements Game {
    private static final String ROOT = "vessel";

    /** An element's place in the model follows from its stamp, and the set has at most one for each place. */
    private static final int PLACES = 5;

    private final VesselForm<V, C> form;
    private final Form<C> calls;
    private @Nullable TypedScope kept;
    private @Nullable Handle<V> vessel;
    private int bookedCell;

    VesselGame(VesselForm<V, C> form) {
        this.form = form;
        calls = form.calls();
    }

    @Override
    public String root() {
        return ROOT;
    }

    @Override
    public void open(Turn turn) {
        if (vessel != null) return;
        Handle<V> found = turn.scope.getRoot(ROOT, form.type());
        while (found == null) {
            Handle<V> made = turn.make(form.type(), form.empty());
            turn.run(() -> turn.scope.compareAndSetRoot(ROOT, null, made));
            found = turn.scope.getRoot(ROOT, form.type());
        }
        bookedCell = turn.books.cellsOf(found.ref().id(), 1 + Spot.CELLS * (1 + PLACES));
        if (kept == null) kept = turn.schema.scope();
        vessel = kept.keep(found);
    }

    private Handle<V> vessel() {
        return Objects.requireNonNull(vessel);
    }

    private Spot next() {
        return new Spot("the next call", bookedCell + 1);
    }

    private Spot place(long stamp) {
        int place = (int) (stamp % PLACES);
        return new Spot("visit " + place, bookedCell + 1 + Spot.CELLS * (1 + place));
    }

    @Override
    public void play(Turn turn) {
        int lot = turn.random.nextInt(100);
        if (lot < 30) read(turn);
        else if (lot < 55) setNext(turn);
        else if (lot < 75 || turn.isTransaction()) turn.transact(() -> visit(turn));
        else if (lot < 95) book(turn);
        else turn.migrate(vessel().ref());
    }

    private V read(Turn turn) {
        V value = turn.get(vessel());
        long booked = form.booked().apply(value);
        turn.expect(booked + " are booked", cells -> cells.get(bookedCell) == booked);
        C next = form.next().apply(value);
        turn.saw(next(), calls, calls.stamp().apply(next) == 0 ? null : next);
        for (int place = 0; place < PLACES; place++) {
            Spot spot = place(place);
            List<C> there = form.visited().apply(value).stream()
                    .filter(call -> place(calls.stamp().apply(call)).equals(spot))
                    .toList();
            turn.require(there.size() <= 1, spot + " has one call");
            turn.saw(spot, calls, there.isEmpty() ? null : there.getFirst());
        }
        return value;
    }

    private void setNext(Turn turn) {
        C call = turn.newValue(calls, 50);
        turn.intend(next() + " := " + call, cells -> next().replace(cells, calls, call));
        if (turn.isTransaction()) turn.tx().set(vessel(), form.nextField(), call);
        else turn.run(() -> turn.scope.set(vessel(), form.nextField(), call));
    }

    /** Adds an element or removes one, and writes the others back in another order. An older program must keep their seals. */
    private void visit(Turn turn) {
        List<C> visited = new ArrayList<>(form.visited().apply(read(turn)));
        C call = turn.newHashableValue(calls);
        Spot spot = place(calls.stamp().apply(call));
        boolean removes =
                visited.removeIf(each -> place(calls.stamp().apply(each)).equals(spot));
        if (!removes) visited.add(call);
        turn.intend(spot + " := " + (removes ? null : call), cells -> spot.relink(cells, calls, removes ? null : call));
        turn.tx().set(vessel(), form.visitedField(), new LinkedHashSet<>(visited.reversed()));
    }

    private void book(Turn turn) {
        long more = turn.books.newStamp();
        turn.intend("book " + more, cells -> cells.set(bookedCell, cells.get(bookedCell) + more));
        long before = turn.ask(() -> turn.scope.getAndAdd(vessel(), form.bookedField(), more));
        turn.expect(before + " were booked", cells -> cells.get(bookedCell) == before);
    }

    @Override
    public void audit(Turn turn) {
        read(turn);
        turn.found(vessel());
    }

    @Override
    public void close() {
        if (kept != null) kept.close();
    }
}

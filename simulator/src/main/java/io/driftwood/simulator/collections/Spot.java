package io.driftwood.simulator.collections;

import io.driftwood.simulator.check.ModelHistory.Cells;
import io.driftwood.simulator.collections.Versions.Form;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where the model keeps one key's value, one element or one nested record: a cell for its stamp, and the next for its seal. Both are 0 for none. */
record Spot(String name, int cell) {
    static final int CELLS = 2;

    long stamp(Cells cells) {
        return cells.get(cell);
    }

    boolean isEmpty(Cells cells) {
        return stamp(cells) == 0;
    }

    /** An older program sees only the stamp. */
    <V extends Record> Predicate<Cells> holds(Form<V> form, @Nullable V value) {
        if (value == null) return this::isEmpty;
        long stamp = form.stamp().apply(value);
        if (form.seal() == null) return cells -> stamp(cells) == stamp;
        long seal = form.seal().apply(value).number();
        return cells -> stamp(cells) == stamp && cells.get(cell + 1) == seal;
    }

    /** As a record replaces another: an older program's leaves the seal as it was. */
    <V extends Record> void replace(Cells cells, Form<V> form, @Nullable V value) {
        if (value == null || form.seal() != null) cells.set(cell + 1, value == null ? 0 : sealOf(form, value));
        cells.set(cell, value == null ? 0 : form.stamp().apply(value));
    }

    /** As another object takes the place of the one that was there. */
    <V extends Record> void relink(Cells cells, Form<V> form, @Nullable V value) {
        cells.set(cell + 1, 0);
        replace(cells, form, value);
    }

    void setStamp(Cells cells, long stamp) {
        cells.set(cell, stamp);
    }

    void moveTo(Cells cells, Spot other) {
        for (int part = 0; part < CELLS; part++) {
            long moved = cells.get(cell + part);
            cells.set(cell + part, 0);
            cells.set(other.cell + part, moved);
        }
    }

    private static <V extends Record> long sealOf(Form<V> form, V value) {
        return form.seal() == null ? 0 : form.seal().apply(value).number();
    }

    @Override
    public String toString() {
        return name;
    }
}

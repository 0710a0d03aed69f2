package io.driftwood.simulator.collections;

import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Schema;
import io.driftwood.simulator.collections.Versions.Form;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A map as one program has opened it, and its cells in the model.
 *
 * @param deletedCell is 1 once its root has been removed. Its keys' cells come next
 */
record OpenMap<V extends Record>(
        MapPlan plan,
        Form<V> form,
        HeapMap<Long, V> map,
        Index<V, Long> byPort,
        Index<V, Long> byDay,
        int deletedCell) {

    /** Opens it by name, and so makes it if there is none. It declares so many of the indexes, and keeps both up. */
    static <V extends Record> OpenMap<V> open(Turn turn, MapPlan plan, Form<V> form, int builds) {
        Index<V, Long> byPort = Versions.byPort(form.type());
        Index<V, Long> byDay = Index.on("day", Long.class, "legs[].day");
        if (plan.isCovering()) byPort = byPort.covering();
        // Only such an index can pass for a legacy one.
        if (plan.isCovering() || plan.replacesIndex()) byDay = byDay.covering();
        Index<V, ?>[] indexes = (Index<V, ?>[])
                List.of(byPort, byDay).subList(0, plan.days() == 0 ? 0 : builds).toArray(Index<?, ?>[]::new);
        Schema schema = turn.schema;
        HeapMap<Long, V> map = plan.isSorted()
                ? HeapSortedMap.open(schema, plan.name(), Long.class, form.type(), indexes)
                : HeapMap.open(schema, plan.name(), Long.class, form.type(), indexes);
        int cells = turn.books.cellsOf(map.ref().id(), 1 + Spot.CELLS * plan.keys());
        OpenMap<V> named = new OpenMap<>(plan, form, map, byPort, byDay, cells);
        if (plan.isByName()) return named;
        try (map) {
            return named.byRef(schema, indexes);
        }
    }

    /** The same map, opened again, so that its calls go on even if its root is removed. */
    @SafeVarargs
    final OpenMap<V> byRef(Schema schema, Index<V, ?>... indexes) {
        HeapMap<Long, V> again = plan.isSorted()
                ? HeapSortedMap.open(schema, map.ref(), Long.class, form.type(), indexes)
                : HeapMap.open(schema, map.ref(), Long.class, form.type(), indexes);
        return new OpenMap<>(plan, form, again, byPort, byDay, deletedCell);
    }

    /** Changes the second index's line to what an earlier release would have written, unless it is being built or replaced. */
    boolean makeLegacy(Transaction tx) {
        View header = tx.read(tx.keep(map.ref()));
        int[] fields = IntStream.range(1, header.refCount())
                .filter(field ->
                        !header.isNull(field) && header.getString(field).startsWith("day "))
                .toArray();
        if (fields.length != 1 || (header.getLong(0) & (1L << (fields[0] - 1))) == 0) return false;
        tx.setBytes(header.ref(), fields[0], "day from ? by Long".getBytes(StandardCharsets.UTF_8));
        return true;
    }

    Spot spot(long key) {
        return new Spot(plan.name() + "[" + key + "]", deletedCell + 1 + Spot.CELLS * (int) key);
    }
}

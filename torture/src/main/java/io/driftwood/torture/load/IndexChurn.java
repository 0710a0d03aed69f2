package io.driftwood.torture.load;

import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.torture.record.LoadNames;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A map that is written while its index is built, compared with it, and dropped, over and over. */
final class IndexChurn {
    private static final int KEYS = 300;

    /** In a map's life, by docs/reference/limits.md. */
    private static final int MAX_INDEXES = 64;

    private static final Index<Pallet, Integer> BY_DOCK = Index.of("dock", Integer.class, Pallet::dock);

    private final RecordingSession session;
    private final Schema schema;

    /** Each stays open for as long as the session does. */
    private volatile HeapMap<Integer, Pallet> pallets;

    /** On this map, done or not. Each takes at most one of the indexes that a map may have in its life. */
    private int builds;

    @Immutable
    record Pallet(int key, int dock) {}

    private IndexChurn(RecordingSession session) {
        this.session = session;
        schema = session.insist(() -> Schema.declare(session.heap, Pallet.class));
        pallets = newMap();
    }

    private HeapMap<Integer, Pallet> newMap() {
        return session.insist(() -> HeapMap.create(schema, Integer.class, Pallet.class));
    }

    static void start(RecordingSession session) {
        IndexChurn churn = new IndexChurn(session);
        session.atRate(10, churn::write);
        session.flatOut(churn::buildCompareAndDrop);
    }

    private void write(Scope scope) {
        int key = RecordingSession.random().nextInt(KEYS);
        int dock = RecordingSession.random().nextInt(10);
        step("move", () -> {
            if (dock == 0) pallets.remove(schema.in(scope), key);
            else pallets.put(schema.in(scope), key, new Pallet(key, dock));
        });
    }

    private void buildCompareAndDrop(Scope scope) {
        if (builds == MAX_INDEXES) {
            pallets = newMap();
            builds = 0;
        }
        builds++;
        step("build", () -> {
            try (var built = HeapMap.open(schema, pallets.ref(), Integer.class, Pallet.class, BY_DOCK)) {
                schema.in(scope).update(tx -> compare(tx, built));
            }
        });
        step("drop", () -> pallets.dropIndex("dock"));
    }

    private static void compare(TypedTransaction tx, HeapMap<Integer, Pallet> map) {
        List<Pallet> all = sorted(map.stream(tx));
        List<Pallet> indexed = sorted(map.find(tx, BY_DOCK, Range.all()));
        if (!all.equals(indexed)) throw new WrongValueException("the map has " + all + ", and its index " + indexed);
    }

    private static List<Pallet> sorted(Stream<HeapEntry<Integer, Pallet>> entries) {
        return entries.map(HeapEntry::value)
                .sorted(Comparator.comparingInt(Pallet::key))
                .toList();
    }

    private void step(String op, Runnable calls) {
        session.run(session.begin(LoadNames.YARD, op, "pallets"), calls);
    }
}

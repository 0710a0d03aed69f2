package io.driftwood.embedded;

import static io.driftwood.embedded.VersionModel.isReadable;
import static io.driftwood.embedded.VersionModel.view;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.embedded.TwoVersions.Permit;
import io.driftwood.embedded.VersionModel.Stored;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed of {@link TwoVersionsFuzzTest}. */
final class TwoVersionsRun implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int KEYS = 3;

    /** The type whose fields are set. It has the most to get wrong, so it also has the most calls. */
    private static final int ITEM = 0;

    private enum Home {
        MAP,
        LIST,
        CHANNEL
    }

    private record Cell(Home home, int kind, int key) {}

    private final Driftwood heap;
    private final long seed;
    private final boolean isNewerFirst;
    private final Random random = new Random(0);
    private final Scope raw;
    private final VersionedProgram older;
    private final VersionedProgram newer;
    private final List<Ref> channels;
    private final RandomRecords values;
    private final VersionModel model;
    private Map<Cell, Stored> committed = new HashMap<>();
    private Map<Cell, Stored> cells = new HashMap<>();
    private final StringBuilder story = new StringBuilder();
    private final Set<Cell> received = new HashSet<>();

    int refusals;

    /** Steps in which a record that was read replaced other newer data, and so had to be part of an exchange. */
    int overwritesRefused;

    int overwritesStored;

    TwoVersionsRun(Driftwood heap, long seed, boolean isNewerFirst) {
        this.heap = heap;
        this.seed = seed;
        this.isNewerFirst = isNewerFirst;
        model = new VersionModel(isNewerFirst);
        raw = heap.scope(PATIENCE);
        VersionedProgram first = new VersionedProgram(heap, raw, "seed-" + seed, isNewerFirst);
        VersionedProgram second = new VersionedProgram(heap, raw, "seed-" + seed, !isNewerFirst);
        older = isNewerFirst ? second : first;
        newer = isNewerFirst ? first : second;
        channels = newer.types.stream()
                .map(type -> raw.openChannel(Place.anywhere(), 8))
                .toList();
        List<Handle<Permit>> permits = Stream.of(1, 2)
                .map(n -> newer.scope.allocate(Permit.class, new Permit(n)))
                .toList();
        values = new RandomRecords(random, permits);
        for (HeapList<Object> list : newer.lists) {
            for (int key = 0; key < KEYS; key++) {
                list.add(newer.scope, permits.get(0).as(Object.class));
                list.set(newer.scope, key, null);
            }
        }
    }

    void run(int steps) {
        Random seeds = new Random(seed);
        for (int step = 0; step < steps; step++) {
            try {
                step(
                        seeds.nextBoolean() ? older : newer,
                        seeds.nextBoolean() ? ITEM : seeds.nextInt(newer.types.size()),
                        seeds.nextBoolean() ? 0 : 1 + seeds.nextInt(6),
                        seeds.nextLong());
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ", step " + step + ": " + e + story, e);
            }
        }
    }

    /** The older program puts the values of some cells back in another order, which random calls would seldom do. */
    void exchange(int steps) {
        Random seeds = new Random(seed);
        for (int step = 0; step < steps; step++) {
            int kind = seeds.nextInt(newer.types.size());
            long luck = seeds.nextLong();
            try {
                step(newer, kind, 6, luck);
                check(kind, () -> older.scope.update(tx -> shuffle(tx, kind, luck)));
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ", exchange " + step + ": " + e + story, e);
            }
        }
    }

    private boolean isMovable(Cell cell) {
        return cells.containsKey(cell) && isReadable(cells.get(cell), older.type(cell.kind));
    }

    private void shuffle(TypedTransaction tx, int kind, long luck) {
        beginAttempt(luck);
        List<Cell> some = new ArrayList<>();
        for (int key = 0; key < KEYS; key++)
            for (Home home : List.of(Home.MAP, Home.LIST))
                if (isMovable(new Cell(home, kind, key)) && random.nextInt(4) > 0) some.add(new Cell(home, kind, key));
        List<Object> records = new ArrayList<>();
        for (Cell cell : some) records.add(requireNonNull(new Call(older, tx, cell).get()));
        Collections.shuffle(records, random);
        if (!records.isEmpty() && random.nextInt(4) == 0) records.set(0, records.getLast());
        for (int at = 0; at < some.size() && !model.mustRefuse; at++)
            new Call(older, tx, some.get(at)).store(records.get(at));
        model.endAttempt();
    }

    /** @param calls how many a transaction makes, or 0 for one call in a scope */
    private void step(VersionedProgram program, int kind, int calls, long luck) {
        if (calls > 0) check(kind, () -> program.scope.update(tx -> attempt(program, tx, kind, calls, luck)));
        else check(kind, () -> attempt(program, program.scope, kind, 1, luck));
    }

    private void check(int kind, Runnable step) {
        try {
            step.run();
            assertFalse(model.mustRefuse, "it should have been refused");
            if (model.exchanges.overwritesAny()) overwritesStored++;
            committed = cells;
            values.committed();
        } catch (WrongTypeException refusal) {
            if (!model.mayRefuse) throw refusal;
            if (model.exchanges.overwritesAny()) overwritesRefused++;
            cells = committed;
            refusals++;
        }
        for (Home home : List.of(Home.MAP, Home.LIST)) new Call(newer, newer.scope, new Cell(home, kind, 0)).scan();
    }

    private void beginAttempt(long luck) {
        random.setSeed(luck);
        cells = new HashMap<>(committed);
        model.beginAttempt();
        story.setLength(0);
        received.clear();
        values.beginAttempt();
    }

    private void attempt(VersionedProgram program, Context context, int kind, int calls, long luck) {
        beginAttempt(luck);
        Cell cell = anyCell(kind);
        try {
            for (int i = 0; i < calls && !model.mustRefuse; i++) {
                if (random.nextBoolean()) cell = anyCell(kind);
                new Call(program, context, cell).any();
            }
        } catch (WrongTypeException refusal) {
            // A call in a scope is a whole attempt.
            if (context instanceof TypedScope) model.endAttempt();
            throw refusal;
        }
        model.endAttempt();
    }

    private Cell anyCell(int kind) {
        Home home = values.oneOf(List.of(Home.MAP, Home.MAP, Home.MAP, Home.LIST, Home.LIST, Home.CHANNEL));
        return new Cell(home, kind, home == Home.CHANNEL ? 0 : random.nextInt(KEYS));
    }

    @Override
    public void close() {
        older.close();
        newer.close();
        raw.close();
    }

    /** The model is told of each call before it is made, since it may throw. */
    private final class Call {
        private final VersionedProgram program;
        private final Context context;
        private final Cell cell;
        private final Class<Object> type;
        private final HeapMap<Integer, Object> map;
        private final HeapList<Object> list;
        private final @Nullable Stored stored;
        private final boolean isMap;

        Call(VersionedProgram program, Context context, Cell cell) {
            this.program = program;
            this.context = context;
            this.cell = cell;
            type = program.type(cell.kind);
            map = program.maps.get(cell.kind);
            list = program.lists.get(cell.kind);
            stored = cells.get(cell);
            isMap = cell.home == Home.MAP;
        }

        void any() {
            int choice = random.nextInt(cell.kind == ITEM && stored != null ? 22 : 12);
            story.append("\n%s, %s, call %d on %s, which has %s"
                    .formatted(
                            program == older ? "older" : "newer",
                            context.getClass().getSimpleName(),
                            choice,
                            cell,
                            stored));
            if (cell.home == Home.CHANNEL) useChannel();
            else if (choice < 1) remove();
            else if (choice < 2) scan();
            else if (choice < 5) get();
            else if (choice < 7) storeObject();
            else if (choice < 10 && isMap) put();
            else if (choice < 12) update();
            else useField(requireNonNull(stored));
        }

        @Nullable
        Object get() {
            return read(stored, () -> isMap ? map.get(context, cell.key) : list.get(context, cell.key));
        }

        void store(Object record) {
            story.append("\n  stores %s in %s, which has %s".formatted(record, cell, stored));
            cells.put(cell, model.newObject(record, type, stored));
            if (isMap) map.put(context, cell.key, record);
            else list.update(context, cell.key, was -> record);
        }

        private @Nullable Object read(@Nullable Stored source, Supplier<@Nullable Object> call) {
            if (!isReadable(source, type)) model.expectRefusal();
            Object value = call.get();
            assertEquals(view(source, type), value);
            model.noteRead(value, source, false, values::noteRead);
            return value;
        }

        /** What the program could know of the cell without reading it. */
        private @Nullable Object guess() {
            return isReadable(stored, type) ? view(stored, type) : null;
        }

        private Record next(@Nullable Object like, @Nullable Stored replaced) {
            Object record = values.record(type, like, false);
            story.append("\n  stores ").append(record);
            cells.put(cell, model.newObject(record, type, replaced));
            // An index keeps the type of keys that it was built with.
            if (isMap
                    && !isNewerFirst
                    && record instanceof TwoVersions.New.Crate crate
                    && crate.count() > Integer.MAX_VALUE) model.expectRefusal();
            return (Record) record;
        }

        private Handle<Object> handle() {
            return requireNonNull(isMap ? map.handle(context, cell.key) : list.handle(context, cell.key));
        }

        private void remove() {
            cells.remove(cell);
            if (isMap) map.remove(context, cell.key);
            else list.set(context, cell.key, null);
        }

        private void put() {
            Object record = next(guess(), stored);
            switch (random.nextInt(context instanceof TypedScope ? 4 : 3)) {
                case 0 -> map.put(context, cell.key, record);
                case 1 -> heap.await(map.putAsync(context, cell.key, record));
                case 2 -> map.putAll(context, Map.of(cell.key, record));
                default -> map.load(Stream.of(Map.entry(cell.key, record)), saved -> {});
            }
        }

        private void update() {
            if (!isReadable(stored, type)) model.expectRefusal();
            if (isMap) map.update(context, cell.key, was -> next(read(stored, () -> was), stored));
            else list.update(context, cell.key, was -> next(read(stored, () -> was), stored));
        }

        private void storeObject() {
            Handle<?> made;
            if (!(context instanceof TypedTransaction tx))
                made = program.scope.allocate(Record.class, next(guess(), null));
            else if (stored == null || random.nextBoolean()) made = tx.create(next(guess(), null));
            else made = tx.createInPlaceOf(handle(), next(guess(), stored));
            if (isMap) map.put(context, cell.key, made.as(type));
            else list.set(context, cell.key, made.as(type));
        }

        private void useField(Stored object) {
            Field<Object, Object> field = (Field<Object, Object>) values.oneOf(program.fields);
            RecordComponent part = Stream.of(type.getRecordComponents())
                    .filter(each -> field.toString().equals("Item." + each.getName()))
                    .findAny()
                    .orElseThrow();
            Object old = object.components().get(part.getName());
            boolean isReadable = isReadable(old, part.getGenericType());
            Object like = isReadable ? VersionModel.viewOf(object, part) : null;
            if (context instanceof TypedTransaction tx && random.nextInt(3) == 0) {
                if (!isReadable) model.expectRefusal();
                Object read = tx.get(handle(), field);
                assertEquals(like, read);
                model.noteRead(read, old, true, values::noteRead);
                like = read;
            }
            Object value = values.value(part.getGenericType(), like);
            story.append("\n  sets %s to %s".formatted(field, value));
            cells.put(cell, object.with(part.getName(), model.write(value, part.getGenericType(), old)));
            if (isMap && random.nextBoolean()) map.set(context, cell.key, field, value);
            else if (context instanceof TypedTransaction tx) tx.set(handle(), field, value);
            else program.scope.set(handle(), field, value);
        }

        /** A channel has one message at most, which is left for a program that can read it. */
        private void useChannel() {
            Ref channel = channels.get(cell.kind);
            if (stored == null && context instanceof TypedTransaction tx) tx.send(channel, next(null, null));
            else if (stored == null) program.scope.send(channel, next(null, null));
            else if (stored == committed.get(cell) && isReadable(stored, type) && received.add(cell))
                read(cells.remove(cell), () -> receive(channel));
        }

        private Object receive(Ref channel) {
            if (context instanceof TypedTransaction tx)
                return tx.receive(channel, type, PATIENCE).orElseThrow();
            try {
                return program.scope.receive(channel, type, PATIENCE).orElseThrow();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }

        void scan() {
            Map<Integer, Stored> expected = new TreeMap<>();
            cells.forEach((at, value) -> {
                if (at.home == cell.home && at.kind == cell.kind) expected.put(at.key, value);
            });
            if (!expected.values().stream().allMatch(value -> isReadable(value, type))) model.expectRefusal();
            Map<Integer, Object> found = new TreeMap<>();
            Stream<? extends HeapEntry<? extends Number, Object>> entries =
                    isMap ? map.stream(context) : list.stream(context);
            entries.forEach(entry -> found.put(entry.key().intValue(), entry.value()));
            assertEquals(expected.keySet(), found.keySet());
            found.forEach((key, value) -> read(expected.get(key), () -> value));
            if (isMap && program.isIndexed(cell.kind)) for (var search : program.searches) compare(search, found);
        }

        private <I> void compare(VersionedProgram.Search<I> search, Map<Integer, Object> scanned) {
            // The program that opened the map first has built the index, and a float one lacks a double's digits.
            if (program == newer && !isNewerFirst && search.index().toString().equals("weight")) {
                assertThrows(WrongTypeException.class, () -> map.find(context, search.index(), Range.all()));
                return;
            }
            Map<Integer, I> keys = new TreeMap<>();
            scanned.forEach((key, value) ->
                    keys.compute(key, (same, none) -> search.key().apply(value)));
            assertEquals(
                    List.copyOf(keys.keySet()),
                    keysOf(map.find(context, search.index(), Range.all())),
                    "all by " + search.index());
            for (I wanted : new LinkedHashSet<>(keys.values()))
                assertEquals(
                        keys.keySet().stream()
                                .filter(key -> Objects.equals(keys.get(key), wanted))
                                .toList(),
                        keysOf(map.find(context, search.index(), Range.only(wanted))),
                        wanted + " by " + search.index());
        }

        private static List<Integer> keysOf(Stream<HeapEntry<Integer, Object>> found) {
            return found.map(HeapEntry::key).sorted().toList();
        }
    }
}

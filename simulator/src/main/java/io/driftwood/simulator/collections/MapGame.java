package io.driftwood.simulator.collections;

import io.driftwood.client.Ref;
import io.driftwood.simulator.collections.Versions.Form;
import io.driftwood.simulator.world.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Chooses what one program does with one map. Half of the calls are on a few keys, so that they meet. */
final class MapGame<V extends Record> implements Game {
    private static final int HOT_KEYS = 4;

    enum Play {
        GET(12),
        CONTAINS_KEY(2),
        PUT(16),
        PUT_HANDLE(5),
        PUT_IF_ABSENT(4),
        REMOVE(8),
        COMPARE_AND_SET(3),
        UPDATE(5),
        SET(5),
        MOVE(4),
        MIGRATE(2),
        FILL(8),
        GET_ALL(3),
        PUT_ALL(4),
        PUT_TWICE(3),
        CLEAR(3),
        SCAN(6),
        SIZE(1),
        SEARCH(5),
        BUILD_OR_DROP(2),
        PUT_UNAWARE(3),
        DELETE(1),
        SPREAD(2);

        private final int weight;

        Play(int weight) {
            this.weight = weight;
        }

        /** For a run in which readers chase values that lie away from their keys, and keep changing keys (X8). */
        static List<Integer> chaseWeights() {
            return weightsOf(List.of(GET, GET, GET, GET, PUT_HANDLE, MOVE, MOVE, MOVE, MOVE, SCAN, SCAN, SCAN, SCAN));
        }

        /** For a run in which every build of an index is overtaken by writers (B6). */
        static List<Integer> rebuildWeights() {
            return weightsOf(List.of(PUT, PUT, PUT, PUT, PUT, PUT, REMOVE, SEARCH, SEARCH, SEARCH, BUILD_OR_DROP));
        }

        /** For a run in which programs guess at leaves that others split, merge and drop (B12), beside searches (B13). */
        static List<Integer> guessWeights() {
            List<Play> plays = new ArrayList<>(List.of(FILL, CLEAR, BUILD_OR_DROP, SPREAD, SPREAD, MOVE, MOVE));
            for (int i = 0; i < 5; i++) plays.addAll(List.of(PUT, PUT, PUT, PUT, UPDATE, REMOVE, SEARCH, SEARCH));
            return weightsOf(plays);
        }

        /** For a run in which keys change between an expectation's look-up and its commit (X14). */
        static List<Integer> expectWeights() {
            return weightsOf(List.of(COMPARE_AND_SET, COMPARE_AND_SET, COMPARE_AND_SET, PUT, GET));
        }

        /** For a run in which one program's writers of a key follow each other's commits (X17). */
        static List<Integer> crowdWeights() {
            return weightsOf(List.of(UPDATE, UPDATE, UPDATE, UPDATE, PUT, PUT, REMOVE, GET));
        }

        private static List<Integer> weightsOf(List<Play> plays) {
            return Stream.of(values())
                    .map(play -> Collections.frequency(plays, play))
                    .toList();
        }

        /** Each run leaves some out, and has much more of others. */
        static List<Integer> drawWeights(SeededRandom random) {
            List<Integer> weights = new ArrayList<>();
            for (Play play : values()) weights.add(play.weight * random.oneOf(play == FILL ? 1 : 0, 1, 1, 1, 3));
            return weights;
        }
    }

    private final MapPlan plan;
    private final Form<V> form;
    private final List<Integer> weights;

    /** Other threads may still be using one that has been deleted, so none is closed before the end. */
    private final List<OpenMap<V>> opened = new ArrayList<>();

    MapGame(MapPlan plan, Form<V> form, List<Integer> weights) {
        this.plan = plan;
        this.form = form;
        this.weights = weights;
    }

    @Override
    public String root() {
        return plan.name();
    }

    @Override
    public void open(Turn turn) {
        if (opened.isEmpty() || turn.suspects.remove(opened.getLast().deletedCell()))
            opened.add(OpenMap.open(turn, plan, form, indexesToOpen(turn)));
    }

    /** The last reading builds both, to check them, unless the heap has turned out to be full. */
    private int indexesToOpen(Turn turn) {
        if (turn.audits) return turn.books.isHeapFull ? 0 : 2;
        return plan.replacesIndex() ? 2 : plan.startsBare() ? 0 : 1;
    }

    private OpenMap<V> use(Turn turn) {
        OpenMap<V> open = opened.getLast();
        if (plan.isByName()) turn.names.add(open.deletedCell());
        return open;
    }

    private long key(SeededRandom random) {
        return random.chance(50) ? (long) random.nextInt(HOT_KEYS) * plan.keys() / HOT_KEYS : random.below(plan.keys());
    }

    @Override
    public void play(Turn turn) {
        Play play = Play.values()[turn.random.weighted(weights)];
        boolean needsScope =
                play == Play.MIGRATE || play == Play.SPREAD || play == Play.BUILD_OR_DROP || play == Play.PUT_UNAWARE;
        if ((needsScope && turn.isTransaction()) || !applies(play, turn.random)) play = Play.PUT;
        if (play == Play.BUILD_OR_DROP && turn.random.chance(60)) {
            OpenMap.open(turn, plan, form, 2).map().close();
            turn.books.world.count("collections: indexes built, or found built");
            return;
        }
        if (play == Play.PUT_UNAWARE) {
            putUnaware(turn, opened.getLast());
            return;
        }
        OpenMap<V> open = use(turn);
        MapCalls<V> calls = new MapCalls<>(turn, open);
        MapScans<V> scans = new MapScans<>(turn, open);
        long key = key(turn.random);
        long from = turn.random.below(plan.keys());
        long to = Math.min(plan.keys(), from + turn.random.oneOf(5, 12, 30, 70));
        switch (play) {
            case GET -> calls.get(key);
            case CONTAINS_KEY -> calls.containsKey(key);
            case PUT -> calls.put(key);
            case PUT_HANDLE -> calls.putHandle(key);
            case PUT_IF_ABSENT -> calls.putIfAbsent(key);
            case REMOVE -> calls.remove(key);
            case COMPARE_AND_SET -> {
                // A mismatch ends the whole transaction, so that must be this call's own.
                if (turn.isTransaction() || turn.random.chance(40)) calls.compareAndSet(key);
                else calls.putIfAsPeeked(key, key(turn.random));
            }
            case UPDATE -> calls.update(key);
            case SET -> calls.set(key);
            case MOVE -> turn.transact(() -> calls.move(key, key(turn.random)));
            case MIGRATE -> calls.migrate(key);
            case FILL -> turn.transact(() -> calls.fill(from, to));
            case GET_ALL -> calls.getAll(from, to);
            case PUT_ALL -> turn.transact(() -> calls.putAll(from, to));
            case PUT_TWICE -> turn.transact(() -> calls.putTwiceAtOnce(key));
            case CLEAR ->
                turn.transact(() -> calls.clear(plan.isSorted() ? scans.range(from / 2, to, 99) : scans.all()));
            case SCAN -> {
                if (plan.isSorted() && turn.random.chance(70)) scans.range(from / 2, to, turn.random.oneOf(1, 10, 999));
                else scans.all();
            }
            case SIZE -> turn.transact(scans::size);
            case SEARCH -> {
                if (turn.random.chance(50)) scans.byPort(turn.random.below(MapPlan.PORTS));
                else scans.byDay(turn.random.below(MapPlan.DAYS));
            }
            case BUILD_OR_DROP -> dropOrMakeLegacy(turn, open);
            case PUT_UNAWARE -> throw new AssertionError("it uses no name, and so has been played above");
            case DELETE -> delete(turn, open);
            case SPREAD -> spread(turn, open);
        }
    }

    /** It changes no entry, so the model knows nothing of it. A mutable value's key moves only with a rewrite, which would be a write of each. */
    private void spread(Turn turn, OpenMap<V> open) {
        turn.names.remove(open.deletedCell());
        OpenMap<V> same = open.byRef(turn.schema);
        try {
            if (same.map().spread().moved() > 0) turn.books.world.count("collections: spreads that moved leaves");
        } finally {
            same.map().close();
        }
    }

    private void dropOrMakeLegacy(Turn turn, OpenMap<V> open) {
        if (plan.replacesIndex()) {
            if (turn.ask(() -> turn.scope.raw().transact(open::makeLegacy)))
                turn.books.world.count("collections: legacy indexes left to be replaced");
            return;
        }
        String index = plan.startsBare() && turn.random.chance(50) ? "port" : "day";
        if (turn.ask(() -> open.map().dropIndex(index))) turn.books.world.count("collections: indexes dropped");
    }

    /** As a program that has never heard of the indexes. */
    private void putUnaware(Turn turn, OpenMap<V> known) {
        OpenMap<V> open = known.byRef(turn.schema);
        try {
            new MapCalls<>(turn, open).put(key(turn.random));
        } finally {
            open.map().close();
        }
    }

    /** Deleting is made rarer still, so that a map has the time to grow. */
    private boolean applies(Play play, SeededRandom random) {
        return switch (play) {
            case SEARCH, BUILD_OR_DROP -> plan.days() > 0;
            case PUT_UNAWARE -> plan.days() > 0 && !plan.replacesIndex();
            case DELETE -> plan.isByName() && random.chance(50);
            default -> true;
        };
    }

    private void delete(Turn turn, OpenMap<V> open) {
        int cell = open.deletedCell();
        Ref map = open.map().ref();
        // A transaction that uses a map may also delete it. A plain call on the root does not use the map at all.
        if (turn.isTransaction()) open.map().containsKey(turn.context, 0L);
        else turn.names.remove(cell);
        int mark = turn.call.mark();
        turn.expect(plan.name() + " has its root", cells -> cells.get(cell) == 0);
        turn.intend("delete " + plan.name(), cells -> cells.set(cell, 1));
        if (removeRoot(turn, map)) {
            turn.books.world.count("collections: maps deleted");
            turn.next = after -> readDeleted(after, open);
            return;
        }
        turn.call.rewind(mark);
        turn.expect(plan.name() + " has lost its root", cells -> cells.get(cell) == 1);
    }

    /** B9: whoever removes a root finds every confirmed write in the old map. */
    private void readDeleted(Turn turn, OpenMap<V> open) {
        OpenMap<V> old = open.byRef(turn.schema);
        try {
            new MapScans<>(turn, old).all();
        } finally {
            old.map().close();
        }
    }

    private boolean removeRoot(Turn turn, Ref map) {
        if (!turn.isTransaction()) return turn.ask(() -> turn.scope.raw().compareAndSetRoot(plan.name(), map, null));
        Ref root = turn.tx().raw().getRoot(plan.name());
        if (Objects.equals(root, map)) turn.tx().replaceRoot(plan.name(), null);
        return Objects.equals(root, map);
    }

    @Override
    public void audit(Turn turn) {
        MapScans<V> scans = new MapScans<>(turn, use(turn));
        scans.all();
        scans.size();
        // In a full heap it has declared no index, and so can't search a legacy one.
        if (plan.days() == 0 || (plan.replacesIndex() && turn.books.isHeapFull)) return;
        for (int port = 0; port < MapPlan.PORTS; port++) scans.byPort(port);
        for (int day = 0; day < MapPlan.DAYS; day++) scans.byDay(day);
    }

    @Override
    public void close() {
        for (OpenMap<V> open : opened) open.map().close();
    }
}

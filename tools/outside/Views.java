import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.*;

/** Lots that move between depots, whose counters must follow, and programs that read them in views, compare views, and restore keys from them. */
final class Views {
    static final String ADDRESS = "10.77.0.130:21000";
    private static final int KEYS = 20_000, DEPOTS = 32;

    record Depot(int number, long stored) {
        static final Field<Depot, Long> STORED = Field.of(Depot::stored);
    }

    @Immutable
    record Depots(List<Handle<Depot>> all) {}

    record Seal(long version) {}

    @Immutable
    record Lot(int key, long version, int number, long size, Handle<Depot> depot, Handle<Seal> seal) {
        static final Index<Lot, Integer> BY_DEPOT = Index.of("depot", Integer.class, Lot::number);

        Row row() {
            return new Row(version, number, size);
        }
    }

    record Row(long version, int depot, long size) {}

    private final Schema schema = Schema.declare(Program.heap, Lot.class, Depots.class);
    private final HeapMap<Integer, Lot> lots = HeapMap.open(schema, "lots", Integer.class, Lot.class, Lot.BY_DEPOT);
    private final List<Handle<Depot>> depots = findDepots(schema.scope());
    private final HeapViews views = HeapViews.at(server());

    /** What the latest few views had. */
    private final NavigableMap<Instant, Map<Integer, Row>> seen = new ConcurrentSkipListMap<>();

    private static Options server() {
        Options server = Options.seeds(ADDRESS).deadline(Program.DEADLINE);
        return System.getProperty("credentials") == null ? server : server.credentials(java.nio.file.Path.of(System.getProperty("credentials")));
    }

    static void start() {
        Views it = new Views();
        Program.start(3, 5, (_, scope) -> it.moveSome(it.schema.in(scope)));
        Program.start(2, 1000, (_, _) -> it.report());
        Program.start(1, 1000, (_, _) -> it.compare());
        Program.start(1, 300, (_, scope) -> it.restoreSome(it.schema.in(scope)));
    }

    private List<Handle<Depot>> findDepots(TypedScope kept) {
        if (kept.getRoot("depots", Depots.class) == null) {
            var made = IntStream.range(0, DEPOTS).mapToObj(number -> kept.allocate(Depot.class, new Depot(number, 0))).toList();
            kept.setRoot("depots", kept.allocate(Depots.class, new Depots(made)));
        }
        return kept.get(kept.getRoot("depots", Depots.class)).all();
    }

    private static Call call(String op) {
        return new Call("view", op).with("many", true).with("for", "D76").allowing(ViewEndedException.class);
    }

    /** Neighbours come and go together, and a third of the keys are absent at any time. */
    private void moveSome(TypedScope scope) {
        int first = Program.dice(KEYS), count = Program.dice(4) == 0 ? 20 : 1;
        call("move").writing().run(() -> scope.transact(tx -> {
            for (int key = first; key < first + count; key++) {
                count(tx, lots.get(tx, key), -1);
                int number = Program.dice(DEPOTS);
                long version = Call.newId();
                if (Program.dice(3) == 0) {
                    lots.remove(tx, key);
                    continue;
                }
                Lot lot = new Lot(key, version, number, 1 + Program.dice(1000), depots.get(number), tx.create(new Seal(version)));
                lots.put(tx, key, lot);
                count(tx, lot, 1);
            }
            return true;
        }));
    }

    private void count(TypedTransaction tx, Lot lot, int sign) {
        if (lot != null) tx.add(depots.get(lot.number), Depot.STORED, sign * lot.size);
    }

    /** The judge takes it for a transaction that read every account, so it must be of one instant, which is within the call. */
    private HeapView take() {
        Call c = new Call("ledger", "view").with("many", true).with("for", "D76").allowing(ViewEndedException.class);
        return c.run(() -> {
            HeapView view = views.take();
            try (Scope scope = view.heap().scope()) {
                View accounts = scope.read(scope.read(scope.getRoot("outside")).getRef(2));
                for (int i = 0; i < World.ACCOUNTS; i++) c.reads("account" + i, scope.getLong(accounts.getRef(i), 0));
                return view;
            } catch (RuntimeException e) {
                view.close();
                throw e;
            }
        });
    }

    private void report() {
        try (HeapView view = take()) {
            seen.put(view.instant(), call("report").run(() -> addUp(view)));
            seen.keySet().retainAll(views.list());
            while (seen.size() > 4) seen.pollFirstEntry();
        }
    }

    private Map<Integer, Row> addUp(HeapView view) {
        try (TypedScope scope = again(() -> schema.asOf(view).scope())) {
            List<Lot> all = again(() -> lots.asOf(view).stream(scope).map(HeapEntry::value).toList());
            Map<Integer, Row> rows = all.stream().collect(Collectors.toMap(Lot::key, Lot::row));
            for (Depot depot : again(() -> scope.getAll(scope.get(scope.getRoot("depots", Depots.class)).all()))) {
                Set<Integer> here = all.stream().filter(lot -> lot.number == depot.number).map(Lot::key).collect(Collectors.toSet());
                Call.require(here.stream().mapToLong(key -> rows.get(key).size).sum() == depot.stored, "D76", view + " does not add up");
                Set<Integer> found = again(() -> lots.asOf(view).find(scope, Lot.BY_DEPOT, depot.number).map(HeapEntry::key).collect(Collectors.toSet()));
                Call.require(found.equals(here), "D76", "a search and a scan differ in " + view);
            }
            List<Seal> seals = again(() -> scope.getAll(all.stream().map(Lot::seal).toList()));
            for (int i = 0; i < all.size(); i++) Call.require(seals.get(i).version == all.get(i).version, "D76", "a lot has another's seal in " + view);
            return rows;
        }
    }

    /** The manual says that a refused read can be tried again, in the same view. */
    private static <T> T again(Supplier<T> read) {
        for (int tries = 0; ; tries++) {
            try {
                return read.get();
            } catch (RefusedException down) {
                if (tries == 5 || Program.stopping) throw down;
            }
        }
    }

    private void compare() {
        var known = new ArrayList<>(seen.entrySet());
        if (known.size() < 2) return;
        var earlier = known.get(Program.dice(known.size() - 1));
        var later = known.getLast();
        Map<Integer, Row> rows = new HashMap<>(earlier.getValue());
        call("changes").run(() -> {
            try (HeapView then = views.open(earlier.getKey()); HeapView now = views.open(later.getKey())) {
                for (Slice slice : lots.asOf(now).slices(1 + Program.dice(7))) lots.changes(then, now, slice, change -> {
                    Row old = change.after() == null ? rows.remove(change.key()) : rows.put(change.key(), change.after().row());
                    Call.require(Objects.equals(old, change.before() == null ? null : change.before().row()), "D76", "a change has the wrong earlier value");
                });
                return rows;
            }
        }, changed -> Call.require(changed.equals(later.getValue()), "D76", "the changes do not lead to the later view"));
    }

    /** Most old values have been freed by now. Later reports show whether the counters, the index and the seals have followed. */
    private void restoreSome(TypedScope scope) {
        var earlier = seen.firstEntry();
        if (earlier == null) return;
        Restoration how = Restoration.DEFAULT.owning(Seal.class).sharing(Depot.class, (_, old) -> depots.get(old.number));
        try (HeapView then = call("open").run(() -> views.open(earlier.getKey()))) {
            for (int i = 0; i < 50 && !Program.stopping; i++) {
                int key = Program.dice(KEYS);
                call("restore").writing().run(() -> scope.transact(tx -> {
                    count(tx, lots.get(tx, key), -1);
                    lots.restore(tx, then, key, how);
                    Lot restored = lots.get(tx, key);
                    count(tx, restored, 1);
                    return Optional.ofNullable(restored).map(Lot::row);
                }), row -> Call.require(Objects.equals(row.orElse(null), earlier.getValue().get(key)), "D76", "a key got another value than the view had"));
            }
        }
    }
}

package io.driftwood.torture.load;

import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.torture.record.Footprint;
import io.driftwood.torture.record.LoadNames;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Crates in a sorted map, by position, with an index by bay; and a plain map of tags, which say where each crate is. Every move
 * changes all three in one transaction. The first crate is for ever going to the back, so leaves split at one end and merge at
 * the other. Each crate has a version, so the ledger's check covers all that scans, searches and watches see.
 */
final class YardLoad {
    private static final int CRATES = 160;
    private static final int BAYS = 12;

    /** The first so many crates move far more often than the rest, and their tags migrate. */
    private static final int BUSY_CRATES = 4;

    private static final long SHUFFLE_US = 5_000_000;
    private static final Index<Crate, Integer> BY_BAY = Index.of("bay", Integer.class, Crate::bay);

    private final RecordingSession session;
    private final Schema schema;
    private final HeapSortedMap<Position, Crate> yard;
    private final HeapMap<Integer, Tag> tags;

    record Position(long arrivalUs, int crate) {
        static final Comparator<Position> ORDER =
                Comparator.comparingLong(Position::arrivalUs).thenComparingInt(Position::crate);
    }

    @Immutable
    record Crate(Position position, int bay, long version) {}

    record Tag(long arrivalUs, long version) {
        static final Field<Tag, Long> ARRIVAL = Field.of(Tag::arrivalUs);
        static final Field<Tag, Long> VERSION = Field.of(Tag::version);
    }

    /** It stays open for as long as the session does. */
    YardLoad(RecordingSession session, Scope held, String root) {
        this.session = session;
        List<Ref> parts = Fixtures.elements(session, held, Fixtures.root(session, held, name(root)));
        schema = declare(session);
        yard = session.insist(() -> HeapSortedMap.open(schema, parts.get(0), Position.class, Crate.class, BY_BAY));
        tags = session.insist(() -> HeapMap.open(schema, parts.get(1), Integer.class, Tag.class));
    }

    static String name(String root) {
        return root + "/yard";
    }

    private static Schema declare(RecordingSession session) {
        return session.insist(() -> Schema.declare(session.heap, Crate.class, Tag.class));
    }

    /** The object to hang from the root. */
    static Ref create(RecordingSession session, Scope scope) {
        Schema schema = declare(session);
        // Each try has new maps, since an earlier one whose outcome was unknown may yet fill its own.
        return session.insist(() -> {
            try (var yard = HeapSortedMap.create(schema, Position.class, Crate.class, BY_BAY);
                    var tags = HeapMap.create(schema, Integer.class, Tag.class)) {
                schema.in(scope).update(tx -> {
                    for (int id = 0; id < CRATES; id++) {
                        yard.put(tx, new Position(0, id), new Crate(new Position(0, id), id % BAYS, 0));
                        tags.put(tx, id, new Tag(0, 0));
                    }
                });
                return Fixtures.list(session, scope, List.of(yard.ref(), tags.ref()));
            }
        });
    }

    void start(double intensity) {
        session.atRate(2 * intensity, scope -> move(scope, this::first, 0));
        session.atRate(2 * intensity, scope -> move(scope, _ -> any(BUSY_CRATES), SHUFFLE_US));
        session.atRate(0.5 * intensity, this::survey);
        session.atRate(intensity, scope -> observe(scope, "search", bay(any(BAYS))));
        session.atRate(0.5 * intensity, scope -> session.migrate(scope, tagOf(scope, any(BUSY_CRATES))));

        for (int id : List.of(any(BUSY_CRATES), any(CRATES), any(CRATES)))
            WatchLoad.start(session, schema, "tag " + id, tags.watch(id), tx -> tags.get(tx, id), tag -> seen(id, tag));
        int bay = any(BAYS);
        WatchLoad.start(session, schema, "bay " + bay, schema.watch(bay(bay)), bay(bay), YardLoad::seen);
    }

    void audit(Scope scope) {
        session.insist(() -> survey(scope));
        for (int id = 0; id < BUSY_CRATES; id++) {
            int busy = id;
            Fixtures.moveAwayFromHome(session, scope, session.insist(() -> tagOf(scope, busy)));
        }
    }

    private Ref tagOf(Scope scope, int id) {
        return session.call(
                        session.begin(LoadNames.YARD, "read", "tag " + id),
                        Handle.class,
                        () -> tags.handle(schema.in(scope), id),
                        _ -> 0)
                .orElseThrow(() -> new WrongValueException("crate " + id + " has no tag"))
                .ref();
    }

    private int first(TypedTransaction tx) {
        return yard.stream(tx)
                .findFirst()
                .orElseThrow(() -> new WrongValueException("the yard is empty"))
                .key()
                .crate();
    }

    /** To the back, or up to so far from it. A tag is changed in place, or replaced. */
    private void move(Scope scope, ToIntFunction<TypedTransaction> choose, long earlierUs) {
        RecordedAttempt.commit(session, schema.in(scope), LoadNames.YARD, "move", (tx, attempt) -> {
            int id = choose.applyAsInt(tx);
            Tag tag = tags.get(tx, id);
            Crate old = tag == null ? null : yard.get(tx, new Position(tag.arrivalUs, id));
            if (tag == null || old == null || old.version != tag.version)
                throw new WrongValueException("crate " + id + " has " + tag + ", where the yard has " + old);
            long version = attempt.replace(nameOf(id), old.version);
            long arrivalUs = session.recorder().clock().nowUs()
                    - RecordingSession.random().nextLong(earlierUs + 1);
            Position next = new Position(arrivalUs, id);
            yard.remove(tx, old.position);
            yard.put(tx, next, new Crate(next, any(BAYS), version));
            if (any(4) == 0) {
                tags.put(tx, id, new Tag(arrivalUs, version));
            } else {
                tags.set(tx, id, Tag.ARRIVAL, arrivalUs);
                tags.set(tx, id, Tag.VERSION, version);
            }
        });
    }

    /** A scan meets each crate once and in order, and a range and the index agree with it. */
    private List<Crate> survey(Scope scope) {
        return observe(scope, "survey", tx -> {
            List<Crate> all = crates(yard.stream(tx));
            List<Integer> ids =
                    all.stream().map(crate -> crate.position.crate).sorted().toList();
            expect("the crates of a scan", IntStream.range(0, CRATES).boxed().toList(), ids);
            Comparator<Crate> byPosition = Comparator.comparing(Crate::position, Position.ORDER);
            expect("the order of a scan", all.stream().sorted(byPosition).toList(), all);

            int from = any(CRATES);
            int to = from + any(CRATES - from);
            Range<Position> range = Range.atLeast(all.get(from).position).andBelow(all.get(to).position);
            expect("a descending range", all.subList(from, to).reversed(), crates(yard.stream(tx, range.descending())));

            Comparator<Crate> byBay = Comparator.comparingInt(Crate::bay).thenComparing(byPosition);
            expect("the index", all.stream().sorted(byBay).toList(), crates(yard.find(tx, BY_BAY, Range.all())));
            return all;
        });
    }

    private Function<TypedTransaction, List<Crate>> bay(int bay) {
        return tx -> {
            List<Crate> found = crates(yard.find(tx, BY_BAY, bay));
            expect("a search", found.stream().filter(crate -> crate.bay == bay).toList(), found);
            return found;
        };
    }

    private List<Crate> observe(Scope scope, String op, Function<TypedTransaction, List<Crate>> query) {
        record Found(List<Crate> crates) {}
        long startUs = session.recorder().clock().nowUs();
        List<Crate> found = session.call(
                        session.begin(LoadNames.YARD, op, ""),
                        Found.class,
                        () -> new Found(schema.in(scope).transact(query)),
                        answer -> answer.crates.size())
                .orElseThrow()
                .crates;
        RecordedAttempt.saw(session, seen(found), startUs);
        return found;
    }

    private static List<Crate> crates(Stream<HeapEntry<Position, Crate>> entries) {
        return entries.map(entry -> {
                    expect("an entry's key", entry.value().position, entry.key());
                    return entry.value();
                })
                .toList();
    }

    /** X8: what a body throws gets out only if its reads were of one instant. */
    private static void expect(String what, Object wanted, Object found) {
        if (!wanted.equals(found)) throw new WrongValueException(what + " should be " + wanted + ", but is " + found);
    }

    private static Footprint seen(List<Crate> crates) {
        Map<String, Long> versions = crates.stream()
                .collect(Collectors.toMap(crate -> nameOf(crate.position.crate), Crate::version, (one, other) -> {
                    throw new WrongValueException("a crate is in two places: " + crates);
                }));
        return new Footprint(versions, Set.of(), "");
    }

    private static Footprint seen(int id, @Nullable Tag tag) {
        return Footprint.ofRead(nameOf(id), Objects.requireNonNull(tag, "every crate has a tag").version);
    }

    private static String nameOf(int id) {
        return "crate" + id;
    }

    private static int any(int bound) {
        return RecordingSession.random().nextInt(bound);
    }
}

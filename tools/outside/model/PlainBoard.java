import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A board in plain Java, on which the judge replays. Every change goes through a method here, so that a replay can be undone. */
@NullMarked
final class PlainBoard {
    /** It prints as a {@link Stored.Link} does. */
    static final class Link {
        final long id;
        final @Nullable Link next;
        long value;

        Link(long id, long value, @Nullable Link next) {
            this.id = id;
            this.value = value;
            this.next = next;
        }

        @Override
        public String toString() {
            return id + ":" + value + ":" + (next != null);
        }
    }

    /** It prints as a {@link Stored.Cell} does. */
    static final class Cell {
        long a;
        long b;
        String text = "";

        @Nullable
        Link top;

        List<Long> tags = List.of();
        List<Link> kids = List.of();

        Cell copy() {
            Cell copy = new Cell();
            copy.a = a;
            copy.b = b;
            copy.text = text;
            copy.top = top;
            copy.tags = tags;
            copy.kids = kids;
            return copy;
        }

        @Override
        public String toString() {
            return a + "," + b + "," + text + "," + (top != null) + tags + kids.size();
        }
    }

    final NavigableMap<String, Stored.Item> sorted = new TreeMap<>();
    final Map<Long, Link> hashed = new HashMap<>();
    final List<Stored.Item> list = new ArrayList<>();

    /** The ways in which the transaction that is being replayed may fail. It must take one, if there is any. */
    final Set<ModelLine.Outcome> failures = new TreeSet<>();

    private final List<Cell> cells =
            new ArrayList<>(Stream.generate(Cell::new).limit(Board.CELL_COUNT).toList());
    private final Deque<Runnable> undo = new ArrayDeque<>();
    private final Deque<Long> peeks = new ArrayDeque<>();
    private final Map<String, Long> idsBefore = new HashMap<>();
    private List<Cell> cellsBefore = List.of();

    void begin(List<Long> peeked) {
        undo.clear();
        failures.clear();
        idsBefore.clear();
        peeks.clear();
        peeks.addAll(peeked);
        cellsBefore = List.copyOf(cells);
    }

    void rollBack() {
        while (!undo.isEmpty()) undo.pop().run();
    }

    Cell cell(int number) {
        return cells.get(number);
    }

    Cell toChange(int number) {
        Cell old = cells.set(number, cell(number).copy());
        undo.push(() -> cells.set(number, old));
        return cell(number);
    }

    void change(Link link, long value) {
        long old = link.value;
        undo.push(() -> link.value = old);
        link.value = value;
    }

    /** Null removes the key. Returns the old value. */
    Stored.@Nullable Item putSorted(String key, Stored.@Nullable Item item) {
        idsBefore.putIfAbsent(key, idOf(sorted.get(key)));
        return put(sorted, key, item);
    }

    @Nullable
    Link putHashed(long key, @Nullable Link link) {
        return put(hashed, key, link);
    }

    private <K, V> @Nullable V put(Map<K, V> map, K key, @Nullable V value) {
        V old = map.get(key);
        undo.push(() -> map.compute(key, (_, _) -> old));
        map.compute(key, (_, _) -> value);
        return old;
    }

    void set(int position, Stored.Item item) {
        Stored.Item old = list.set(position, item);
        undo.push(() -> list.set(position, old));
    }

    int add(Stored.Item item) {
        list.add(item);
        undo.push(list::removeLast);
        return list.size() - 1;
    }

    /** An expectation is of the state before the transaction's own changes. Returns what was peeked. */
    long expectA(int cell) {
        return expect(cellsBefore.get(cell).a);
    }

    long expectKey(String key) {
        return expect(idsBefore.getOrDefault(key, idOf(sorted.get(key))));
    }

    private long expect(long actual) {
        // An attempt that failed before it came so far has no peek here.
        long seen = peeks.isEmpty() ? actual : peeks.remove();
        if (seen != actual) failures.add(ModelLine.Outcome.NOT_AS_EXPECTED);
        return seen;
    }

    static long idOf(Stored.@Nullable Item item) {
        return item == null ? -1 : item.id();
    }
}

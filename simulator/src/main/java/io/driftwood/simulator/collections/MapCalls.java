package io.driftwood.simulator.collections;

import io.driftwood.client.ExpectationException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.simulator.collections.Versions.Form;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The calls on single keys of a map, each with what it means in the model. */
final class MapCalls<V extends Record> {
    private static final int PERMIT_PERCENT = 25;

    private final Turn turn;
    private final OpenMap<V> open;
    private final HeapMap<Long, V> map;
    private final Form<V> form;

    MapCalls(Turn turn, OpenMap<V> open) {
        this.turn = turn;
        this.open = open;
        map = open.map();
        form = open.form();
    }

    void get(long key) {
        turn.saw(
                open.spot(key),
                form,
                this.<@Nullable V>either(() -> map.get(turn.context, key), () -> map.getAsync(turn.context, key)));
    }

    /** Makes a call that blocks, or now and then the same by its future. */
    private <T extends @Nullable Object> T either(Supplier<T> blocking, Supplier<CompletableFuture<T>> future) {
        return turn.<T>ask(turn.random.chance(30) ? () -> turn.schema.heap().await(future.get()) : blocking);
    }

    void getAll(long from, long to) {
        List<Long> keys = LongStream.range(from, to).boxed().toList();
        Map<Long, V> found = either(() -> map.getAll(turn.context, keys), () -> map.getAllAsync(turn.context, keys));
        for (long key : keys)
            turn.scanned(
                    open.spot(key) + " is " + found.get(key), open.spot(key).holds(form, found.get(key)));
    }

    /** Only for a transaction, as the next is. */
    void putAll(long from, long to) {
        Map<Long, V> entries = new TreeMap<>();
        for (long key = from; key < to; key++) entries.put(key, turn.newValue(form, 0));
        if (turn.random.chance(30)) turn.schema.heap().await(map.putAllAsync(turn.context, entries));
        else map.putAll(turn.context, entries);
        entries.forEach((key, value) -> turn.intend(
                open.spot(key) + " := " + value, cells -> open.spot(key).replace(cells, form, value)));
    }

    /** Both are in flight together, and just one may find the key absent. */
    void putTwiceAtOnce(long key) {
        Spot spot = open.spot(key);
        List<V> values = List.of(turn.newValue(form, 0), turn.newValue(form, 0));
        var puts = values.stream()
                .map(value -> map.putIfAbsentAsync(turn.context, key, value))
                .toList();
        List<V> winners = IntStream.range(0, 2)
                .filter(i -> turn.schema.heap().await(puts.get(i)) == null)
                .mapToObj(values::get)
                .toList();
        turn.require(winners.size() < 2, "only one of two puts finds " + spot + " absent");
        sawPresence(spot, winners.isEmpty());
        for (V value : winners) turn.intend(spot + " := " + value, cells -> spot.replace(cells, form, value));
    }

    void containsKey(long key) {
        sawPresence(open.spot(key), map.containsKey(turn.context, key));
    }

    private void sawPresence(Spot spot, boolean isThere) {
        turn.expect(spot + (isThere ? " is there" : " is absent"), cells -> spot.isEmpty(cells) != isThere);
    }

    void put(long key) {
        Spot spot = open.spot(key);
        V value = turn.newValue(form, PERMIT_PERCENT);
        turn.intend(spot + " := " + value, cells -> spot.replace(cells, form, value));
        turn.displaced(
                spot,
                form,
                this.<@Nullable Handle<V>>either(
                        () -> map.put(turn.context, key, value), () -> map.putAsync(turn.context, key, value)));
    }

    /** The object may be on any shard, so that reading it takes a second request. */
    void putHandle(long key) {
        Spot spot = open.spot(key);
        V value = turn.newValue(form, PERMIT_PERCENT);
        Handle<V> object = turn.make(form.type(), value);
        turn.intend(spot + " -> " + value, cells -> spot.relink(cells, form, value));
        turn.displaced(
                spot,
                form,
                this.<@Nullable Handle<V>>either(
                        () -> map.put(turn.context, key, object), () -> map.putAsync(turn.context, key, object)));
    }

    void remove(long key) {
        Spot spot = open.spot(key);
        turn.intend("remove " + spot, cells -> spot.replace(cells, form, null));
        turn.displaced(
                spot,
                form,
                this.<@Nullable Handle<V>>either(
                        () -> map.remove(turn.context, key), () -> map.removeAsync(turn.context, key)));
    }

    void putIfAbsent(long key) {
        Spot spot = open.spot(key);
        V value = turn.newValue(form, PERMIT_PERCENT);
        int mark = turn.call.mark();
        sawPresence(spot, false);
        turn.intend(spot + " := " + value, cells -> spot.replace(cells, form, value));
        if (turn.<@Nullable Handle<V>>ask(() -> map.putIfAbsent(turn.context, key, value)) == null) return;
        turn.call.rewind(mark);
        sawPresence(spot, true);
    }

    /** The model has no objects, so it knows the one that is expected by its stamp. That takes one which never changes. */
    void compareAndSet(long key) {
        Spot spot = open.spot(key);
        Handle<V> expected = form.stampField() == null ? map.handle(turn.context, key) : null;
        long stamp = expected == null ? 0 : form.stamp().apply(turn.get(expected));
        V value = turn.random.chance(25) ? null : turn.newValue(form, 0);
        Handle<V> object = value == null ? null : turn.make(form.type(), value);
        int mark = turn.call.mark();
        turn.expect(spot + " is " + stamp, cells -> spot.stamp(cells) == stamp);
        turn.intend(spot + " -> " + value, cells -> spot.relink(cells, form, value));
        if (turn.ask(() -> map.compareAndSet(turn.context, key, expected, object))) return;
        turn.call.rewind(mark);
        turn.expect(spot + " is not " + stamp, cells -> spot.stamp(cells) != stamp);
    }

    /** X14. It writes one key if another is still as it was peeked at. As above, a mutable value can only be expected to be absent. */
    void putIfAsPeeked(long key, long peeked) {
        Spot spot = open.spot(peeked);
        long[] stamp = new long[1];
        try {
            turn.transact(() -> {
                TypedScope peek = turn.tx().peek();
                Handle<V> seen = form.stampField() == null ? map.handle(peek, peeked) : null;
                stamp[0] = seen == null ? 0 : form.stamp().apply(peek.get(seen));
                map.expect(turn.tx(), peeked, seen);
                turn.expect(spot + " is " + stamp[0], cells -> spot.stamp(cells) == stamp[0]);
                put(key);
            });
            turn.books.world.count("expectations: held");
        } catch (ExpectationException mismatch) {
            turn.call.restart();
            turn.expect(spot + " is not " + stamp[0], cells -> spot.stamp(cells) != stamp[0]);
            turn.books.world.count("expectations: failed");
        }
    }

    void update(long key) {
        Spot spot = open.spot(key);
        V value = turn.random.chance(15) ? null : turn.newValue(form, PERMIT_PERCENT);
        V result = turn.<@Nullable V>ask(
                () -> map.update(turn.context, key, old -> turn.replacing(spot, form, old, value)));
        turn.require(Objects.equals(result, value), "update gives what its function gave");
    }

    void set(long key) {
        Field<V, Long> field = form.stampField();
        if (field == null) {
            update(key);
            return;
        }
        Spot spot = open.spot(key);
        long stamp = turn.books.newStamp();
        int mark = turn.call.mark();
        sawPresence(spot, true);
        turn.intend("stamp " + spot + " " + stamp, cells -> spot.setStamp(cells, stamp));
        if (turn.ask(() -> map.set(turn.context, key, field, stamp))) return;
        turn.call.rewind(mark);
        sawPresence(spot, false);
    }

    /** X8: it may change the value on its way, which no reader of the first key may see. Only for a transaction. */
    void move(long key, long to) {
        Spot from = open.spot(key);
        Spot spot = open.spot(to);
        Handle<V> moved = map.remove(turn.context, key);
        sawPresence(from, moved != null);
        if (moved == null) return;
        map.put(turn.context, to, moved);
        turn.intend(from + " goes to " + spot, cells -> from.moveTo(cells, spot));
        Field<V, Long> field = form.stampField();
        if (field == null) return;
        long stamp = turn.books.newStamp();
        turn.tx().set(moved, field, stamp);
        turn.intend("stamp " + spot + " " + stamp, cells -> spot.setStamp(cells, stamp));
    }

    void migrate(long key) {
        Handle<V> value = map.handle(turn.context, key);
        if (value != null) turn.migrate(value.ref());
    }

    /** Only for a transaction, as the next is. */
    void fill(long from, long to) {
        for (long key = from; key < to; key++) {
            Spot spot = open.spot(key);
            V value = turn.newValue(form, 0);
            sawPresence(spot, map.put(turn.context, key, value) != null);
            turn.intend(spot + " := " + value, cells -> spot.replace(cells, form, value));
            turn.call.settle();
        }
    }

    void clear(List<HeapEntry<Long, V>> entries) {
        for (HeapEntry<Long, V> entry : entries) {
            Spot spot = open.spot(entry.key());
            sawPresence(spot, map.remove(turn.context, entry.key()) != null);
            turn.intend("remove " + spot, cells -> spot.replace(cells, form, null));
            turn.call.settle();
        }
    }
}

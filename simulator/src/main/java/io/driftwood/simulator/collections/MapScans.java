package io.driftwood.simulator.collections;

import io.driftwood.client.DamagedException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.collections.Slice;
import io.driftwood.client.typed.DeclarationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** The calls that go through many keys of a map. Each is a reading of every key that it could have met, whether it did or not. */
record MapScans<V extends Record>(Turn turn, OpenMap<V> open) {
    /** Every entry. */
    List<HeapEntry<Long, V>> all() {
        List<HeapEntry<Long, V>> met = new ArrayList<>();
        if (turn.random.chance(30))
            return checked(record(bySlices(), 0, open.plan().keys(), _ -> true));
        if (!turn.isTransaction() && turn.random.chance(50)) {
            // Its handles last only for the visit, and so a permit cannot be looked at afterwards.
            open.map().forEach(met::add);
            record(met, 0, open.plan().keys(), _ -> true);
            return List.of();
        }
        open.map().stream(turn.context).forEach(met::add);
        if (open.plan().isSorted()) requireOrder(met, false);
        return checked(record(met, 0, open.plan().keys(), _ -> true));
    }

    /** It stops every so often, and goes on from the text of what is left. */
    private List<HeapEntry<Long, V>> bySlices() {
        List<HeapEntry<Long, V>> met = new ArrayList<>();
        int most = turn.random.oneOf(25, 60, 999);
        for (Slice slice : open.map().slices(turn.random.oneOf(1, 2, 3))) {
            for (Slice left = slice; ; ) {
                var some = open.map().stream(turn.context, left).limit(most).toList();
                met.addAll(some);
                if (some.size() < most) break;
                left = Slice.parse(open.map().after(left, some.getLast().key()).toString());
            }
        }
        return met;
    }

    /** From the first key, up to but not including the second, in a sorted map. It may go either way, and stop early. */
    List<HeapEntry<Long, V>> range(long from, long to, int most) {
        boolean descends = turn.random.chance(40);
        Range<Long> range = turn.random.chance(50)
                ? Range.atLeast(from).andBelow(to)
                : Range.above(from - 1).andAtMost(to - 1);
        List<HeapEntry<Long, V>> met = ((HeapSortedMap<Long, V>) open.map())
                .stream(turn.context, descends ? range.descending() : range)
                        .limit(most)
                        .toList();
        requireOrder(met, descends);
        if (met.size() < most) return checked(record(met, from, to, _ -> true));
        long last = met.getLast().key();
        return checked(record(met, descends ? last : from, descends ? to : last + 1, _ -> true));
    }

    void byPort(long port) {
        if (!open.plan().portsRise()) {
            search(open.byPort(), Range.only(port), stamp -> open.plan().portOf(stamp) == port);
            return;
        }
        // The latest, those before them, or the rest. Outside a transaction an entry may move within the range unseen.
        long latest = turn.books.lastStamp();
        long[] bounds = {0, Math.max(0, latest - 100), Math.max(0, latest - 10), Long.MAX_VALUE};
        long from = bounds[(int) port];
        long to = bounds[(int) port + 1];
        turn.transact(
                () -> search(open.byPort(), Range.atLeast(from).andBelow(to), stamp -> stamp >= from && stamp < to));
    }

    void byDay(long day) {
        search(open.byDay(), Range.only(day), stamp -> open.plan().daysOf(stamp).contains(day));
    }

    /** Programs build and drop indexes all the time. If one answers at all, it must be right. One that is only replaced must answer. */
    private void search(Index<V, Long> index, Range<Long> keys, LongPredicate matches) {
        try {
            record(
                    open.map().find(turn.context, index, keys).toList(),
                    0,
                    open.plan().keys(),
                    matches);
            turn.books.world.count("collections: searches of an index");
        } catch (DeclarationException notThere) {
            if (!mayBeUndeclared(index)
                    || !String.valueOf(notThere.getMessage()).contains("dropped")) throw notThere;
        } catch (DamagedException tooOld) {
            // One from before a salvage is never searched, and only an open that declares it builds its successor.
            boolean isTooOld = turn.schema.heap().hasHadLoss()
                    && String.valueOf(tooOld.getMessage()).contains("builds it anew");
            if (!mayBeUndeclared(index) || !isTooOld) throw tooOld;
        }
    }

    private boolean mayBeUndeclared(Index<V, Long> index) {
        return turn.audits
                ? turn.books.isHeapFull
                : (index == open.byDay() && !open.plan().replacesIndex())
                        || open.plan().startsBare();
    }

    void size() {
        long size = open.map().size(turn.context);
        List<Spot> spots =
                LongStream.range(0, open.plan().keys()).mapToObj(open::spot).toList();
        turn.expect(
                open.plan().name() + " has " + size + " keys",
                cells -> spots.stream().filter(spot -> !spot.isEmpty(cells)).count() == size);
    }

    private void requireOrder(List<HeapEntry<Long, V>> met, boolean descends) {
        for (int i = 1; i < met.size(); i++)
            turn.require(met.get(i - 1).key() > met.get(i).key() == descends, "a scan is in order");
    }

    private List<HeapEntry<Long, V>> checked(List<HeapEntry<Long, V>> met) {
        for (HeapEntry<Long, V> entry : met) {
            turn.checkSeal(open.form(), entry.value());
            turn.found(entry.handle());
        }
        return met;
    }

    /** @param wanted says by its stamp whether a value should be met */
    private List<HeapEntry<Long, V>> record(List<HeapEntry<Long, V>> met, long from, long to, LongPredicate wanted) {
        Map<Long, V> byKey = new TreeMap<>();
        for (HeapEntry<Long, V> entry : met) {
            turn.require(byKey.put(entry.key(), entry.value()) == null, "a scan meets key " + entry.key() + " once");
            boolean isWanted = wanted.test(open.form().stamp().apply(entry.value()));
            turn.require(isWanted && entry.key() >= from && entry.key() < to, "a scan asked for key " + entry.key());
        }
        for (long key = from; key < to; key++) {
            Spot spot = open.spot(key);
            V value = byKey.get(key);
            if (value != null) turn.scanned(spot + " is met as " + value, spot.holds(open.form(), value));
            else turn.scanned(spot + " is not met", cells -> spot.isEmpty(cells) || !wanted.test(spot.stamp(cells)));
        }
        turn.books.world.count("collections: scans");
        return met;
    }
}

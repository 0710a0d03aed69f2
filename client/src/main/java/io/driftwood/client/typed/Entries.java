package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map, whose keys and values take turns. A list or a set is taken for a map without values.
 *
 * @param values null for a list or a set
 */
record Entries(Structure keys, @Nullable Structure values, boolean isList) implements Structure {
    @Override
    public boolean mayHaveMore() {
        return keys.mayHaveMore() || (values != null && values.mayHaveMore());
    }

    private int width() {
        return values == null ? 1 : 2;
    }

    Structure at(int index) {
        return values == null || index % 2 == 0 ? keys : values;
    }

    @Override
    public boolean hasMore(@Nullable Object stored, Nulls nulls) {
        if (!mayHaveMore() || !(stored instanceof List<?> all)) return false;
        for (int i = 0; i < all.size(); i++) if (at(i).hasMore(all.get(i), nulls)) return true;
        return false;
    }

    @Override
    public Object look(Object plain, Sight sight) {
        Collection<Object> looks = isList ? new ArrayList<>() : new HashSet<>();
        for (List<?> entry : entriesOf(plain)) looks.add(lookOfEntry(entry, sight));
        return looks;
    }

    private Object lookOfEntry(List<?> entry, Sight sight) {
        List<@Nullable Object> looks = new ArrayList<>();
        for (Object part : entry) looks.add(at(looks.size()).lookOrNull(part, sight));
        return looks;
    }

    List<List<?>> entriesOf(Object plain) {
        List<?> all = (List<?>) plain;
        List<List<?>> entries = new ArrayList<>();
        for (int i = 0; i < all.size(); i += width()) entries.add(all.subList(i, i + width()));
        return entries;
    }

    private IntFunction<@Nullable Object> keysOf(List<List<?>> entries, Sight sight) {
        List<@Nullable Object> looks = new ArrayList<>();
        for (List<?> entry : entries) looks.add(keys.lookOrNull(entry.get(0), sight));
        return looks::get;
    }

    @Override
    public boolean matchesValue(Object stored, Object expected, Sight sight) {
        List<List<?>> old = entriesOf(stored);
        List<List<?>> next = entriesOf(Partial.partsOf(expected));
        if (isList)
            return old.size() == next.size()
                    && IntStream.range(0, old.size()).allMatch(at -> isMatch(old.get(at), next.get(at), sight));
        // The looks only say where to begin searching.
        Matching likely = new Matching(old.size(), next.size());
        likely.pair(keysOf(old, Sight.KNOWN), keysOf(next, Sight.KNOWN), entry -> true);
        // To a program two arrays are never equal, so what holds one may be there twice.
        boolean counts = !(expected instanceof Partial) && holdsArray(stored);
        if (counts && old.size() != next.size()) return false;
        BitSet found = new BitSet();
        for (int entry = 0; entry < next.size(); entry++) {
            List<?> one = next.get(entry);
            int first = likely.sourceOf(entry) == Matching.NEW ? entry : likely.sourceOf(entry);
            int source = likely.search(first, at -> !(counts && found.get(at)) && isMatch(old.get(at), one, sight));
            if (source == Matching.NEW) return false;
            found.set(source);
        }
        return IntStream.range(0, old.size())
                .allMatch(at -> found.get(at) || next.stream().anyMatch(one -> isMatch(old.get(at), one, sight)));
    }

    private static boolean holdsArray(@Nullable Object plain) {
        return plain instanceof byte[]
                || (plain instanceof List<?> list && list.stream().anyMatch(Entries::holdsArray));
    }

    private boolean isMatch(List<?> stored, List<?> expected, Sight sight) {
        for (int part = 0; part < width(); part++)
            if (!at(part).matches(stored.get(part), expected.get(part), sight)) return false;
        return true;
    }

    /** A set or a map as a program reads it, which has an element once, and the last value of a key. */
    List<?> withoutRepeats(List<?> plain) {
        if (isList || plain.size() <= width()) return plain;
        Map<@Nullable Object, List<?>> byKey = new LinkedHashMap<>();
        for (List<?> entry : entriesOf(plain)) byKey.put(keys.lookOrNull(entry.get(0), Sight.WHOLE), entry);
        if (byKey.size() * width() == plain.size()) return plain;
        List<@Nullable Object> distinct = new ArrayList<>();
        byKey.values().forEach(distinct::addAll);
        return distinct;
    }

    @Override
    public Object complete(@Nullable Object stored, Partial written, List<Replacement> found) {
        return written.finish(mergeWithMore(stored == null ? List.of() : stored, written.parts, found));
    }

    @Override
    public boolean hasLeftOut(Object stored, Partial written) {
        Collection<List<?>> kinds = byOmissions(entriesOf(written.parts).stream());
        return entriesOf(stored).stream().anyMatch(old -> leaveOut(old, kinds));
    }

    private boolean leavesOut(List<?> stored, List<?> written) {
        for (int part = 0; part < width(); part++) {
            Object was = stored.get(part);
            if (was != null && written.get(part) instanceof Partial some && at(part).hasLeftOut(was, some)) return true;
        }
        return false;
    }

    /** One of each kind. Those that leave out the same, and carry the same, lose the same of any stored entry. */
    private static Collection<List<?>> byOmissions(Stream<List<?>> written) {
        Map<Object, List<?>> kinds = new LinkedHashMap<>();
        written.filter(Partial::isAmong)
                .forEach(entry -> kinds.putIfAbsent(
                        entry.stream().map(Partial::omissionsOf).toList(), entry));
        return kinds.values();
    }

    private boolean leaveOut(List<?> stored, Collection<List<?>> written) {
        return written.stream().anyMatch(one -> leavesOut(stored, one));
    }

    /** Pairs each new entry that was read, and has been changed or moved to another key, with a stored one that is still what it was read as. */
    private Matching carriedOn(List<List<?>> old, List<List<?>> next, Matching matching) {
        int last = width() - 1;
        IntFunction<@Nullable Object> asRead =
                entry -> next.get(entry).get(last) instanceof Partial read ? read.asRead : null;
        Matching carried = new Matching(old.size(), next.size());
        Sieve sieve = new Sieve(at(last), matching.left(), was -> old.get(was).get(last));
        carried.pairBySearch(
                entry -> matching.sourceOf(entry) == Matching.NEW && asRead.apply(entry) != null,
                entry -> sieve.like(asRead.apply(entry)),
                (was, entry) -> at(last).matches(old.get(was).get(last), asRead.apply(entry), Sight.KNOWN)
                        && !leavesOut(old.get(was), next.get(entry)));
        return carried;
    }

    /** An element that was read with newer data may be an earlier state of one that has gone, in which that has been set to null. */
    private boolean mayRefill(List<List<?>> old, List<List<?>> next, Matching matching) {
        return IntStream.range(0, next.size())
                        .anyMatch(entry -> matching.sourceOf(entry) == Matching.NEW
                                && Flattened.holdsRead(next.get(entry))
                                && hasMoreThanDigits(next.get(entry)))
                && matching.left().stream().anyMatch(was -> hasMore(old.get(was), Nulls.COUNT));
    }

    private boolean hasStaleOrder(List<List<?>> old, List<List<?>> next, Matching matching, Matching carried) {
        if (!isList || next.stream().allMatch(entry -> readAt(entry) == Lookalikes.NOT_READ)) return false;
        Lookalikes lookalikes = new Lookalikes();
        for (List<?> entry : old) lookalikes.addStored(lookOfEntry(entry, Sight.WHOLE));
        for (int entry = 0; entry < next.size(); entry++) {
            int source = matching.sourceOf(entry) == Matching.NEW ? carried.sourceOf(entry) : matching.sourceOf(entry);
            long readAt = readAt(next.get(entry));
            if (source == Matching.NEW) continue;
            // One that was read with no newer data, and meets some now, was not read from this state of the list.
            boolean isOutdated = Flattened.holdsRead(next.get(entry)) && hasMore(old.get(source), Nulls.COUNT);
            if (readAt == Lookalikes.NOT_READ && !isOutdated) continue;
            Object was = old.get(source).get(0);
            Object seen = next.get(entry).get(0) instanceof Partial given
                    ? Sieve.seenBy(given, keys, was)
                    : keys.lookOrNull(was, Sight.KNOWN);
            lookalikes.addWritten(source, seen, readAt);
        }
        return lookalikes.areStale();
    }

    /** That of the first record in a written value which was read with newer data. */
    private static long readAt(@Nullable Object written) {
        long at = written instanceof Flattened record
                ? record.readAt
                : written instanceof Partial given ? given.readAt : Lookalikes.NOT_READ;
        if (written instanceof List<?> || written instanceof Partial)
            for (Object part : Partial.partsOf(written)) if (at == Lookalikes.NOT_READ) at = readAt(part);
        return at;
    }

    /** An entry that was given in part may be one that has gone, with a change, or another that it matches just as well. */
    private void refuseLeftOut(List<List<?>> old, List<List<?>> next, Matching matching, Matching carried) {
        if (next.stream().noneMatch(Partial::isAmong)) return;
        Set<Object> seen = new HashSet<>();
        List<Integer> gone = matching.left().stream()
                .filter(at -> !carried.isTaken(at) && seen.add(lookOfEntry(old.get(at), Sight.WHOLE)))
                .toList();
        if (gone.isEmpty()) return;
        Collection<List<?>> added = byOmissions(IntStream.range(0, next.size())
                .filter(entry -> matching.sourceOf(entry) == Matching.NEW)
                .mapToObj(next::get));
        boolean mayLose = gone.stream().anyMatch(at -> leaveOut(old.get(at), added));
        Sieve sieve = new Sieve(keys, gone, was -> old.get(was).get(0));
        for (int entry = 0; entry < next.size() && !mayLose; entry++) {
            int source = matching.sourceOf(entry);
            if (source == Matching.NEW || !Partial.isAmong(next.get(entry))) continue;
            Object key = next.get(entry).get(0);
            mayLose = sieve.like(key).stream()
                    .map(at -> old.get(at).get(0))
                    .anyMatch(other -> keys.matches(other, key, Sight.KNOWN)
                            && !keys.matches(other, old.get(source).get(0), Sight.WHOLE));
        }
        if (mayLose)
            throw new WrongTypeException("an element that was changed or replaced has components which"
                    + " this write leaves out, and so would lose. Give all of each element's components");
    }

    @Override
    public List<?> mergeWithMore(Object stored, Object written, List<Replacement> found) {
        List<List<?>> old = entriesOf(stored);
        List<List<?>> next = entriesOf(written);
        IntFunction<@Nullable Object> oldKeys = keysOf(old, Sight.KNOWN);
        IntFunction<@Nullable Object> nextKeys = keysOf(next, Sight.KNOWN);
        IntPredicate wasRead = entry -> Flattened.holdsRead(next.get(entry).get(0));
        Matching matching = new Matching(old.size(), next.size());
        // One that was read is the very entry that it equals. Failing that it comes last, as it has least need of
        // one.
        BitSet certain = matching.pair(keysOf(old, Sight.WHOLE), keysOf(next, Sight.WHOLE), wasRead);
        findStale(old, next, oldKeys, matching, found);
        matching.pair(oldKeys, nextKeys, wasRead.negate());
        matching.pair(oldKeys, nextKeys, entry -> true);
        Sieve sieve = new Sieve(keys, matching.left(), was -> old.get(was).get(0));
        matching.pairBySearch(
                entry -> next.get(entry).get(0) instanceof Partial,
                entry -> sieve.like(next.get(entry).get(0)),
                (was, entry) ->
                        keys.matches(old.get(was).get(0), next.get(entry).get(0), Sight.KNOWN));
        Matching carried = carriedOn(old, next, matching);
        refuseLeftOut(old, next, matching, carried);
        if (hasStaleOrder(old, next, matching, carried)) found.add(Replacement.ofPart("list"));
        if (mayRefill(old, next, matching)) found.add(Replacement.ofPart("element"));

        List<@Nullable Object> merged = new ArrayList<>();
        for (int entry = 0; entry < next.size(); entry++) {
            int source = matching.sourceOf(entry);
            for (int part = 0; part < width(); part++) {
                Object was = source == Matching.NEW ? null : old.get(source).get(part);
                merged.add(at(part).merge(was, next.get(entry).get(part), found));
            }
        }
        if (values instanceof Rounded numbers) refuseMovedDigits(numbers, old, matching, merged);
        // A set or a map shows the writer only one of those that look alike, so it has not chosen among them.
        Map<@Nullable Object, List<Integer>> lookalikes = new LinkedHashMap<>();
        for (int entry = 0; entry < old.size(); entry++)
            if (!isList || !certain.get(entry))
                lookalikes
                        .computeIfAbsent(oldKeys.apply(entry), key -> new ArrayList<>())
                        .add(entry);
        for (List<Integer> same : lookalikes.values()) {
            List<List<?>> left = same.stream()
                    .filter(entry -> !matching.isTaken(entry))
                    .<List<?>>map(old::get)
                    .toList();
            if (!left.isEmpty()
                    && !mayGo(same.stream().<List<?>>map(old::get).toList(), left.size(), matching.hasNew()))
                left.forEach(merged::addAll);
        }
        return merged;
    }

    /** One that was read, and equals no stored entry, may be an earlier state of any lookalike that is left. */
    private void findStale(
            List<List<?>> old,
            List<List<?>> next,
            IntFunction<@Nullable Object> oldKeys,
            Matching matching,
            List<Replacement> found) {
        Map<@Nullable Object, Object> left = new HashMap<>();
        for (int was = 0; was < old.size(); was++) {
            Object key = old.get(was).get(0);
            if (!matching.isTaken(was) && key != null) left.put(oldKeys.apply(was), key);
        }
        for (int entry = 0; entry < next.size(); entry++) {
            Object key = next.get(entry).get(0);
            if (matching.sourceOf(entry) != Matching.NEW || !Flattened.holdsRead(key)) continue;
            Object alike = left.get(keys.lookOrNull(key, Sight.KNOWN));
            if (alike == null || !keys.hasMore(key, Nulls.COUNT)) continue;
            List<Replacement> tried = new ArrayList<>();
            keys.merge(alike, key, tried);
            for (Replacement each : tried) if (each.overwrites()) found.add(each);
        }
    }

    /** If a number has left one key, and another is given what the writer read of it, that may be the same number or a new one. */
    private static void refuseMovedDigits(
            Structure numbers, List<List<?>> old, Matching matching, List<@Nullable Object> merged) {
        BitSet stayed = new BitSet();
        Collection<@Nullable Object> changed = new HashSet<>();
        for (int at = 1; at < merged.size(); at += 2) {
            int source = matching.sourceOf(at / 2);
            if (source != Matching.NEW && Objects.equals(old.get(source).get(1), merged.get(at))) stayed.set(source);
            else changed.add(merged.get(at));
        }
        for (int entry = 0; entry < old.size(); entry++) {
            Object number = old.get(entry).get(1);
            if (number == null || stayed.get(entry) || !numbers.hasMore(number, Nulls.COUNT)) continue;
            if (changed.contains(numbers.look(number, Sight.KNOWN)))
                throw Structure.wouldLose(
                        "a number that may have moved to another key has digits that this program does not read");
        }
    }

    /** For so many of these lookalikes, which were not written again. False if they are to stay all the same. */
    private boolean mayGo(List<List<?>> same, int count, boolean hasNew) {
        if (hasNew && same.stream().anyMatch(this::hasMoreThanDigits))
            throw Structure.wouldLose("an element that was changed or replaced has more than this program knows of");
        if (count == same.size()) return true;
        if (same.stream()
                        .map(entry -> lookOfEntry(entry, Sight.WHOLE))
                        .distinct()
                        .count()
                == 1) return true;
        if (!isList && values == null && same.stream().noneMatch(entry -> hasMore(entry, Nulls.IGNORE))) return false;
        throw Structure.wouldLose("some of its elements differ only in what this program does not know of");
    }

    /** A number that is replaced as a whole loses nothing, since the writer has given another. */
    private boolean hasMoreThanDigits(List<?> entry) {
        for (int part = 0; part < width(); part++)
            if (!(at(part) instanceof Rounded) && at(part).hasMore(entry.get(part), Nulls.IGNORE)) return true;
        return false;
    }
}

package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The places in a {@link PlainValues plain value} where a newer program may have stored more than this one can see: at the end of a
 * nested record, and in the digits of a widened number. A write is merged with the value that it replaces.
 *
 * <ol>
 *   <li>A record keeps the components that come after those that the writer knows. The others are merged one by one.
 *   <li>A number that the writer has left as it read it keeps its digits.
 *   <li>A map's value is merged with the one that had its key. An element of a list or a set has no name, so it is recognised only if
 *       the writer has left it as it read it.
 *   <li>A record that the writer has left as it read it keeps the components that the writer has {@link Retired}.
 *   <li>A record that was read has just what it was read with, from its {@link Origin} if it has one. If it lacks something that it would
 *       inherit, the write is refused: it may be another thing that is being moved here, or news of the same one.
 *   <li>What is removed, or set to null, goes whole, since that is what the writer asked for.
 *   <li>Where it cannot be told whether something was removed or rewritten, and more was stored in it, the write is refused.
 * </ol>
 */
sealed interface Structure {
    /**
     * Whether an added component counts if it is null. It is worth keeping, since a string that is missing reads as empty, but not worth
     * refusing a change for. The same goes for the value of a retired component.
     */
    enum Nulls {
        COUNT,
        IGNORE
    }

    /** Whether it has anything that reading it and storing the result would lose. */
    boolean hasMore(@Nullable Object stored, Nulls nulls);

    enum Sight {
        /** What this program reads. */
        KNOWN,
        /** That, and whatever more there is. */
        WHOLE
    }

    /** Something that is equal for two plain values if they look the same. */
    Object look(Object plain, Sight sight);

    default boolean mayHaveMore() {
        return true;
    }

    /** Only for a stored value that {@link #hasMore}. */
    Object mergeWithMore(Object stored, Object written);

    /** @throws WrongTypeException if something would be lost */
    default @Nullable Object merge(@Nullable Object stored, @Nullable Object written) {
        return stored == null || written == null || !hasMore(stored, Nulls.COUNT)
                ? written
                : mergeWithMore(stored, written);
    }

    private @Nullable Object lookOrNull(@Nullable Object plain, Sight sight) {
        return plain == null ? null : look(plain, sight);
    }

    /** For a value whose type is not known, or has no parts. An array has no equality of its own. */
    static Object lookOfAny(Object plain) {
        if (plain instanceof byte[] bytes) return ByteBuffer.wrap(bytes);
        if (!(plain instanceof List<?> list)) return plain;
        List<@Nullable Object> looks = new ArrayList<>();
        for (Object each : list) looks.add(each == null ? null : lookOfAny(each));
        return looks;
    }

    static WrongTypeException wouldLose(String what) {
        return new WrongTypeException(what + ", and this write would lose that. Upgrade this program, or remove the"
                + " value first if it is meant to go");
    }

    static WrongTypeException wasReadWithLess(Class<?> type) {
        return new WrongTypeException(
                "this " + type.getSimpleName() + " was read without some newer data that the value it"
                        + " replaces has. To keep that, store a new record. If it is meant to go, remove the value first");
    }

    /** Whether a merge has given the written value anything but nulls. */
    static boolean hasInherited(@Nullable Object merged, @Nullable Object written) {
        if (merged == written) return false;
        if (!(merged instanceof List<?> all && written instanceof List<?> own)) return !Objects.equals(merged, written);
        return IntStream.range(0, all.size())
                .anyMatch(at -> hasInherited(all.get(at), at < own.size() ? own.get(at) : null));
    }

    /** A value that a program reads whole or not at all. */
    enum Plain implements Structure {
        VALUE,

        /**
         * The text of a {@code ZonedDateTime}. Its offset is by the zone rules of whichever JDK wrote it, so two texts are the same value
         * if they have the same instant and zone.
         */
        ZONED_TIME {
            @Override
            public Object look(Object plain, Sight sight) {
                String[] timeAndZone = ((String) plain).split("\\[", 2);
                OffsetDateTime time = OffsetDateTime.parse(timeAndZone[0]);
                return List.of(time.toInstant(), timeAndZone.length > 1 ? timeAndZone[1] : time.getOffset());
            }
        };

        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            return false;
        }

        @Override
        public boolean mayHaveMore() {
            return false;
        }

        @Override
        public Object look(Object plain, Sight sight) {
            return lookOfAny(plain);
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            return written;
        }
    }

    record Rounded(UnaryOperator<Object> round) implements Structure {
        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            return stored != null && !round.apply(stored).equals(stored);
        }

        @Override
        public Object look(Object plain, Sight sight) {
            return sight == Sight.KNOWN ? round.apply(plain) : plain;
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            return round.apply(stored).equals(written) ? stored : written;
        }
    }

    /** A nested record. Its shape is looked up only when it is used, since a record may hold others of its own type. */
    record Components(Class<?> type) implements Structure {
        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            if (stored == null) return false;
            if (stored instanceof OtherRecord) return true;
            RecordShape shape = RecordShape.of(type);
            List<?> components = (List<?>) stored;
            for (RecordShape.Member member : shape.members) {
                int at = member.position();
                if (at < components.size() && member.type().structure().hasMore(components.get(at), nulls)) return true;
            }
            if (nulls == Nulls.COUNT && shape.hasRetiredValues(components)) return true;
            return unknownIn(components).stream().anyMatch(added -> added != null || nulls == Nulls.COUNT);
        }

        private List<?> unknownIn(List<?> components) {
            int known = RecordShape.of(type).declarations.size();
            return components.subList(Math.min(known, components.size()), components.size());
        }

        @Override
        public Object look(Object plain, Sight sight) {
            if (plain instanceof OtherRecord) return Map.entry(OtherRecord.class, lookOfAny(plain));
            RecordShape shape = RecordShape.of(type);
            List<?> components = (List<?>) plain;
            List<@Nullable Object> looks = new ArrayList<>();
            for (RecordShape.Member member : shape.members)
                looks.add(member.type().structure().lookOrNull(member.plainIn(components), sight));
            if (sight == Sight.KNOWN) return looks;
            List<@Nullable Object> rest = new ArrayList<>();
            for (int at : shape.retiredPositions) rest.add(at < components.size() ? components.get(at) : null);
            rest.addAll(unknownIn(components));
            return List.of(looks, lookOfAny(rest));
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            if (stored instanceof OtherRecord other)
                throw wouldLose("it holds a " + other.get(0) + ", which this program has no place for");
            if (written instanceof Flattened record && record.wasRead()) {
                if (hasInherited(over((List<?>) stored, record, false), record)) throw wasReadWithLess(type);
                return written;
            }
            boolean keepsRetired = RecordShape.of(type).hasRetiredValues((List<?>) stored)
                    && look(stored, Sight.KNOWN).equals(look(written, Sight.KNOWN));
            return over((List<?>) stored, (List<?>) written, keepsRetired);
        }

        List<?> over(List<?> stored, List<?> written, boolean keepsRetired) {
            RecordShape shape = RecordShape.of(type);
            List<@Nullable Object> merged = new ArrayList<>(written);
            for (RecordShape.Member member : shape.members) {
                int at = member.position();
                if (at < stored.size()) merged.set(at, member.type().structure().merge(stored.get(at), merged.get(at)));
            }
            for (int at : shape.retiredPositions)
                if (keepsRetired && at < stored.size()) merged.set(at, stored.get(at));
            merged.addAll(stored.subList(Math.min(merged.size(), stored.size()), stored.size()));
            return merged;
        }
    }

    /** One of a sealed interface's records: its name, and then its components. */
    record Choice(Map<String, Class<?>> records) implements Structure {
        @Nullable
        Components componentsOf(List<?> pair) {
            Class<?> type = records.get((String) pair.get(0));
            return type == null ? null : new Components(type);
        }

        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            if (!(stored instanceof List<?> pair)) return false;
            Components components = componentsOf(pair);
            return components == null || components.hasMore(pair.get(1), nulls);
        }

        @Override
        public Object look(Object plain, Sight sight) {
            List<?> pair = (List<?>) plain;
            Components components = componentsOf(pair);
            return components == null ? lookOfAny(plain) : List.of(pair.get(0), components.look(pair.get(1), sight));
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            List<?> old = (List<?>) stored;
            List<?> next = (List<?>) written;
            Components components = componentsOf(old);
            if (components != null && old.get(0).equals(next.get(0)))
                return List.of(next.get(0), components.mergeWithMore(old.get(1), next.get(1)));
            if (!hasMore(stored, Nulls.IGNORE)) return written;
            throw wouldLose("it holds a " + old.get(0) + " with more than this program knows of");
        }
    }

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
        public Object mergeWithMore(Object stored, Object written) {
            List<List<?>> old = entriesOf(stored);
            List<List<?>> next = entriesOf(written);
            IntFunction<@Nullable Object> oldKeys = keysOf(old, Sight.KNOWN);
            IntFunction<@Nullable Object> nextKeys = keysOf(next, Sight.KNOWN);
            IntPredicate wasRead = entry -> Flattened.holdsRead(next.get(entry).get(0));
            Matching matching = new Matching(old.size(), next.size());
            // One that was read is the very entry that it equals. Failing that it comes last, as it has least need of
            // one.
            BitSet certain = matching.pair(keysOf(old, Sight.WHOLE), keysOf(next, Sight.WHOLE), wasRead);
            matching.pair(oldKeys, nextKeys, wasRead.negate());
            matching.pair(oldKeys, nextKeys, entry -> true);

            List<@Nullable Object> merged = new ArrayList<>();
            for (int entry = 0; entry < next.size(); entry++) {
                int source = matching.sourceOf(entry);
                for (int part = 0; part < width(); part++) {
                    Object was = source == Matching.NEW ? null : old.get(source).get(part);
                    merged.add(at(part).merge(was, next.get(entry).get(part)));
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

        /** If a number has left one key, and another is given what the writer read of it, that may be the same number or a new one. */
        private static void refuseMovedDigits(
                Structure numbers, List<List<?>> old, Matching matching, List<@Nullable Object> merged) {
            BitSet stayed = new BitSet();
            Collection<@Nullable Object> changed = new HashSet<>();
            for (int at = 1; at < merged.size(); at += 2) {
                int source = matching.sourceOf(at / 2);
                if (source != Matching.NEW && Objects.equals(old.get(source).get(1), merged.get(at)))
                    stayed.set(source);
                else changed.add(merged.get(at));
            }
            for (int entry = 0; entry < old.size(); entry++) {
                Object number = old.get(entry).get(1);
                if (number == null || stayed.get(entry) || !numbers.hasMore(number, Nulls.COUNT)) continue;
                if (changed.contains(numbers.look(number, Sight.KNOWN)))
                    throw wouldLose(
                            "a number that may have moved to another key has digits that this program does not read");
            }
        }

        /** For so many of these lookalikes, which were not written again. False if they are to stay all the same. */
        private boolean mayGo(List<List<?>> same, int count, boolean hasNew) {
            if (hasNew && same.stream().anyMatch(this::hasMoreThanDigits))
                throw wouldLose("an element that was changed or replaced has more than this program knows of");
            if (count == same.size()) return true;
            if (same.stream()
                            .map(entry -> lookOfEntry(entry, Sight.WHOLE))
                            .distinct()
                            .count()
                    == 1) return true;
            if (!isList && values == null && same.stream().noneMatch(entry -> hasMore(entry, Nulls.IGNORE)))
                return false;
            throw wouldLose("some of its elements differ only in what this program does not know of");
        }

        /** A number that is replaced as a whole loses nothing, since the writer has given another. */
        private boolean hasMoreThanDigits(List<?> entry) {
            for (int part = 0; part < width(); part++)
                if (!(at(part) instanceof Rounded) && at(part).hasMore(entry.get(part), Nulls.IGNORE)) return true;
            return false;
        }
    }
}

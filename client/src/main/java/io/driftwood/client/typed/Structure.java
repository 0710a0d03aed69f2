package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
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
 *   <li>What is written may have more of its own, from its {@link Origin}. That takes the place of what was stored.
 *   <li>What is removed, or set to null, goes whole, since that is what the writer asked for.
 *   <li>Where it cannot be told whether something was removed or rewritten, and more was stored in it, the write is refused.
 * </ol>
 */
sealed interface Structure {
    /** Whether an added component counts if it is null. It is worth keeping, since a string that is missing reads as empty, but not worth a refusal. */
    enum Nulls {
        COUNT,
        IGNORE
    }

    /** Whether it has anything that reading it and storing the result would lose. */
    boolean hasMore(@Nullable Object stored, Nulls nulls);

    /** What this program would store for what it reads. */
    Object asKnown(Object stored);

    /** Only for a stored value that {@link #hasMore}. */
    Object mergeWithMore(Object stored, Object written);

    /** @throws WrongTypeException if something would be lost */
    default @Nullable Object merge(@Nullable Object stored, @Nullable Object written) {
        return stored == null || written == null || !hasMore(stored, Nulls.COUNT)
                ? written
                : mergeWithMore(stored, written);
    }

    private @Nullable Object asKnownOrNull(@Nullable Object stored) {
        return stored == null ? null : asKnown(stored);
    }

    static Structure elements(Structure element) {
        return element == Plain.VALUE ? Plain.VALUE : new Entries(element, null);
    }

    static Structure entries(Structure keys, Structure values) {
        return keys == Plain.VALUE && values == Plain.VALUE ? Plain.VALUE : new Entries(keys, values);
    }

    static WrongTypeException wouldLose(String what) {
        return new WrongTypeException(what + ", and this write would lose that. Upgrade this program, or remove the"
                + " value first if it is meant to go");
    }

    /** A value that a program reads whole or not at all. */
    enum Plain implements Structure {
        VALUE;

        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            return false;
        }

        @Override
        public Object asKnown(Object stored) {
            return stored;
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            return written;
        }
    }

    record Rounded(UnaryOperator<Object> round) implements Structure {
        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            return stored != null && !asKnown(stored).equals(stored);
        }

        @Override
        public Object asKnown(Object stored) {
            return round.apply(stored);
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            return asKnown(stored).equals(written) ? stored : written;
        }
    }

    /** A nested record. Its shape is looked up only when it is used, since a record may hold others of its own type. */
    record Components(Class<?> type) implements Structure {
        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            if (stored == null) return false;
            RecordShape shape = RecordShape.of(type);
            List<?> components = (List<?>) stored;
            for (RecordShape.Member member : shape.members) {
                int at = member.position();
                if (at < components.size() && member.type().structure().hasMore(components.get(at), nulls)) return true;
            }
            return unknownIn(components).stream().anyMatch(added -> added != null || nulls == Nulls.COUNT);
        }

        private List<?> unknownIn(List<?> components) {
            int known = RecordShape.of(type).declarations.size();
            return components.subList(Math.min(known, components.size()), components.size());
        }

        @Override
        public Object asKnown(Object stored) {
            RecordShape shape = RecordShape.of(type);
            List<?> components = (List<?>) stored;
            @Nullable Object[] known = new Object[shape.declarations.size()];
            for (RecordShape.Member member : shape.members) {
                int at = member.position();
                known[at] = at < components.size()
                        ? member.type().structure().asKnownOrNull(components.get(at))
                        : member.type().flatten(member.inOlderValue(), 0);
            }
            return Arrays.asList(known);
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            List<?> components = (List<?>) stored;
            List<@Nullable Object> merged = new ArrayList<>((List<?>) written);
            for (RecordShape.Member member : RecordShape.of(type).members) {
                int at = member.position();
                if (at < components.size())
                    merged.set(at, member.type().structure().merge(components.get(at), merged.get(at)));
            }
            merged.addAll(components.subList(Math.min(merged.size(), components.size()), components.size()));
            return merged;
        }
    }

    /** One of a sealed interface's records: its name, and then its components. */
    record Choice(Map<String, Class<?>> records) implements Structure {
        private @Nullable Components componentsOf(List<?> pair) {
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
        public Object asKnown(Object stored) {
            List<?> pair = (List<?>) stored;
            Components components = componentsOf(pair);
            return components == null ? stored : List.of(pair.get(0), components.asKnown(pair.get(1)));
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
    record Entries(Structure keys, @Nullable Structure values) implements Structure {
        private int width() {
            return values == null ? 1 : 2;
        }

        private Structure at(int index) {
            return values == null || index % 2 == 0 ? keys : values;
        }

        @Override
        public boolean hasMore(@Nullable Object stored, Nulls nulls) {
            if (!(stored instanceof List<?> all)) return false;
            for (int i = 0; i < all.size(); i++) if (at(i).hasMore(all.get(i), nulls)) return true;
            return false;
        }

        @Override
        public Object asKnown(Object stored) {
            List<@Nullable Object> known = new ArrayList<>();
            for (Object each : (List<?>) stored) known.add(at(known.size()).asKnownOrNull(each));
            return known;
        }

        @Override
        public Object mergeWithMore(Object stored, Object written) {
            List<?> old = (List<?>) stored;
            Map<Likeness, Lookalikes> byKey = new LinkedHashMap<>();
            for (int i = 0; i < old.size(); i += width())
                byKey.computeIfAbsent(lookOf(old.get(i)), key -> new Lookalikes())
                        .entries
                        .add(i);
            List<@Nullable Object> merged = new ArrayList<>((List<?>) written);
            // One that was written whole is the very entry that it equals, and not the first that looks like it.
            List<Integer> others = new ArrayList<>();
            for (int i = 0; i < merged.size(); i += width()) {
                Object key = merged.get(i);
                Lookalikes same = keys.hasMore(key, Nulls.COUNT) ? byKey.get(lookOf(key)) : null;
                if (same != null && same.bringForward(old, Likeness.of(key))) mergeNext(old, same, merged, i);
                else others.add(i);
            }
            boolean hasNew = false;
            for (int i : others) {
                Lookalikes same = byKey.get(lookOf(merged.get(i)));
                if (same == null || same.kept == same.entries.size()) hasNew = true;
                else mergeNext(old, same, merged, i);
            }
            for (Lookalikes same : byKey.values()) checkWhatGoes(old, same, hasNew);
            return merged;
        }

        private Likeness lookOf(@Nullable Object key) {
            return Likeness.of(keys.asKnownOrNull(key));
        }

        private void mergeNext(List<?> old, Lookalikes same, List<@Nullable Object> merged, int entry) {
            int was = same.entries.get(same.kept++);
            for (int part = 0; part < width(); part++)
                merged.set(entry + part, at(part).merge(old.get(was + part), merged.get(entry + part)));
        }

        private void checkWhatGoes(List<?> old, Lookalikes same, boolean hasNew) {
            if (same.kept == same.entries.size()) return;
            if (hasNew && same.entries.stream().anyMatch(entry -> hasMoreAt(old, entry)))
                throw wouldLose("an element that was changed or replaced has more than this program knows of");
            if (same.kept == 0) return;
            long kinds = same.entries.stream()
                    .map(entry -> Likeness.of(old.subList(entry, entry + width())))
                    .distinct()
                    .count();
            boolean hasMore =
                    same.entries.stream().anyMatch(entry -> hasMore(old.subList(entry, entry + width()), Nulls.IGNORE));
            if (kinds > 1 && (hasMore || values != null))
                throw wouldLose("some of its elements differ only in what this program does not know of");
        }

        /** The stored entries whose keys look the same to the writer, and how many of them it has written again. */
        private static final class Lookalikes {
            final List<Integer> entries = new ArrayList<>();
            int kept;

            /** Makes the entry with this very key the next to be kept, if one is left. */
            boolean bringForward(List<?> stored, Likeness key) {
                for (int i = kept; i < entries.size(); i++) {
                    if (!Likeness.of(stored.get(entries.get(i))).equals(key)) continue;
                    Collections.rotate(entries.subList(kept, i + 1), 1);
                    return true;
                }
                return false;
            }
        }

        /** A number that is replaced as a whole loses nothing, since the writer has given another. */
        private boolean hasMoreAt(List<?> stored, int entry) {
            for (int part = 0; part < width(); part++)
                if (!(at(part) instanceof Rounded) && at(part).hasMore(stored.get(entry + part), Nulls.IGNORE))
                    return true;
            return false;
        }
    }

    /** A plain value as the key of a table. Its arrays have no equality of their own, and the handle of a new object has no hash. */
    record Likeness(ByteBuffer bytes, List<Ref> refs) {
        static Likeness of(@Nullable Object plain) {
            List<Ref> refs = new ArrayList<>();
            return new Likeness(ByteBuffer.wrap(PlainValues.encode(plain, refs)), refs);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Likeness that && bytes.equals(that.bytes) && refs.equals(that.refs);
        }

        @Override
        public int hashCode() {
            int hash = bytes.hashCode();
            for (Ref ref : refs) hash = 31 * hash + (ref.isPending() ? 0 : ref.hashCode());
            return hash;
        }
    }
}

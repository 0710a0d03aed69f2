package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the {@link PlainValues plain values} of one type are merged and compared, for every writer: one that has classes, and one that has
 * only the heap's declarations. A writer may know less than is stored. A newer program may have added components to a nested record, or
 * digits to a widened number, and a {@link Partial} leaves components out. So a write is merged with the value that it replaces.
 *
 * <ol>
 *   <li>A record keeps the components that the writer does not know of, or leaves out. The others are merged one by one.
 *   <li>A number that the writer has left as it read it keeps its digits.
 *   <li>A map's value is merged with the one that had its key. An element of a list or a set has no name, so it is recognised only if
 *       the writer has left it as it read it.
 *   <li>A record that the writer has left as it read it keeps the components that the writer has {@link Retired}.
 *   <li>A record that was read has just what it was read with, from its {@link Origin} if it has one. It is listed as a
 *       {@link Replacement}, which overwrites if it lacks something that it would inherit, or has something else, or if a rule here refuses a part of it.
 *   <li>What is removed, or set to null, goes whole, since that is what the writer asked for.
 *   <li>Where it cannot be told whether something was removed or rewritten, and more was stored in it, the write is refused.
 * </ol>
 */
interface Structure {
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

    /** Only if either {@link #hasMore}. */
    Object mergeWithMore(Object stored, Object written, List<Replacement> found);

    /**
     * @param found gains what the caller must give to its attempt's {@link Exchanges}
     * @throws WrongTypeException if something would be lost
     */
    default @Nullable Object merge(@Nullable Object stored, @Nullable Object written, List<Replacement> found) {
        if (written instanceof Partial partial) return complete(stored, partial, found);
        if (stored == null || written == null) return written;
        return hasMore(stored, Nulls.COUNT) || hasMore(written, Nulls.COUNT)
                ? mergeWithMore(stored, written, found)
                : written;
    }

    /** Only what holds records can be given in part. */
    default Object complete(@Nullable Object stored, Partial written, List<Replacement> found) {
        throw new AssertionError(this);
    }

    /** Whether it has data, in a component that is not retired, which the write would not replace. */
    default boolean hasLeftOut(Object stored, Partial written) {
        throw new AssertionError(this);
    }

    /**
     * Whether a value is as its writer expects. A record that was read is compared as a whole, and any other only in what it gives.
     *
     * @param sight {@code WHOLE} within a record that was read
     */
    default boolean matches(@Nullable Object stored, @Nullable Object expected, Sight sight) {
        return stored == null || expected == null ? stored == expected : matchesValue(stored, expected, sight);
    }

    default boolean matchesValue(Object stored, Object expected, Sight sight) {
        return look(stored, sight).equals(look(expected, sight));
    }

    /** A {@link Partial} looks like nothing else. */
    default @Nullable Object lookOrNull(@Nullable Object plain, Sight sight) {
        return plain == null || plain instanceof Partial ? plain : look(plain, sight);
    }

    /** The look of a component, by the names that lead to it, or null if there is none. The value may be a {@link Partial} that gives it. */
    default @Nullable Object lookAt(@Nullable Object value, List<String> path) {
        return path.isEmpty() ? lookOrNull(value, Sight.KNOWN) : null;
    }

    default boolean looksSame(@Nullable Object one, @Nullable Object other, Sight sight) {
        return Objects.equals(lookOrNull(one, sight), lookOrNull(other, sight));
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

    /** Whether a merge has given the written value anything but nulls. */
    static boolean hasInherited(@Nullable Object merged, @Nullable Object written) {
        if (merged == written) return false;
        if (!(merged instanceof List<?> all && written instanceof List<?> own)) return !Objects.equals(merged, written);
        return IntStream.range(0, all.size())
                .anyMatch(at -> hasInherited(all.get(at), at < own.size() ? own.get(at) : null));
    }

    /** A value that a program reads whole or not at all. */
    interface Whole extends Structure {
        @Override
        default boolean hasMore(@Nullable Object stored, Nulls nulls) {
            return false;
        }

        @Override
        default boolean mayHaveMore() {
            return false;
        }

        @Override
        default Object look(Object plain, Sight sight) {
            return lookOfAny(plain);
        }

        @Override
        default Object mergeWithMore(Object stored, Object written, List<Replacement> found) {
            return written;
        }
    }

    enum Plain implements Whole {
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
        }
    }

    /** A number that a newer program may have widened. */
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
        public Object mergeWithMore(Object stored, Object written, List<Replacement> found) {
            if (round.apply(stored).equals(written)) return stored;
            if (looksSame(stored, written, Sight.KNOWN) && !stored.equals(written))
                found.add(Replacement.ofPart("number"));
            return written;
        }
    }
}

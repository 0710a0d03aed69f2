package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.WrongTypeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A value that a tool has given, and that is not plain yet, since it depends on the value that it replaces. It is a record that leaves
 * components out or does not say which record it is, or a collection that holds such a one. A {@link Structure} completes it.
 *
 * <ol>
 *   <li>A record with no name is of the record that it replaces, if it is plainly a part of one.
 *   <li>One that names another record inherits nothing. If it is not whole, it may be meant as a change, so it must drop no data.
 *   <li>If its writer says what it knows, that decides instead, as a program's classes do.
 *   <li>One with components that its writer only carries along is a record that was read. See {@link Replacement}.
 * </ol>
 */
final class Partial {
    /** Takes the place of a component's value. */
    static final Object LEFT_OUT = new Object();

    /** Each is plain, or partial, or left out. */
    final List<?> parts;

    private final @Nullable KnownRecord record;
    private final Naming naming;
    private final UnaryOperator<List<?>> finish;

    /** See {@link Lookalikes#addWritten}. */
    final long readAt;

    /** For an element that its writer has read: the value that it was then. */
    final @Nullable Object asRead;

    private Partial(List<?> parts, @Nullable KnownRecord record, Naming naming, UnaryOperator<List<?>> finish) {
        this(parts, record, naming, finish, Lookalikes.NOT_READ, null);
    }

    private Partial(
            List<?> parts,
            @Nullable KnownRecord record,
            Naming naming,
            UnaryOperator<List<?>> finish,
            long readAt,
            @Nullable Object asRead) {
        this.readAt = readAt;
        this.asRead = asRead;
        this.parts = parts;
        this.record = record;
        this.naming = naming;
        this.finish = finish;
    }

    static Partial ofRecord(KnownRecord record, Naming naming, List<?> parts) {
        return new Partial(parts, record, naming, UnaryOperator.identity());
    }

    /** @param finish brings it to its stored form, once its elements are complete */
    static Partial ofCollection(List<?> parts, UnaryOperator<List<?>> finish) {
        return new Partial(parts, null, Naming.NAMED, finish);
    }

    static boolean isAmong(List<?> parts) {
        for (Object part : parts) if (part == LEFT_OUT || part instanceof Partial) return true;
        return false;
    }

    static List<?> partsOf(Object list) {
        return list instanceof Partial partial ? partial.parts : (List<?>) list;
    }

    KnownRecord record() {
        return requireNonNull(record);
    }

    boolean isRecord() {
        return record != null;
    }

    Partial read(long at, @Nullable Object as) {
        return new Partial(parts, record, naming, finish, at, as);
    }

    /** Something that is equal for two parts of values if they leave out the same, and carry the same along. It is null for a whole one. */
    static @Nullable Object omissionsOf(@Nullable Object part) {
        if (!(part instanceof Partial partial)) return part == LEFT_OUT ? part : null;
        List<@Nullable Object> all = new ArrayList<>();
        for (Object each : partial.parts) all.add(omissionsOf(each));
        if (!partial.isRecord()) return all;
        for (String name : partial.naming.carried()) {
            int at = requireNonNull(partial.record().member(name)).position();
            all.set(at, Structure.lookOfAny(Collections.singletonList(partial.parts.get(at))));
        }
        return List.of(partial.record().name(), partial.naming, all);
    }

    boolean isNamed() {
        return naming.isNamed();
    }

    boolean carriesAny() {
        return !naming.carried().isEmpty();
    }

    /** Whether a value of the same record has something else in a component that this only carries along. It ends where its writers' did. */
    boolean carriesOver(List<?> stored) {
        for (String name : naming.carried()) {
            KnownRecord.Member member = requireNonNull(record().member(name));
            Object given = parts.get(member.position());
            if (!member.isRetired()
                    && member.position() < stored.size()
                    && !member.structure().matches(member.plainIn(stored), given, Structure.Sight.WHOLE)) return true;
        }
        return false;
    }

    /** Without what its writer only carries along, at any depth. */
    Partial asSeen() {
        List<@Nullable Object> seen = new ArrayList<>(parts.size());
        for (Object part : parts) seen.add(part instanceof Partial inner ? inner.asSeen() : part);
        for (String name : naming.carried())
            seen.set(requireNonNull(record().member(name)).position(), LEFT_OUT);
        return new Partial(seen, record, naming, finish);
    }

    List<?> finish(List<?> completed) {
        return finish.apply(completed);
    }

    /** Whether it, or any record within it, leaves out a component that is not retired. */
    boolean lacksComponents() {
        for (int at = 0; at < parts.size(); at++) {
            if (parts.get(at) instanceof Partial inner && inner.lacksComponents()) return true;
            if (parts.get(at) == LEFT_OUT && !record().members().get(at).isRetired()) return true;
        }
        return false;
    }

    /** Null unless it is of that record, or has no name and gives only components which that has too. */
    @Nullable
    Partial as(KnownRecord other) {
        if (other.name().equals(record().name())) return this;
        // One with all that its record first had may be a whole one, from an export that is older than the other
        // record.
        if (isNamed() || parts.stream().limit(record().original()).noneMatch(part -> part == LEFT_OUT)) return null;
        List<@Nullable Object> moved = new ArrayList<>(Collections.nCopies(other.size(), LEFT_OUT));
        for (KnownRecord.Member own : record().members()) {
            if (parts.get(own.position()) == LEFT_OUT) continue;
            KnownRecord.Member its = other.member(own.name());
            if (its == null || !own.fitsIn(its)) return null;
            moved.set(its.position(), parts.get(own.position()));
        }
        return ofRecord(other, Naming.NAMED, moved);
    }

    /** What is to take the place of a value of another record: this as one of that record, or else this itself. */
    Partial inPlaceOf(KnownRecord other, List<?> stored) {
        Partial same = as(other);
        if (same != null) return same;
        if (!isNamed())
            throw new WrongTypeException("it holds a " + other.name() + ", and this value, which does not say"
                    + " which record it is, may be a " + record().name() + ". Give its \"@type\"");
        if (!wouldDrop(other, stored)) return this;
        if (naming.known() != null)
            throw Structure.wouldLose("it holds a " + other.name() + " with more than this program knows of");
        throw new WrongTypeException("it holds a " + other.name() + ", whose components a " + record().name()
                + " can't keep, so this write would lose them. To change the record, give all of the new one's"
                + " components");
    }

    /** Whether a value of another record has data that the writer may not have meant to replace. */
    boolean wouldDrop(KnownRecord other, List<?> stored) {
        Map<String, Set<String>> known = naming.known();
        if (known != null && !known.containsKey(other.name())) return true;
        if (known == null && !lacksComponents()) return false;
        for (KnownRecord.Member member : other.members()) {
            boolean isMeant = known != null
                    ? requireNonNull(known.get(other.name())).contains(member.name())
                    : givesAllOf(member.name());
            if (!isMeant && member.hasDataIn(stored)) return true;
        }
        return false;
    }

    private boolean givesAllOf(String component) {
        KnownRecord.Member own = record().member(component);
        Object given = own == null ? LEFT_OUT : parts.get(own.position());
        return given != LEFT_OUT && !(given instanceof Partial inner && inner.lacksComponents());
    }
}

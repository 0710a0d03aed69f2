package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A place that may hold any of several records. One may take another's place only if its writer knows all that the other has.
 *
 * @param records those that the writer knows of
 */
record Choice(HeapType place, Map<String, Components> records) implements Structure {
    private String nameOf(Object plain) {
        return place.recordIn((List<?>) plain);
    }

    private List<?> componentsOf(Object plain) {
        return place.componentsIn((List<?>) plain);
    }

    @Override
    public boolean hasMore(@Nullable Object stored, Nulls nulls) {
        if (stored == null) return false;
        Components record = records.get(nameOf(stored));
        return record == null || record.hasMore(componentsOf(stored), nulls);
    }

    @Override
    public Object look(Object plain, Sight sight) {
        Components record = records.get(nameOf(plain));
        return record == null
                ? Structure.lookOfAny(plain)
                : List.of(record.name(), record.look(componentsOf(plain), sight));
    }

    @Override
    public @Nullable Object lookAt(@Nullable Object value, List<String> path) {
        if (value == null || path.isEmpty()) return lookOrNull(value, Sight.KNOWN);
        Components record = value instanceof Partial given ? Components.of(given.record()) : records.get(nameOf(value));
        KnownRecord.Member member = record == null ? null : record.known().get().member(path.get(0));
        if (member == null) return null;
        List<?> components = value instanceof Partial given ? given.parts : componentsOf(value);
        return member.structure().lookAt(member.plainIn(components), path.subList(1, path.size()));
    }

    @Override
    public boolean matchesValue(Object stored, Object expected, Sight sight) {
        Components record = records.get(nameOf(stored));
        if (expected instanceof Partial partial) {
            Partial same = record == null ? null : partial.as(record.known().get());
            return same != null && Components.of(same.record()).matchesValue(componentsOf(stored), same.parts, sight);
        }
        if (!nameOf(stored).equals(nameOf(expected))) return false;
        return record == null
                ? look(stored, sight).equals(look(expected, sight))
                : record.matchesValue(componentsOf(stored), componentsOf(expected), sight);
    }

    @Override
    public Object mergeWithMore(Object stored, Object written, List<Replacement> found) {
        String name = nameOf(stored);
        Components record = records.get(name);
        if (record != null && name.equals(nameOf(written)))
            return place.nest(name, (List<?>) record.mergeWithMore(componentsOf(stored), componentsOf(written), found));
        if (hasMore(stored, Nulls.IGNORE)) throw hasMoreThanKnown(name);
        return written;
    }

    private static WrongTypeException hasMoreThanKnown(String record) {
        return Structure.wouldLose("it holds a " + record + " with more than this program knows of");
    }

    @Override
    public Object complete(@Nullable Object stored, Partial written, List<Replacement> found) {
        Partial next = written;
        List<?> before = List.of();
        if (stored != null) {
            String name = nameOf(stored);
            if (!name.equals(written.record().name())) {
                Components old = records.get(name);
                if (old == null || (written.isNamed() && hasMore(stored, Nulls.IGNORE))) throw hasMoreThanKnown(name);
                next = written.inPlaceOf(old.known().get(), componentsOf(stored));
            }
            if (name.equals(next.record().name())) before = componentsOf(stored);
        }
        return place.nest(next.record().name(), Components.of(next.record()).completeOver(before, next, found));
    }

    @Override
    public boolean hasLeftOut(Object stored, Partial written) {
        if (nameOf(stored).equals(written.record().name()))
            return Components.of(written.record()).hasLeftOut(componentsOf(stored), written);
        Components old = records.get(nameOf(stored));
        return old == null
                || !written.isNamed()
                || written.wouldDrop(old.known().get(), componentsOf(stored));
    }
}

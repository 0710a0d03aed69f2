package io.driftwood.client.typed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A nested record. What is known of it is looked up only when it is used, since a record may hold others of its own type. */
record Components(String name, Supplier<KnownRecord> known) implements Structure {
    static Components of(KnownRecord record) {
        return new Components(record.name(), () -> record);
    }

    @Override
    public boolean hasMore(@Nullable Object stored, Nulls nulls) {
        if (stored == null) return false;
        if (stored instanceof OtherRecord) return true;
        KnownRecord record = known.get();
        List<?> components = (List<?>) stored;
        for (KnownRecord.Member member : record.members()) {
            int at = member.position();
            if (at < components.size() && member.structure().hasMore(components.get(at), nulls)) return true;
        }
        if (nulls == Nulls.COUNT) return components.size() > record.size() || record.hasHiddenValues(components);
        return record.unknownIn(components).stream().anyMatch(Objects::nonNull);
    }

    @Override
    public Object withRecords(Object plain, InnerPath at, InnerPath.RecordVisitor visitor) {
        if (plain instanceof OtherRecord) return plain;
        return visitor.visit((List<?>) plain, at, components -> {
            List<@Nullable Object> visited = new ArrayList<>(components);
            for (KnownRecord.Member member : known.get().members()) {
                int position = member.position();
                Object part = position < visited.size() ? visited.get(position) : null;
                if (part != null && member.structure().mayHaveMore())
                    visited.set(position, member.structure().withRecords(part, at.component(position), visitor));
            }
            return visited;
        });
    }

    @Override
    public Object look(Object plain, Sight sight) {
        if (plain instanceof OtherRecord) return Map.entry(OtherRecord.class, Structure.lookOfAny(plain));
        List<?> components = (List<?>) plain;
        List<@Nullable Object> looks = new ArrayList<>();
        for (KnownRecord.Member member : known.get().members())
            looks.add(member.structure().lookOrNull(member.plainIn(components), sight));
        return sight == Sight.KNOWN ? looks : List.of(looks, lookOfRest(components));
    }

    private Object lookOfRest(List<?> components) {
        KnownRecord record = known.get();
        List<@Nullable Object> rest = new ArrayList<>();
        for (int at : record.hidden()) rest.add(at < components.size() ? components.get(at) : null);
        rest.addAll(record.unknownIn(components));
        return Structure.lookOfAny(rest);
    }

    @Override
    public boolean matchesValue(Object stored, Object expected, Sight outer) {
        if (stored instanceof OtherRecord) return false;
        List<?> old = (List<?>) stored;
        List<?> next = (List<?>) expected;
        Sight sight = expected instanceof Flattened record && record.wasRead() ? Sight.WHOLE : outer;
        for (KnownRecord.Member member : known.get().members()) {
            Object given = member.plainIn(next);
            if (given != Partial.LEFT_OUT && !member.structure().matches(member.plainIn(old), given, sight))
                return false;
        }
        // A tool may have read the declarations again for its value, and so give more than is known here.
        boolean comparesRest = sight == Sight.WHOLE || next.size() > known.get().size();
        return !comparesRest || lookOfRest(old).equals(lookOfRest(next));
    }

    @Override
    public Object mergeWithMore(Object stored, Object written) {
        if (stored instanceof OtherRecord other)
            throw Structure.wouldLose("it holds a " + other.get(0) + ", which this program has no place for");
        if (written instanceof Flattened record && record.wasRead()) {
            if (isStale((List<?>) stored, record))
                throw Structure.mayBeStale(known.get().label());
            if (Structure.hasInherited(over((List<?>) stored, record, false), record))
                throw Structure.wasReadWithLess(known.get().label());
            return written;
        }
        boolean keepsRetired = known.get().hasHiddenValues((List<?>) stored)
                && look(stored, Sight.KNOWN).equals(look(written, Sight.KNOWN));
        return over((List<?>) stored, (List<?>) written, keepsRetired);
    }

    /** A record within one that is put back answers for itself, when it is merged. */
    private boolean isStale(List<?> stored, Flattened written) {
        if (written.arrival() == Arrival.MOVED) return false;
        if (written.arrival() == Arrival.UNSURE)
            return (stored.size() > known.get().size() || hasMore(stored, Nulls.IGNORE))
                    && looksSame(stored, written, Sight.KNOWN)
                    && !looksSame(stored, written, Sight.WHOLE);
        List<?> added = known.get().unknownIn(stored);
        List<?> carried = known.get().unknownIn(written);
        int both = Math.min(added.size(), carried.size());
        return !Structure.lookOfAny(added.subList(0, both)).equals(Structure.lookOfAny(carried.subList(0, both)));
    }

    List<?> over(List<?> stored, List<?> written, boolean keepsRetired) {
        KnownRecord record = known.get();
        // A record grows only as far as the write gives, so that older programs find nothing new in it.
        int size = written.size();
        while (size > stored.size() && written.get(size - 1) == Partial.LEFT_OUT) size--;
        List<@Nullable Object> merged = new ArrayList<>(written.subList(0, size));
        for (KnownRecord.Member member : record.members()) {
            int at = member.position();
            if (at >= merged.size()) break;
            Object was = at < stored.size() ? stored.get(at) : member.empty();
            merged.set(
                    at,
                    merged.get(at) == Partial.LEFT_OUT
                            ? was
                            : member.structure().merge(was, merged.get(at)));
        }
        for (int at : record.hidden()) if (keepsRetired && at < stored.size()) merged.set(at, stored.get(at));
        merged.addAll(stored.subList(Math.min(merged.size(), stored.size()), stored.size()));
        return merged;
    }

    @Override
    public boolean hasLeftOut(Object stored, Partial written) {
        List<?> old = (List<?>) stored;
        if (written.carriesOver(old)) return true;
        for (KnownRecord.Member member : known.get().members()) {
            Object given = written.parts.get(member.position());
            Object was = member.isRetired() ? null : member.plainIn(old);
            if (was == null) continue;
            if (given == Partial.LEFT_OUT
                    ? member.hasDataIn(old)
                    : given instanceof Partial some && member.structure().hasLeftOut(was, some)) return true;
        }
        return false;
    }
}

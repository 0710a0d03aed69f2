package io.driftwood.client.typed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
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
        if (nulls == Nulls.COUNT && record.hasHiddenValues(components)) return true;
        return record.unknownIn(components).stream().anyMatch(added -> added != null || nulls == Nulls.COUNT);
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
    public Object mergeWithMore(Object stored, Object written, List<Replacement> found) {
        if (stored instanceof OtherRecord other)
            throw Structure.wouldLose("it holds a " + other.get(0) + ", which this program has no place for");
        if (written instanceof Flattened record && record.wasRead()) {
            List<?> old = (List<?>) stored;
            boolean overwrites = hasOtherAdded(old, record)
                    || Replacement.partsOverwrite(
                            within -> Structure.hasInherited(over(old, record, false, within), record));
            found.add(replacement(old, record, overwrites));
            return written;
        }
        boolean keepsRetired = known.get().hasHiddenValues((List<?>) stored)
                && look(stored, Sight.KNOWN).equals(look(written, Sight.KNOWN));
        return over((List<?>) stored, (List<?>) written, keepsRetired, found);
    }

    /** For a writer that has classes. */
    Replacement replacement(List<?> stored, List<?> read, boolean overwrites) {
        return replacement(stored, read, overwrites, () -> looksSame(stored, read, Sight.KNOWN));
    }

    private Replacement replacement(List<?> stored, List<?> read, boolean overwrites, BooleanSupplier looksSame) {
        return new Replacement(
                known.get().label(),
                overwrites,
                looksSame,
                () -> List.of(name, look(stored, Sight.WHOLE)),
                () -> List.of(name, look(read, Sight.WHOLE)));
    }

    /** For a writer that has none. If it carries components along, it has read the record. */
    List<?> completeOver(List<?> stored, Partial given, List<Replacement> found) {
        if (!given.carriesAny() || stored.isEmpty()) return over(stored, given.parts, false, found);
        List<List<?>> merged = new ArrayList<>(1);
        boolean overwrites = Replacement.partsOverwrite(within -> {
            merged.add(over(stored, given.parts, false, within));
            return given.carriesOver(stored);
        });
        List<?> completed = merged.isEmpty() ? over(List.of(), given.parts, false, new ArrayList<>()) : merged.get(0);
        found.add(replacement(stored, completed, overwrites, () -> looksLike(stored, given)));
        return completed;
    }

    /** Whether that writer can see no difference between the two. */
    boolean looksLike(List<?> stored, Partial given) {
        return matchesValue(stored, given.asSeen().parts, Sight.KNOWN);
    }

    private boolean hasOtherAdded(List<?> stored, List<?> read) {
        for (int at = known.get().size(); at < Math.min(stored.size(), read.size()); at++)
            if (!Plain.VALUE.looksSame(stored.get(at), read.get(at), Sight.WHOLE)) return true;
        return false;
    }

    List<?> over(List<?> stored, List<?> written, boolean keepsRetired, List<Replacement> found) {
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
                            : member.structure().merge(was, merged.get(at), found));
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

package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * For collections: elements of a set, and keys of a map, that differ only in components which an older program lacks. That program reads
 * one of them. A mark, such as {@code <Dock:2&Stop:1}, stands for the programs in which each of those records has at most so many components.
 */
public final class Lookalikes {
    private static final int MAX_VERSIONS_TRIED = 256;
    private static final String MARK = "<";

    /** How many components this program has of each record that may be within an element or a key. */
    private final Map<String, Integer> own = new TreeMap<>();

    /** An older program may declare second, which the registry does not show. */
    private final Map<String, Integer> oldest = new TreeMap<>();

    public Lookalikes(Schema schema, Class<?> type) {
        Set<List<?>> seen = new HashSet<>();
        ValueTypes.leavesOf(type)
                .filter(Class::isRecord)
                .forEach(leaf -> gather(new Structure.Components(leaf), false, seen));
        own.forEach((record, size) -> oldest.put(record, Math.min(1, size)));
        for (TypeRegistry.Entry entry : schema.registry()) if (entry.original() == 0) oldest.replace(entry.name(), 0);
    }

    private void gather(@Nullable Structure structure, boolean isInKey, Set<List<?>> seen) {
        if (structure instanceof Structure.Components record && seen.add(List.of(record, isInKey))) {
            RecordShape shape = RecordShape.of(record.type());
            if (isInKey) own.put(RecordShape.nameOf(record.type()), shape.declarations.size());
            for (RecordShape.Member member : shape.members) gather(member.type().structure(), isInKey, seen);
        } else if (structure instanceof Structure.Choice choice) {
            for (Class<?> leaf : choice.records().values()) gather(new Structure.Components(leaf), isInKey, seen);
        } else if (structure instanceof Structure.Entries entries) {
            gather(entries.keys(), isInKey || !entries.isList(), seen);
            gather(entries.values(), isInKey, seen);
        }
    }

    /** False if the type has no record in any set or key. */
    public boolean arePossible() {
        return !own.isEmpty();
    }

    /** It may lack one of the records altogether, if that came with another set. */
    public boolean standsForThisProgram(String mark) {
        if (!mark.startsWith(MARK)) return false;
        boolean hasAny = false;
        for (String part : mark.substring(MARK.length()).split("&", -1)) {
            String[] halves = part.split(":", -1);
            Integer size = own.get(halves[0]);
            if (size != null && size > Integer.parseInt(halves[1])) return false;
            hasAny |= size != null;
        }
        return hasAny;
    }

    /**
     * The marks for the programs whose reading of the value matters. It begins with the oldest version that there can be. Only a component of a record
     * within the lookalikes could tell them apart, so it goes on to the versions that have one more of those.
     *
     * @param known marks that need not be given again
     * @param matters is offered the value with only the elements that such a program reads
     */
    public <T> Set<String> marksFor(
            StoredRecord value, Class<T> type, Set<String> known, Predicate<Supplier<T>> matters) {
        if (!arePossible()) return Set.of();
        Set<String> ofAll = marksOfAllOlder();
        ofAll.removeAll(known);
        if (ofAll.isEmpty()) return Set.of();
        Class<?> record = value.as(type).getClass();
        List<?> whole = value.ownPlain();
        Set<String> marks = new HashSet<>();
        Set<Map<String, Integer>> met = new HashSet<>();
        for (Queue<Map<String, Integer>> untried = new ArrayDeque<>(List.of(oldest)); !untried.isEmpty(); ) {
            if (met.size() > MAX_VERSIONS_TRIED) return ofAll;
            OlderReading reading = new OlderReading(untried.remove(), new TreeSet<>());
            List<?> fewer = (List<?>) requireNonNull(reading.thin(new Structure.Components(record), whole));
            reading.inLookalikes.removeIf(name -> reading.sizeOf(name) >= requireNonNull(own.get(name)));
            if (reading.inLookalikes.isEmpty()) continue;
            if (!known.contains(reading.mark())
                    && matters.test(() -> type.cast(RecordShape.of(record).construct(fewer))))
                marks.add(reading.mark());
            for (String name : reading.inLookalikes) {
                Map<String, Integer> next = new HashMap<>(reading.sizes);
                next.merge(name, 1, Integer::sum);
                if (met.add(next)) untried.add(next);
            }
        }
        return marks;
    }

    private Set<String> marksOfAllOlder() {
        Set<String> marks = new HashSet<>();
        own.forEach((record, size) -> marks.add(MARK + record + ":" + (size - 1)));
        return marks;
    }

    /**
     * One value, as a program whose records have these sizes reads it.
     *
     * @param inLookalikes gathers the records that it sees within the elements that it takes for others
     */
    private record OlderReading(Map<String, Integer> sizes, Set<String> inLookalikes) {
        int sizeOf(String record) {
            return requireNonNull(sizes.get(record));
        }

        String mark() {
            return inLookalikes.stream()
                    .map(name -> name + ":" + sizeOf(name))
                    .collect(Collectors.joining("&", MARK, ""));
        }

        /** Leaves out elements, but no components, since it is this program's constructors that will be given the result. */
        @Nullable
        Object thin(Structure structure, @Nullable Object plain) {
            if (!structure.mayHaveMore() || !(plain instanceof List<?> stored) || plain instanceof OtherRecord)
                return plain;
            List<@Nullable Object> parts = new ArrayList<>(stored);
            if (structure instanceof Structure.Components record) {
                for (RecordShape.Member member : RecordShape.of(record.type()).members) {
                    int at = member.position();
                    if (at < parts.size()) parts.set(at, thin(member.type().structure(), parts.get(at)));
                }
            } else if (structure instanceof Structure.Choice choice) {
                Structure chosen = choice.componentsOf(parts);
                if (chosen != null) parts.set(1, thin(chosen, parts.get(1)));
            } else if (structure instanceof Structure.Entries entries) {
                for (int i = 0; i < parts.size(); i++) parts.set(i, thin(entries.at(i), parts.get(i)));
                if (!entries.isList()) return withoutLookalikes(entries, parts);
            }
            return parts;
        }

        /** As in reading, the first key stays, with the last value. */
        private List<?> withoutLookalikes(Structure.Entries entries, List<?> parts) {
            Map<@Nullable Object, List<@Nullable Object>> byLook = new LinkedHashMap<>();
            for (List<?> entry : entries.entriesOf(parts)) {
                Set<String> within = new HashSet<>();
                List<@Nullable Object> first =
                        byLook.putIfAbsent(look(entries.keys(), entry.get(0), within), new ArrayList<>(entry));
                if (first == null) continue;
                inLookalikes.addAll(within);
                if (entries.values() != null) first.set(1, entry.get(1));
            }
            List<@Nullable Object> left = new ArrayList<>();
            byLook.values().forEach(left::addAll);
            return left;
        }

        private @Nullable Object look(Structure structure, @Nullable Object plain, Set<String> within) {
            if (plain == null) return null;
            if (!(plain instanceof List<?> parts) || plain instanceof OtherRecord)
                return structure.look(plain, Structure.Sight.KNOWN);
            List<@Nullable Object> looks = new ArrayList<>();
            if (structure instanceof Structure.Components record) {
                String name = RecordShape.nameOf(record.type());
                within.add(name);
                looks.add(name);
                for (RecordShape.Member member : RecordShape.of(record.type()).members)
                    if (member.position() < sizeOf(name))
                        looks.add(look(member.type().structure(), member.plainIn(parts), within));
                return looks;
            }
            if (structure instanceof Structure.Entries entries) {
                for (int i = 0; i < parts.size(); i++) looks.add(look(entries.at(i), parts.get(i), within));
                return entries.isList() ? looks : new HashSet<>(entries.entriesOf(looks));
            }
            Structure chosen = structure instanceof Structure.Choice choice ? choice.componentsOf(parts) : null;
            return chosen == null ? structure.look(plain, Structure.Sight.KNOWN) : look(chosen, parts.get(1), within);
        }
    }
}

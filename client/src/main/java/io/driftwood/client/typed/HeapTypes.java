package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** For tools: one reading of all that programs have declared, by which records are read and written with none of their classes. */
public final class HeapTypes {
    private final Map<Integer, Declared> byNumber = new HashMap<>();
    private final Map<String, Declared> byName = new LinkedHashMap<>();
    private final Map<String, Set<String>> alternatives = new HashMap<>();
    private final Map<String, Set<String>> recordsByPlace = new ConcurrentHashMap<>();
    final List<TypeRegistry.Entry> entries;
    final PlainStructures structures = new PlainStructures(this);

    /**
     * A record, with every component that any program has declared.
     *
     * @param original how many of them all its objects have
     * @param hasOtherNumbers see {@link TypeLines}
     * @param types each as wide as any program is known to have declared it
     * @param retired the positions that some program has retired
     */
    public record Declared(
            int number,
            String name,
            boolean isImmutable,
            int original,
            boolean hasOtherNumbers,
            List<Component> components,
            List<HeapType> types,
            Set<Integer> retired) {
        /** -1 if it has none. */
        public int positionOf(String component) {
            for (int at = 0; at < components.size(); at++)
                if (components.get(at).name().equals(component)) return at;
            return -1;
        }

        /** Whether the object has fields that were declared after this reading. */
        public boolean isExceededBy(View object) {
            int refs = 0;
            int longs = 0;
            int bytes = 0;
            for (Component each : components) {
                refs = Math.max(refs, each.refField() + 1);
                longs = Math.max(longs, each.longField() + 1);
                bytes = Math.max(bytes, each.bytesField() + 1);
            }
            return object.refCount() > refs || object.longCount() > longs || object.bytesCount() > bytes;
        }

        /** How many of its components the object has fields for. Its writers knew of no more. */
        int countIn(View object) {
            int count = components.size();
            while (count > 0 && !components.get(count - 1).isIn(object)) count--;
            return count;
        }

        /** What to read along with one of its objects. */
        public ReadPath path() {
            ReadPath path = isImmutable ? ReadPath.NONE.immutable() : ReadPath.NONE;
            for (Component each : components) if (takesList(each)) path = path.and(each.refField(), Lists.ALONE);
            return path;
        }

        /** The plain values of an object's components. It asks for the lists of handles that did not come with it. */
        public CompletableFuture<List<?>> valuesIn(
                View object, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
            return StoredFields.of(object).asPlain(components, read);
        }

        private static boolean takesList(Component component) {
            return Kind.of(component.type()).takesList();
        }
    }

    private HeapTypes(List<TypeRegistry.Entry> entries) {
        this.entries = entries;
        TypeNotes notes = new TypeNotes(entries);
        int number = TypeRegistry.FIRST_NUMBER - 1;
        for (TypeRegistry.Entry entry : entries) {
            number++;
            if (entry.isSkipped()) continue;
            if (entry.isEnum()) {
                String name = entry.name().substring(TypeRegistry.Entry.ENUM.length());
                alternatives
                        .computeIfAbsent(name, same -> new LinkedHashSet<>())
                        .addAll(entry.constants());
                continue;
            }
            List<Component> components = Component.layOut(entry.fields());
            Declared record = new Declared(
                    number,
                    entry.name(),
                    entry.isImmutable(),
                    entry.original(),
                    TypeLines.linesOf(entries, entry.name()).length > 1,
                    components,
                    notes.typesOf(entry.name(), components),
                    IntStream.range(0, components.size())
                            .filter(at -> notes.isRetired(entry.name(), components.get(at)))
                            .boxed()
                            .collect(Collectors.toUnmodifiableSet()));
            byNumber.put(number, record);
            byName.merge(
                    record.name, record, (old, next) -> old.components.size() > next.components.size() ? old : next);
        }
    }

    public static HeapTypes read(Scope scope) {
        return new HeapTypes(TypeRegistry.read(scope));
    }

    static CompletableFuture<HeapTypes> readAsync(Scope scope) {
        return TypeRegistry.readAsync(scope).thenApply(HeapTypes::new);
    }

    /** A view's, as if what its cluster has declared since had been there. Its objects read as older ones do. */
    public HeapTypes extendedBy(HeapTypes later) {
        List<TypeRegistry.Entry> all = new ArrayList<>(entries);
        // By name, since a cluster that has gone back to snapshots may have other numbers.
        for (TypeRegistry.Entry line : later.entries) {
            if (line.isSkipped()) continue;
            if (entries.stream().noneMatch(own -> own.name().equals(line.name()))) all.add(line);
            else all.replaceAll(own -> line.extendsOrIs(own) ? line : own);
        }
        return new HeapTypes(all);
    }

    /** Whether nothing was declared between the two readings. */
    public boolean isSameAs(HeapTypes other) {
        return entries.equals(other.entries);
    }

    /**
     * Whether two objects are of one record, and hold equal values. A field that one lacks is an empty one, sets and maps may be in any
     * order, and handles are equal if they name one object. It is false if either has anything that was declared after this reading.
     *
     * @param readOne blocks, for a list of handles that did not come with the first object. The two may be of different views
     */
    public boolean holdEqualValues(
            View one, BiFunction<Ref, ReadPath, View> readOne, View other, BiFunction<Ref, ReadPath, View> readOther) {
        Declared record = numbered(one.type());
        Declared its = numbered(other.type());
        if (record == null || its == null || !record.name.equals(its.name)) return false;
        if (record.isExceededBy(one) || its.isExceededBy(other)) return false;
        Components all = Components.of(structures.of(record.types.size() < its.types.size() ? its : record));
        List<?> ones = record.valuesIn(one, (list, path) -> completedFuture(readOne.apply(list, path)))
                .join();
        List<?> others = its.valuesIn(other, (list, path) -> completedFuture(readOther.apply(list, path)))
                .join();
        return all.matches(ones, others, Structure.Sight.WHOLE);
    }

    /** A collection's plain value as a program reads it. An earlier release's tools could store an element or a key twice. */
    public List<?> withoutRepeats(HeapType collection, List<?> plain) {
        return structures.withoutRepeats(collection, plain);
    }

    public @Nullable Declared numbered(int type) {
        return byNumber.get(type);
    }

    public @Nullable Declared named(String record) {
        return byName.get(record);
    }

    public Collection<Declared> records() {
        return byName.values();
    }

    /** An enum's constants. */
    public Set<String> constantsOf(String name) {
        return alternatives.getOrDefault(name, Set.of());
    }

    /** The records that may be where this type is declared. One that has been put in a sealed interface may have given way to any of that. */
    public Set<String> recordsFor(String place) {
        return recordsByPlace.computeIfAbsent(place, same -> {
            if (place.equals(HeapType.ANY)) return byName.keySet();
            Set<String> records = new LinkedHashSet<>(List.of(place));
            records.addAll(constantsOf(place));
            for (Set<String> sealed : alternatives.values())
                if (sealed.contains(place) && byName.keySet().containsAll(sealed)) records.addAll(sealed);
            records.retainAll(byName.keySet());
            return records;
        });
    }
}

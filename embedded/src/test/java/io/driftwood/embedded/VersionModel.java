package io.driftwood.embedded;

import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.HeapName;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of changing-types.md, over values that belong to no version. Such a value is a {@link Stored} record, a list, a map, a long, a
 * double, a string, a handle or null.
 */
final class VersionModel {
    /** @param components by their names in the heap. Those that no program has given it are left out */
    record Stored(String type, Map<String, @Nullable Object> components) {
        Stored with(String component, @Nullable Object value) {
            Map<String, @Nullable Object> changed = new HashMap<>(components);
            changed.put(component, value);
            return new Stored(type, changed);
        }
    }

    static final class Unreadable extends RuntimeException {}

    private final IdentityHashMap<Object, Stored> readFrom = new IdentityHashMap<>();

    /** Of the calls since these were cleared. The manual does not say whether a zero or a number's last digits are worth a refusal. */
    boolean mayRefuse;

    boolean mustRefuse;

    final ModelExchanges exchanges;
    private int readDepth;

    VersionModel(boolean isNewerFirst) {
        exchanges = new ModelExchanges(isNewerFirst);
    }

    void beginAttempt() {
        mayRefuse = false;
        mustRefuse = false;
        exchanges.beginAttempt();
    }

    /** The attempt has made all its calls. */
    void endAttempt() {
        if (!exchanges.onlyChangedPlaces()) expectRefusal();
    }

    void expectRefusal() {
        mayRefuse = true;
        mustRefuse = true;
    }

    /** What a program reads. Its records are newly constructed. */
    static @Nullable Object view(@Nullable Object stored, Type type) {
        Class<?> raw = rawOf(type);
        if (raw == Optional.class) return Optional.ofNullable(view(stored, contentOf(type)));
        if (raw == List.class || raw == Set.class) {
            Collection<@Nullable Object> all = raw == List.class ? new ArrayList<>() : new LinkedHashSet<>();
            if (stored instanceof List<?> list) for (Object each : list) all.add(view(each, contentOf(type)));
            return all;
        }
        if (raw == Map.class) {
            Map<Object, @Nullable Object> all = new LinkedHashMap<>();
            if (stored instanceof Map<?, ?> map) map.forEach((key, each) -> all.put(key, view(each, contentOf(type))));
            return all;
        }
        if (stored instanceof Stored record) {
            return construct(recordOf(raw, record).orElseThrow(Unreadable::new), part -> viewOf(record, part));
        }
        if (stored == null && !raw.isPrimitive()) return null;
        if (raw.isEnum())
            return Stream.of(raw.getEnumConstants())
                    .filter(constant -> nameOf((Enum<?>) constant).equals(stored))
                    .findAny()
                    .orElseThrow(Unreadable::new);
        return stored == null || stored instanceof Number ? number(stored == null ? 0L : (Number) stored, raw) : stored;
    }

    static @Nullable Object viewOf(Stored record, RecordComponent part) {
        Object ifMissing = part.getType() == String.class ? "" : null;
        return view(record.components.getOrDefault(Declaration.nameOf(part), ifMissing), part.getGenericType());
    }

    private static Object number(Number stored, Class<?> type) {
        if (type == float.class) return stored.floatValue();
        if (type == double.class) return stored.doubleValue();
        if (type == long.class || type == Long.class) return stored.longValue();
        if (stored.longValue() != stored.intValue()) throw new Unreadable();
        return stored.intValue();
    }

    static boolean isReadable(@Nullable Object stored, Type type) {
        try {
            view(stored, type);
            return true;
        } catch (Unreadable e) {
            return false;
        }
    }

    static boolean readsAs(@Nullable Object stored, Type type, @Nullable Object value) {
        return isReadable(stored, type) && Objects.equals(view(stored, type), value);
    }

    /** Notes where each record of a value was read from, and shows it with whether it is nested. */
    void noteRead(@Nullable Object value, @Nullable Object stored, boolean isNested, BiConsumer<Object, Boolean> each) {
        if (value instanceof Optional<?> optional) noteRead(optional.orElse(null), stored, true, each);
        if (value instanceof Map<?, ?> map && stored instanceof Map<?, ?> from)
            map.forEach((key, element) -> noteRead(element, from.get(key), true, each));
        if (value instanceof Collection<?> all && stored instanceof List<?> from)
            for (Object element : all)
                for (Object source : from)
                    if (element instanceof Record && readsAs(source, element.getClass(), element))
                        noteRead(element, source, true, each);
        if (value instanceof Record && stored instanceof Stored from) {
            readFrom.put(value, from);
            each.accept(value, isNested);
            for (RecordComponent part : value.getClass().getRecordComponents())
                noteRead(componentOf(part, value), from.components.get(Declaration.nameOf(part)), true, each);
        }
    }

    /** A new object or message, perhaps in the place of an old one. */
    Stored newObject(Object record, Class<?> type, @Nullable Stored old) {
        Stored made = writeRecord(record, type, old, true);
        Map<String, @Nullable Object> unknown = unknownIn(made, record.getClass());
        if (unknown.containsKey(TwoVersions.RETIRED)) return made.with(TwoVersions.RETIRED, 0L);
        // Added fields that are all empty are left out, but for those that the old object had.
        if (unknown.entrySet().stream().allMatch(each -> Objects.equals(each.getValue(), emptyOf(each.getKey()))))
            made.components.keySet().removeAll(unknown.keySet());
        if (old != null && old.type.equals(made.type))
            for (String name : unknownIn(old, record.getClass()).keySet())
                if (!made.components.containsKey(name)) made.components.put(name, emptyOf(name));
        return made;
    }

    /** Of a component that the newer program has added. */
    static @Nullable Object emptyOf(String component) {
        return switch (component) {
            case "owes", TwoVersions.RETIRED -> 0L;
            case "note" -> "";
            case "marks" -> List.of();
            default -> null;
        };
    }

    /** What is stored once a value has replaced another. No two elements of a collection of records may look alike. */
    @Nullable
    Object write(@Nullable Object value, Type type, @Nullable Object old) {
        if (value instanceof Optional<?> optional) return write(optional.orElse(null), contentOf(type), old);
        if (value instanceof Record) return writeRecord(value, rawOf(type), (Stored) old, false);
        if (value instanceof Collection<?> all)
            return writeElements(all, contentOf(type), old == null ? List.of() : (List<?>) old);
        if (value instanceof Map<?, ?> map)
            return writeEntries(map, contentOf(type), old == null ? Map.of() : (Map<?, ?>) old);
        if (value instanceof Float number) return readsAs(old, type, number) ? old : (Object) number.doubleValue();
        if (value instanceof Integer number) return number.longValue();
        return value instanceof Enum<?> constant ? nameOf(constant) : value;
    }

    private Stored writeRecord(Object record, Class<?> type, @Nullable Stored replaced, boolean isObject) {
        String name = Declaration.nameOf(record.getClass());
        Stored old = replaced != null && replaced.type.equals(name) ? replaced : new Stored(name, Map.of());
        if (old != replaced) refuseToLose(replaced, type);
        Stored source = readFrom.get(record);
        if (source != null) {
            if (readDepth++ == 0 && old == replaced) replace(old, source, record.getClass(), type, isObject);
            else refuseToWipe(old, source, type);
            old = source;
        }
        Map<String, @Nullable Object> components = unknownIn(old, record.getClass());
        if (!readsAs(old, type, record)) components.remove(TwoVersions.RETIRED);
        for (RecordComponent part : record.getClass().getRecordComponents()) {
            String inHeap = Declaration.nameOf(part);
            components.put(inHeap, write(componentOf(part, record), part.getGenericType(), old.components.get(inHeap)));
        }
        if (source != null) readDepth--;
        return new Stored(name, components);
    }

    /** What a record that was read would wipe is refused only if it does not change places with that. */
    private void replace(Stored old, Stored read, Class<?> record, Type type, boolean isObject) {
        boolean mightRefuse = mayRefuse;
        boolean hadToRefuse = mustRefuse;
        mayRefuse = false;
        mustRefuse = false;
        refuseToWipe(old, read, type);
        boolean isAllowed = exchanges.replace(old, read, record, isObject, mustRefuse);
        mayRefuse = mightRefuse || (mayRefuse && !mustRefuse && !exchanges.overwrites(old, read, record, isObject));
        mustRefuse = hadToRefuse;
        if (!isAllowed) expectRefusal();
    }

    private List<?> writeElements(Collection<?> elements, Type type, List<?> old) {
        List<@Nullable Object> dropped = new ArrayList<>(old);
        List<@Nullable Object> stored = new ArrayList<>();
        for (Object element : elements) {
            int same = 0;
            while (same < dropped.size() && !readsAs(dropped.get(same), type, element)) same++;
            stored.add(write(element, type, same < dropped.size() ? dropped.remove(same) : null));
        }
        if (stored.size() > old.size() - dropped.size()) for (Object each : dropped) refuseToLose(each, type);
        return stored;
    }

    private Map<?, ?> writeEntries(Map<?, ?> entries, Type type, Map<?, ?> old) {
        Map<Object, @Nullable Object> stored = new LinkedHashMap<>();
        entries.forEach((key, value) -> stored.put(key, write(value, type, old.get(key))));
        if (!old.keySet().containsAll(stored.keySet()))
            for (Object key : old.keySet()) if (!stored.containsKey(key)) refuseToLose(old.get(key), type);
        return stored;
    }

    /** What was read must have its own value for all the newer data that it replaces. */
    private void refuseToWipe(@Nullable Object replaced, @Nullable Object read, Type type) {
        if (replaced == null || read == null || replaced.equals(read)) return;
        if (rawOf(type) == Optional.class) refuseToWipe(replaced, read, contentOf(type));
        else if (replaced instanceof Stored old && read instanceof Stored own) refuseToWipeRecord(old, own, type);
        else if (type == float.class) mayRefuse |= readsAs(replaced, type, view(read, type));
        else if (read instanceof List || read instanceof Map) {
            Object value = view(read, type);
            noteRead(value, read, true, (record, isNested) -> {});
            write(value, type, replaced);
        }
    }

    private void refuseToWipeRecord(Stored replaced, Stored read, Type type) {
        if (!replaced.type.equals(read.type)) {
            refuseToLose(replaced, type);
            return;
        }
        Class<?> known = recordOf(rawOf(type), read).orElseThrow();
        Set<String> own = unknownIn(read, known).keySet();
        own.remove(TwoVersions.RETIRED);
        unknownIn(replaced, known).forEach((name, value) -> {
            if (name.equals(TwoVersions.RETIRED)) return;
            Object given = read.components.get(name);
            // An object's empty field may be one that nobody has set, or one that came when a later one was set.
            mayRefuse |= isEmpty(given) && !(own.contains(name) && Objects.equals(given, value));
            if (own.isEmpty() && !isEmpty(value)) expectRefusal();
        });
        for (RecordComponent part : known.getRecordComponents()) {
            String name = Declaration.nameOf(part);
            refuseToWipe(replaced.components.get(name), read.components.get(name), part.getGenericType());
        }
    }

    private static boolean isEmpty(@Nullable Object value) {
        return Arrays.asList(null, 0L, "", List.of()).contains(value);
    }

    private void refuseToLose(@Nullable Object stored, Type type) {
        if (type == float.class && stored instanceof Double number) mayRefuse |= (double) number.floatValue() != number;
        if (!(stored instanceof Stored record)) return;
        Class<?> known = recordOf(rawOf(type), record).orElse(null);
        if (known == null) {
            expectRefusal();
            return;
        }
        unknownIn(record, known).forEach((name, value) -> {
            if (name.equals(TwoVersions.RETIRED)) return;
            mayRefuse = true;
            if (!isEmpty(value)) expectRefusal();
        });
        for (RecordComponent part : known.getRecordComponents())
            refuseToLose(record.components.get(Declaration.nameOf(part)), part.getGenericType());
    }

    static Map<String, @Nullable Object> unknownIn(Stored stored, Class<?> record) {
        Map<String, @Nullable Object> unknown = new HashMap<>(stored.components);
        for (RecordComponent part : record.getRecordComponents()) unknown.remove(Declaration.nameOf(part));
        return unknown;
    }

    static Optional<Class<?>> recordOf(Class<?> type, Stored stored) {
        return recordsOf(type).stream()
                .filter(each -> Declaration.nameOf(each).equals(stored.type))
                .findAny();
    }

    static List<Class<?>> recordsOf(Class<?> type) {
        return type.isSealed() ? List.of(type.getPermittedSubclasses()) : List.of(type);
    }

    static Class<?> rawOf(Type type) {
        return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }

    /** Of a map, that of its values. */
    static Type contentOf(Type type) {
        Type[] arguments = ((ParameterizedType) type).getActualTypeArguments();
        return arguments[arguments.length - 1];
    }

    private static String nameOf(Enum<?> constant) {
        try {
            HeapName name =
                    constant.getDeclaringClass().getField(constant.name()).getAnnotation(HeapName.class);
            return name == null ? constant.name() : name.value();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(constant.name(), e);
        }
    }

    static @Nullable Object componentOf(RecordComponent part, Object record) {
        try {
            return part.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(part.getName(), e);
        }
    }

    static Object construct(Class<?> record, Function<RecordComponent, @Nullable Object> values) {
        try {
            return record.getDeclaredConstructors()[0].newInstance(
                    Stream.of(record.getRecordComponents()).map(values).toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(record.getName(), e);
        }
    }
}

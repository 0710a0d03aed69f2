package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a record of one class that was read from one that the program constructed, since only the second inherits from a value that it
 * replaces.
 *
 * <p>That takes a weak reference, which can be larger than the record, and lengthens a pause of the JVM. Even a program with one version
 * needs them all, since a newer one may come between a reading and the write. An object of only numbers and handles is remembered by its
 * first handle instead.
 */
final class ReadRecords {
    /** Of a record that is too small to matter if its handle outlives it. It is no accessor, since that may be the application's code. */
    private static final ClassValue<Optional<Field>> FIRST_HANDLE = new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
            List<Field> others = Stream.of(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers())
                            && !field.getType().isPrimitive())
                    .toList();
            boolean areHandles =
                    others.stream().allMatch(field -> field.getType() == Handle.class || field.getType() == Ref.class);
            return others.stream().findFirst().filter(first -> areHandles && first.trySetAccessible());
        }
    };

    /** Several, so that threads seldom share one. Each is guarded by itself. */
    private final List<WeakRecords> stripes =
            Stream.generate(WeakRecords::new).limit(8).toList();

    private final WeakTable<AddedFields.Known> longerObjects = new WeakTable<>();

    /** Its object had more fields than this program gives one. If those were empty, a newer program has left them so. */
    void addLonger(Object record, AddedFields.Known fields) {
        longerObjects.sweep();
        longerObjects.put(record, fields);
    }

    AddedFields.@Nullable Known fieldsIfLonger(Object record) {
        return longerObjects.get(record);
    }

    /** Not for a nested record. Its {@link Origin} has the very same handles, and must not lead to it. */
    void addObject(Object record) {
        Ref handle = firstHandleOf(record);
        if (handle == null || !handle.tieTo(record)) add(record);
    }

    private static @Nullable Ref firstHandleOf(Object record) {
        Field field = FIRST_HANDLE.get(record.getClass()).orElse(null);
        try {
            Object value = field == null ? null : field.get(record);
            return value instanceof Handle<?> handle ? handle.ref() : (Ref) value;
        } catch (IllegalAccessException e) {
            throw new LinkageError("it was made accessible", e);
        }
    }

    void add(Object record) {
        WeakRecords own = stripes.get(Math.floorMod(System.identityHashCode(Thread.currentThread()), stripes.size()));
        synchronized (own) {
            own.add(record);
        }
    }

    void addCopy(Object original, Object copy) {
        AddedFields.Known fields = fieldsIfLonger(original);
        if (fields != null) addLonger(copy, fields);
        else if (has(original)) add(copy);
    }

    boolean has(Object record) {
        Ref handle = firstHandleOf(record);
        if ((handle != null && handle.isTiedTo(record)) || fieldsIfLonger(record) != null) return true;
        for (WeakRecords stripe : stripes) {
            synchronized (stripe) {
                if (stripe.has(record)) return true;
            }
        }
        return false;
    }
}

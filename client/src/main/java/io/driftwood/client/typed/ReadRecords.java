package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a record that was read from one that the program constructed, since only the second inherits from a value that it replaces.
 *
 * <p>Every record that is read is here, weakly. It will not do to keep only those of a type that has grown: a newer program may come
 * between the reading and the write. Most records are never asked about, so they go into the table only when one is.
 *
 * <p>Each weak reference lengthens a pause of the JVM. So an object of only numbers and handles is remembered by its first handle instead.
 */
final class ReadRecords {
    /** Several, so that threads seldom share one. Each is guarded by itself. */
    private static final List<Queue<WeakReference<Object>>> LATEST = Stream.<Queue<WeakReference<Object>>>generate(
                    ArrayDeque::new)
            .limit(16)
            .toList();

    private static final WeakTable<Boolean> EARLIER = new WeakTable<>();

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

    private ReadRecords() {}

    /** Not for a nested record. Its {@link Origin} has the very same handles, and must not lead to it. */
    static void addObject(Object record) {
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

    static void add(Object record) {
        Queue<WeakReference<Object>> latest =
                LATEST.get(Math.floorMod(System.identityHashCode(Thread.currentThread()), LATEST.size()));
        synchronized (latest) {
            // The first that is still alive goes to the back, so that it does not shield those behind it.
            WeakReference<Object> oldest = latest.poll();
            while (oldest != null && oldest.refersTo(null)) oldest = latest.poll();
            if (oldest != null) latest.add(oldest);
            latest.add(new WeakReference<>(record));
        }
    }

    static boolean has(Object record) {
        Ref handle = firstHandleOf(record);
        if (handle != null && handle.isTiedTo(record)) return true;
        for (Queue<WeakReference<Object>> latest : LATEST) {
            synchronized (latest) {
                while (!latest.isEmpty()) {
                    Object alive = latest.remove().get();
                    if (alive != null) EARLIER.put(alive, true);
                }
            }
        }
        return EARLIER.get(record) != null;
    }
}

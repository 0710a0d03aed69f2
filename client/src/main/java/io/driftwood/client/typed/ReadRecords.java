package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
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
    /**
     * {@code Object -> Object}. Null unless the record is too small to matter if its handle outlives it. It is no accessor, since that may be
     * the application's code.
     */
    private final @Nullable MethodHandle firstHandle;

    /** Several, so that threads seldom share one. Each is guarded by itself. */
    private final List<WeakRecords> stripes =
            Stream.generate(WeakRecords::new).limit(8).toList();

    ReadRecords(Class<?> type) throws IllegalAccessException {
        List<Field> others = Stream.of(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers())
                        && !field.getType().isPrimitive())
                .toList();
        boolean areHandles =
                others.stream().allMatch(field -> field.getType() == Handle.class || field.getType() == Ref.class);
        firstHandle = areHandles && !others.isEmpty() && others.get(0).trySetAccessible()
                ? MethodHandles.lookup().unreflectGetter(others.get(0)).asType(MethodType.genericMethodType(1))
                : null;
    }

    /**
     * {@code record -> record}, which adds it on the way. Not for a nested record: its {@link Origin} has the very same handles, and must not
     * lead to it.
     */
    MethodHandle addingObject() throws ReflectiveOperationException {
        MethodHandle add = MethodHandles.lookup().bind(this, "addObject", MethodType.genericMethodType(2));
        return firstHandle == null
                ? MethodHandles.insertArguments(add, 0, (Object) null)
                : MethodHandles.foldArguments(add, firstHandle);
    }

    Object addObject(@Nullable Object first, Object record) {
        Ref handle = refIn(first);
        if (handle == null || !handle.tieTo(record)) add(record);
        return record;
    }

    private static @Nullable Ref refIn(@Nullable Object component) {
        return component instanceof Handle<?> handle ? handle.ref() : (Ref) component;
    }

    private @Nullable Ref firstHandleOf(Object record) {
        if (firstHandle == null) return null;
        try {
            Object value = firstHandle.invokeExact(record);
            return refIn(value);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("a field of its own class can always be read", e);
        }
    }

    void add(Object record) {
        WeakRecords own = stripes.get(Math.floorMod(System.identityHashCode(Thread.currentThread()), stripes.size()));
        synchronized (own) {
            own.add(record);
        }
    }

    void addCopy(Object original, Object copy) {
        if (has(original)) add(copy);
    }

    boolean has(Object record) {
        Ref handle = firstHandleOf(record);
        if (handle != null && handle.isTiedTo(record)) return true;
        for (WeakRecords stripe : stripes) {
            synchronized (stripe) {
                if (stripe.has(record)) return true;
            }
        }
        return false;
    }
}

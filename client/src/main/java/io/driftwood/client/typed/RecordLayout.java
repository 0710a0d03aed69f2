package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Kind.Row;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * How a record class lies in an object: each component takes the next field of its row. So a component added at the end
 * moves no other, and a layout is the same in every heap.
 *
 * <p>Each direction is one tree of method handles, which the JIT compiles as a whole, much as if it were hand-written.
 */
final class RecordLayout {
    private static final AtomicInteger COUNT = new AtomicInteger();
    private static final ClassValue<RecordLayout> OF_CLASS = new ClassValue<>() {
        @Override
        protected RecordLayout computeValue(Class<?> type) {
            try {
                return new RecordLayout(type);
            } catch (ReflectiveOperationException | InaccessibleObjectException e) {
                throw new DeclarationException(type.getName() + " is not open to reflection: " + e.getMessage());
            }
        }
    };

    /** Dense in this JVM, so that a schema can keep what it knows of each layout in an array. */
    final int index = COUNT.getAndIncrement();

    final Class<?> type;
    final boolean isImmutable;
    final List<Slot> slots = new ArrayList<>();
    private final int[] rowLengths = new int[Row.values().length];
    private final MethodHandle decoder;
    private final MethodHandle encoder;

    /**
     * @param number in its row
     * @param target what a handle points to, or else {@code Object}
     */
    record Slot(String name, Kind kind, int number, Class<?> target) {
        String declaration() {
            return (kind == Kind.HANDLE ? "Handle<" + nameOf(target) + ">" : kind.javaType.getSimpleName()) + " "
                    + name;
        }
    }

    static RecordLayout of(Class<?> type) {
        return OF_CLASS.get(type);
    }

    static String nameOf(Class<?> type) {
        HeapName name = type.getAnnotation(HeapName.class);
        if (name == null) return type.getName();
        if (name.value().matches("[\\w.$/-]+")) return name.value();
        throw new DeclarationException("the name '" + name.value() + "' may have only letters, digits and _.$/-");
    }

    private RecordLayout(Class<?> type) throws ReflectiveOperationException {
        if (!type.isRecord())
            throw new DeclarationException(type.getName() + " is neither a record nor a sealed interface of records");
        this.type = type;
        isImmutable = type.isAnnotationPresent(Immutable.class);
        for (RecordComponent component : type.getRecordComponents()) slots.add(slot(component));
        decoder = buildDecoder();
        encoder = buildEncoder();
    }

    private Slot slot(RecordComponent component) {
        String where = type.getName() + "." + component.getName();
        Kind kind = Kind.of(component.getType());
        if (kind == null)
            throw new DeclarationException(
                    where + " is a " + component.getType().getSimpleName()
                            + ", but a field must be a Handle, Ref, long, int, boolean, double, String or byte[]");
        Class<?> target = Object.class;
        if (kind == Kind.HANDLE) {
            if (!(component.getGenericType() instanceof ParameterizedType handle
                    && handle.getActualTypeArguments()[0] instanceof Class<?> argument))
                throw new DeclarationException(where + " must name what it points to, as Handle<Order> does");
            target = argument;
        }
        return new Slot(component.getName(), kind, rowLengths[kind.row.ordinal()]++, target);
    }

    /** {@code view -> new T(read(view, 0), read(view, 1)...)} */
    private MethodHandle buildDecoder() throws ReflectiveOperationException {
        Constructor<?> canonical = type.getDeclaredConstructor(
                slots.stream().map(slot -> slot.kind.javaType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        MethodHandle[] readers = new MethodHandle[slots.size()];
        for (int i = 0; i < readers.length; i++) {
            Slot slot = slots.get(i);
            readers[i] = slot.kind.reader(slot.number, slot.target);
        }
        MethodHandle create = MethodHandles.lookup().unreflectConstructor(canonical);
        return combine(create, View.class, readers).asType(MethodType.methodType(Object.class, View.class));
    }

    /** {@code value -> new Rows(new Ref[] {store(value.a())...}, new long[] {...}, new byte[][] {...})} */
    private MethodHandle buildEncoder() throws ReflectiveOperationException {
        MethodHandle[] rows = new MethodHandle[rowLengths.length];
        for (Row row : Row.values()) {
            MethodHandle[] getters = new MethodHandle[length(row)];
            for (Slot slot : slots) {
                if (slot.kind.row != row) continue;
                Method accessor = type.getDeclaredMethod(slot.name);
                accessor.setAccessible(true);
                getters[slot.number] =
                        MethodHandles.filterReturnValue(MethodHandles.lookup().unreflect(accessor), slot.kind.storer());
            }
            Class<?> array = row.holds.arrayType();
            MethodHandle collect = getters.length == 0
                    ? MethodHandles.constant(array, Array.newInstance(row.holds, 0))
                    : MethodHandles.identity(array).asCollector(array, getters.length);
            rows[row.ordinal()] = combine(collect, type, getters);
        }
        MethodHandle create = MethodHandles.lookup()
                .findConstructor(
                        Rows.class, MethodType.methodType(void.class, Ref[].class, long[].class, byte[][].class));
        return combine(create, type, rows).asType(MethodType.methodType(Rows.class, Object.class));
    }

    /** {@code x -> target(parts[0](x), parts[1](x)...)} */
    private static MethodHandle combine(MethodHandle target, Class<?> x, MethodHandle[] parts) {
        return MethodHandles.permuteArguments(
                MethodHandles.filterArguments(target, 0, parts),
                MethodType.methodType(target.type().returnType(), x),
                new int[parts.length]);
    }

    int length(Row row) {
        return rowLengths[row.ordinal()];
    }

    Object decode(View view) {
        try {
            return decoder.invokeExact(view);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    Rows encode(Object value) {
        try {
            return (Rows) encoder.invokeExact(value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** A record's constructor and accessors can throw nothing checked. */
    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) throw error;
        return (RuntimeException) thrown;
    }

    /** A record's components, as the heap keeps them. */
    record Rows(@Nullable Ref[] refs, long[] longs, byte[][] bytes) {
        Draft draft(int type) {
            return Draft.of(type).refs(refs).longs(longs).bytes(bytes);
        }
    }
}

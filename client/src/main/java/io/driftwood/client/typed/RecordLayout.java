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
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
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
    /** The reference fields that hold lists. */
    final int[] listFields;

    private final List<MethodHandle> listGetters = new ArrayList<>();
    private final int[] rowLengths = new int[Row.values().length];
    private final MethodHandle decoder;
    private final MethodHandle encoder;

    /**
     * @param number in its row
     * @param target what a handle or a list's handles point to, or else {@code Object}
     */
    record Slot(String name, Kind kind, int number, Class<?> target) {
        String declaration() {
            String type = switch (kind) {
                case HANDLE -> "Handle<" + nameOf(target) + ">";
                case LIST -> "List<Handle<" + nameOf(target) + ">>";
                default -> kind.javaType.getSimpleName();
            };
            return type + " " + name;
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
        listFields = slots.stream()
                .filter(slot -> slot.kind == Kind.LIST)
                .mapToInt(Slot::number)
                .toArray();
        for (Slot slot : slots)
            if (slot.kind == Kind.LIST)
                listGetters.add(getter(slot).asType(MethodType.methodType(Object.class, Object.class)));
        decoder = buildDecoder();
        encoder = buildEncoder();
    }

    private Slot slot(RecordComponent component) {
        String where = type.getName() + "." + component.getName();
        Kind kind = Kind.of(component.getType());
        if (kind == null)
            throw new DeclarationException(
                    where + " is a " + component.getType().getSimpleName()
                            + ", but a field must be a Handle, a List of handles, a Ref, long, int, boolean, double, String or byte[]");
        Type target = switch (kind) {
            case HANDLE -> argument(component.getGenericType(), Handle.class);
            case LIST -> argument(argument(component.getGenericType(), List.class), Handle.class);
            default -> Object.class;
        };
        if (target instanceof Class<?> named)
            return new Slot(component.getName(), kind, rowLengths[kind.row.ordinal()]++, named);
        String example = kind == Kind.LIST ? "List<Handle<Order>>" : "Handle<Order>";
        throw new DeclarationException(where + " must name what it points to, as " + example + " does");
    }

    /** The {@code T} of {@code Raw<T>}, or null for any other type. */
    private static @Nullable Type argument(@Nullable Type type, Class<?> raw) {
        return type instanceof ParameterizedType generic && generic.getRawType() == raw
                ? generic.getActualTypeArguments()[0]
                : null;
    }

    /** {@code (view, lists) -> new T(read(view, 0), read(view, 1)...)} */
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
        for (int i = readers.length - 1; i >= 0; i--)
            create = share(MethodHandles.collectArguments(create, i, readers[i]), i);
        if (readers.length == 0) create = MethodHandles.dropArguments(create, 0, View.class, Lists.class);
        return create.asType(MethodType.methodType(Object.class, View.class, Lists.class));
    }

    /** {@code (a..., view, lists, view, lists)} becomes {@code (a..., view, lists)}, where there are so many of {@code a}. */
    private static MethodHandle share(MethodHandle target, int before) {
        int[] order = new int[target.type().parameterCount()];
        Arrays.setAll(order, i -> i < before + 2 ? i : i - 2);
        return MethodHandles.permuteArguments(
                target, target.type().dropParameterTypes(before + 2, order.length), order);
    }

    private MethodHandle getter(Slot slot) throws ReflectiveOperationException {
        Method accessor = type.getDeclaredMethod(slot.name);
        accessor.setAccessible(true);
        return MethodHandles.lookup().unreflect(accessor);
    }

    /** {@code value -> new Rows(new Ref[] {store(value.a())...}, new long[] {...}, new byte[][] {...})} */
    private MethodHandle buildEncoder() throws ReflectiveOperationException {
        MethodHandle[] rows = new MethodHandle[rowLengths.length];
        for (Row row : Row.values()) {
            MethodHandle[] getters = new MethodHandle[length(row)];
            for (Slot slot : slots) {
                if (slot.kind.row != row) continue;
                getters[slot.number] = MethodHandles.filterReturnValue(getter(slot), slot.kind.storer());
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

    Object decode(View view, Lists lists) {
        try {
            return decoder.invokeExact(view, lists);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** The record as a new object of this type number, with its lists as parts. */
    Draft draft(Object value, int number) {
        Draft draft = encode(value).draft(number);
        for (int i = 0; i < listFields.length; i++) {
            Draft list = Lists.encode(get(listGetters.get(i), value));
            if (list != null) draft.setPart(listFields[i], list);
        }
        return isImmutable ? draft.immutable() : draft;
    }

    private static Object get(MethodHandle getter, Object value) {
        try {
            return getter.invokeExact(value);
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

package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.wire.Utf8;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The Java types that a field can have. Each has a pair of methods here, found by their names: {@code read...} takes it
 * from a view, where an object older than the field gives null, zero or empty, and {@code store...} turns it into what
 * its row holds.
 */
enum Kind {
    HANDLE(Handle.class, Row.REFS),
    REF(Ref.class, Row.REFS),
    LIST(List.class, Row.REFS),
    LONG(long.class, Row.LONGS),
    INT(int.class, Row.LONGS),
    BOOLEAN(boolean.class, Row.LONGS),
    DOUBLE(double.class, Row.LONGS),
    STRING(String.class, Row.BYTES),
    BYTES(byte[].class, Row.BYTES);

    /** An object's three rows of fields. */
    enum Row {
        REFS(Ref.class),
        LONGS(long.class),
        BYTES(byte[].class);

        final Class<?> holds;

        Row(Class<?> holds) {
            this.holds = holds;
        }
    }

    final Class<?> javaType;
    final Row row;

    Kind(Class<?> javaType, Row row) {
        this.javaType = javaType;
        this.row = row;
    }

    static @Nullable Kind of(Class<?> javaType) {
        for (Kind kind : values()) {
            if (kind.javaType == javaType) return kind;
        }
        return null;
    }

    /** @param declaration such as {@code long berths} or {@code Handle<Port> home} */
    static Kind declaredBy(String declaration) {
        String typeName = declaration.split("[< ]", 2)[0];
        for (Kind kind : values()) {
            if (kind.javaType.getSimpleName().equals(typeName)) return kind;
        }
        throw new DeclarationException("this client does not know the type of '" + declaration + "'");
    }

    /** {@code (View, Lists) -> javaType} */
    MethodHandle reader(int slot, Class<?> target) throws ReflectiveOperationException {
        MethodType type = MethodType.methodType(javaType, View.class, int.class);
        if (this == HANDLE || this == LIST) type = type.appendParameterTypes(Class.class);
        if (this == LIST)
            return MethodHandles.insertArguments(find("read", type.appendParameterTypes(Lists.class)), 1, slot, target);
        MethodHandle read = MethodHandles.insertArguments(find("read", type), 1, slot);
        if (this == HANDLE) read = MethodHandles.insertArguments(read, 1, target);
        return MethodHandles.dropArguments(read, 1, Lists.class);
    }

    /** {@code (javaType) -> row.holds} */
    MethodHandle storer() throws ReflectiveOperationException {
        if (javaType == row.holds) return MethodHandles.identity(javaType);
        return find("store", MethodType.methodType(row.holds, javaType));
    }

    private MethodHandle find(String verb, MethodType type) throws ReflectiveOperationException {
        String method = verb + name().charAt(0) + name().substring(1).toLowerCase(Locale.ROOT);
        return MethodHandles.lookup().findStatic(Kind.class, method, type);
    }

    static @Nullable Handle<?> readHandle(View view, int slot, Class<?> target) {
        return Handle.ofNullable(target, readRef(view, slot));
    }

    static List<Handle<?>> readList(View view, int slot, Class<?> target, Lists lists) {
        return lists.decode(view, slot, target);
    }

    static @Nullable Ref readRef(View view, int slot) {
        return slot < view.refCount() ? view.getRef(slot) : null;
    }

    static long readLong(View view, int slot) {
        return slot < view.longCount() ? view.getLong(slot) : 0;
    }

    static int readInt(View view, int slot) {
        return (int) readLong(view, slot);
    }

    static boolean readBoolean(View view, int slot) {
        return readLong(view, slot) != 0;
    }

    static double readDouble(View view, int slot) {
        return Double.longBitsToDouble(readLong(view, slot));
    }

    static String readString(View view, int slot) {
        return slot < view.bytesCount() ? view.getString(slot) : "";
    }

    static byte[] readBytes(View view, int slot) {
        return slot < view.bytesCount() ? view.getBytes(slot) : new byte[0];
    }

    static @Nullable Ref storeHandle(@Nullable Handle<?> value) {
        return Handle.refOf(value);
    }

    /** The list has yet to be made: see {@link RecordLayout#draft}. */
    static @Nullable Ref storeList(List<?> value) {
        return null;
    }

    static long storeInt(int value) {
        return value;
    }

    static long storeBoolean(boolean value) {
        return value ? 1 : 0;
    }

    static long storeDouble(double value) {
        return Double.doubleToLongBits(value);
    }

    static byte[] storeString(String value) {
        return Utf8.encode(value, BadArgumentException::new);
    }

    // The same for one boxed value, when a single field is written.

    static @Nullable Ref toRef(@Nullable Object value) {
        return value instanceof Handle<?> handle ? handle.ref() : (Ref) value;
    }

    static long toLong(@Nullable Object value) {
        if (value instanceof Boolean flag) return storeBoolean(flag);
        if (value instanceof Double real) return storeDouble(real);
        return ((Number) present(value)).longValue();
    }

    static byte[] toBytes(@Nullable Object value) {
        return value instanceof String text ? storeString(text) : (byte[]) present(value);
    }

    private static Object present(@Nullable Object value) {
        if (value == null) throw new NullPointerException("only a reference field can be null");
        return value;
    }
}

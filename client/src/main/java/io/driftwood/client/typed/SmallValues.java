package io.driftwood.client.typed;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values that do no harm if they are kept for a while after the program has let go: they take little memory, and hold no handle. */
final class SmallValues {
    /** One that is kept in vain must not take much more than the weak reference that it saves. */
    private static final int MAX_BYTES = 64;

    private static final int HEADER_BYTES = 16;
    private static final long TOO_LARGE = -1;

    /** They are no accessors, since those may be the application's code. */
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Stream.of(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers())
                            && !field.getType().isPrimitive())
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private SmallValues() {}

    static boolean includes(Object record) {
        try {
            return leftAfter(record, MAX_BYTES) >= 0;
        } catch (IllegalAccessException | RuntimeException isClosedOrChanging) {
            // Only a codec can have made such a value.
            return false;
        }
    }

    /** About how much of the room the value leaves. */
    private static long leftAfter(@Nullable Object value, long room) throws IllegalAccessException {
        if (room < 0 || value == null || value instanceof Enum) return room;
        long left = room - HEADER_BYTES;
        Class<?> type = value.getClass();
        if (value instanceof Record) {
            for (Field field : FIELDS.get(type)) left = leftAfter(field.get(value), left);
            return left;
        }
        if (type.getClassLoader() != null) return TOO_LARGE;
        if (value instanceof String text) return left - HEADER_BYTES - text.length();
        if (value instanceof byte[] bytes) return left - bytes.length;
        if (value instanceof BigInteger number) return left - number.bitLength() / Byte.SIZE;
        if (value instanceof BigDecimal number) return leftAfter(number.unscaledValue(), left);
        if (value instanceof Optional<?> optional) return leftAfter(optional.orElse(null), left);
        if (value instanceof Collection<?> elements) return leftAfterEach(elements, left);
        if (value instanceof Map<?, ?> map) return leftAfterEach(map.values(), leftAfterEach(map.keySet(), left));
        if (type.isArray() && type.getComponentType().isPrimitive())
            return left - (long) Long.BYTES * Array.getLength(value);
        boolean isSimple = MethodType.methodType(type).hasWrappers()
                || value instanceof UUID
                || type.getPackageName().equals("java.time");
        return isSimple ? left : TOO_LARGE;
    }

    private static long leftAfterEach(Collection<?> elements, long room) throws IllegalAccessException {
        long left = room - (long) Integer.BYTES * elements.size();
        if (left >= 0) for (Object element : elements) left = leftAfter(element, left);
        return left;
    }
}

package io.driftwood.client;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks for a message in what a transaction's body has returned: in records, optionals, collections, maps and arrays. */
final class ResultSearch {
    private ResultSearch() {}

    static boolean finds(Message message, @Nullable Object result) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Queue<Object> left = new ArrayDeque<>();
        for (Object next = result; next != null; next = left.poll()) {
            if (next == message) return true;
            partsOf(next).filter(Objects::nonNull).filter(seen::add).forEach(left::add);
        }
        return false;
    }

    private static Stream<?> partsOf(Object whole) {
        if (whole instanceof Optional<?> optional) return optional.stream();
        if (whole instanceof Collection<?> several) return several.stream();
        if (whole instanceof Object[] array) return Arrays.stream(array);
        if (whole instanceof Map<?, ?> map) return map.entrySet().stream();
        if (whole instanceof Map.Entry<?, ?> entry) return Stream.of(entry.getKey(), entry.getValue());
        if (!(whole instanceof Record)) return Stream.empty();
        return Arrays.stream(whole.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                .flatMap(field -> valueOf(field, whole));
    }

    private static Stream<Object> valueOf(Field field, Object record) {
        try {
            return Stream.ofNullable(field.get(record));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}

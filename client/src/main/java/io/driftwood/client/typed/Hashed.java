package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sets and maps that records are read with. The handle of a transaction's new object has no hash until the commit, so one that
 * holds such a handle is searched instead.
 */
final class Hashed {
    private Hashed() {}

    static Set<@Nullable Object> set(List<@Nullable Object> elements) {
        try {
            return Collections.unmodifiableSet(new LinkedHashSet<>(elements));
        } catch (BadArgumentException hasNewHandle) {
            return Collections.unmodifiableSet(searched(elements));
        }
    }

    static Map<@Nullable Object, @Nullable Object> map(List<Map.Entry<@Nullable Object, @Nullable Object>> entries) {
        try {
            Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
            for (var entry : entries) map.put(entry.getKey(), entry.getValue());
            return Collections.unmodifiableMap(map);
        } catch (BadArgumentException hasNewHandle) {
            return Collections.unmodifiableMap(new AbstractMap<@Nullable Object, @Nullable Object>() {
                @Override
                public Set<Map.Entry<@Nullable Object, @Nullable Object>> entrySet() {
                    return searched(entries);
                }
            });
        }
    }

    private static <T extends @Nullable Object> Set<T> searched(List<T> elements) {
        return new AbstractSet<>() {
            @Override
            public Iterator<T> iterator() {
                return elements.iterator();
            }

            @Override
            public int size() {
                return elements.size();
            }
        };
    }
}

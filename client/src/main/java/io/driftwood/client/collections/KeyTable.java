package io.driftwood.client.collections;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Values by a tree's keys, for any threads. It is hashed, since the searches of an ordered map were two fifths of a load's work. */
final class KeyTable<T> {
    /** In the order in which they came, so that no run of the simulator depends on a hash, and sorted keys need no sorting. */
    private final Map<ByteBuffer, T> values = new LinkedHashMap<>();

    synchronized @Nullable T get(byte[] key) {
        return values.get(ByteBuffer.wrap(key));
    }

    boolean containsKey(byte[] key) {
        return get(key) != null;
    }

    synchronized void put(byte[] key, T value) {
        values.put(ByteBuffer.wrap(key), value);
    }

    synchronized void putIfAbsent(byte[] key, T value) {
        values.putIfAbsent(ByteBuffer.wrap(key), value);
    }

    /** A copy. */
    synchronized List<T> values() {
        return new ArrayList<>(values.values());
    }
}

package io.driftwood.client.typed;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Something for each of some records. A record is known by its identity, and weakly, since an equal one may have come from anywhere.
 *
 * <p>Nothing iterates over it, so no result depends on the JVM's collector. It has no thread, so the entry of a record that has gone is
 * dropped only when the table is next used.
 */
final class WeakTable<V> {
    private final Map<Identity, V> byRecord = new ConcurrentHashMap<>();
    private final ReferenceQueue<Object> gone = new ReferenceQueue<>();

    void put(Object record, V value) {
        byRecord.put(new Identity(record, gone), value);
    }

    @Nullable
    V get(Object record) {
        if (byRecord.isEmpty()) return null;
        sweep();
        try {
            return byRecord.get(new Identity(record, null));
        } finally {
            Reference.reachabilityFence(record);
        }
    }

    void sweep() {
        if (byRecord.isEmpty()) return;
        while (gone.poll() instanceof Identity key) byRecord.remove(key);
    }

    private static final class Identity extends WeakReference<Object> {
        private final int hash;

        Identity(Object record, @Nullable ReferenceQueue<Object> queue) {
            super(record, queue);
            hash = System.identityHashCode(record);
        }

        @Override
        public boolean equals(Object other) {
            if (other == this) return true;
            Object record = get();
            return record != null && other instanceof Identity that && that.refersTo(record);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}

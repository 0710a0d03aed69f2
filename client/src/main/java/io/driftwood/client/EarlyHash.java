package io.driftwood.client;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hash of an object whose handle was asked for one before it had an id. Every other handle on that object, in any client of this JVM,
 * must give the same. So it is {@link #publish published} under the id before the commit leaves, and thus before anybody can have found the object.
 *
 * <p>Each handle that has given this hash keeps it. Once they have all gone, so does its entry, and the object's hash is that of its id.
 */
final class EarlyHash {
    private static final Map<Id, Published> BY_ID = new ConcurrentHashMap<>();
    private static final ReferenceQueue<EarlyHash> GONE = new ReferenceQueue<>();

    final int value;

    private record Id(long heap, long object) {}

    private static final class Published extends WeakReference<EarlyHash> {
        final Id id;

        Published(Id id, EarlyHash hash) {
            super(hash, GONE);
            this.id = id;
        }
    }

    EarlyHash(long serial) {
        value = spread(serial);
    }

    static int spread(long number) {
        return Long.hashCode(number * 0x9E3779B97F4A7C15L);
    }

    /** If the commit fails, the id may go to another new object. That does no harm, since all of its handles then find the same entry. */
    void publish(long heap, long object) {
        sweep();
        Id id = new Id(heap, object);
        BY_ID.put(id, new Published(id, this));
    }

    static @Nullable EarlyHash find(long heap, long object) {
        if (BY_ID.isEmpty()) return null;
        sweep();
        Published entry = BY_ID.get(new Id(heap, object));
        return entry == null ? null : entry.get();
    }

    private static void sweep() {
        while (GONE.poll() instanceof Published entry) BY_ID.remove(entry.id, entry);
    }
}

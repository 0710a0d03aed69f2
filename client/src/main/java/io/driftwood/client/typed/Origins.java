package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records of one class that were read with more than they have a place for, each with its {@link Origin}. It is empty unless a newer
 * program has written.
 *
 * <p>It belongs to the record's class, so it keeps no class loader alive. The entry of a record that has gone is dropped only when the next
 * of its class is read or stored. So an origin with handles belongs to their client, and is only weakly here. Otherwise it would keep a
 * closed client, or the automatic scope's objects.
 */
final class Origins {
    private static final AtomicLong REMEMBERED = new AtomicLong();

    private final WeakTable<Supplier<@Nullable Origin>> byRecord = new WeakTable<>();

    /** It changes whenever a record of any class is remembered. If it has not while a value was read, no record inside that had more. */
    static long stamp() {
        return REMEMBERED.get();
    }

    /** False in a program that has never met another version's data. */
    static boolean areAny() {
        return stamp() != 0;
    }

    void remember(Object record, Origin origin) {
        Ref handle = origin.handles().findFirst().orElse(null);
        if (handle != null) handle.keepInClient(record, origin);
        byRecord.put(record, handle == null ? () -> origin : new WeakReference<>(origin)::get);
        REMEMBERED.incrementAndGet();
    }

    @Nullable
    Origin of(Object record) {
        try {
            Supplier<@Nullable Origin> entry = byRecord.get(record);
            if (entry == null) return null;
            Origin origin = entry.get();
            if (origin == null) throw Origin.closed(record.getClass());
            return origin;
        } finally {
            Reference.reachabilityFence(record);
        }
    }

    void sweep() {
        byRecord.sweep();
    }
}

package io.driftwood.client.typed;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Tells a record that was read from one that the program constructed, since only the second inherits from a value that it replaces.
 *
 * <p>Every record that is read is here, weakly. It will not do to keep only those of a type that has grown: a newer program may come
 * between the reading and the write. Most records are never asked about, so they go into the table only when one is.
 */
final class ReadRecords {
    /** Several, so that threads seldom share one. Each is guarded by itself. */
    private static final List<Queue<WeakReference<Object>>> LATEST = Stream.<Queue<WeakReference<Object>>>generate(
                    ArrayDeque::new)
            .limit(16)
            .toList();

    private static final WeakTable<Boolean> EARLIER = new WeakTable<>();

    private ReadRecords() {}

    static void add(Object record) {
        Queue<WeakReference<Object>> latest =
                LATEST.get(Math.floorMod(System.identityHashCode(Thread.currentThread()), LATEST.size()));
        synchronized (latest) {
            // The first that is still alive goes to the back, so that it does not shield those behind it.
            WeakReference<Object> oldest = latest.poll();
            while (oldest != null && oldest.refersTo(null)) oldest = latest.poll();
            if (oldest != null) latest.add(oldest);
            latest.add(new WeakReference<>(record));
        }
    }

    static boolean has(Object record) {
        for (Queue<WeakReference<Object>> latest : LATEST) {
            synchronized (latest) {
                while (!latest.isEmpty()) {
                    Object alive = latest.remove().get();
                    if (alive != null) EARLIER.put(alive, true);
                }
            }
        }
        return EARLIER.get(record) != null;
    }
}

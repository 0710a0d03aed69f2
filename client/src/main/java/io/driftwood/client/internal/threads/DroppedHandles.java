package io.driftwood.client.internal.threads;

import io.driftwood.client.internal.roots.RootSet;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Finds the automatic scope's handles that the JVM has collected. It is not a {@link java.lang.ref.Cleaner}, whose thread
 * would outlive the client, and would keep all of it reachable for as long as one handle had yet to be dropped.
 */
public final class DroppedHandles {
    private final ReferenceQueue<Object> dropped = new ReferenceQueue<>();

    /** The JVM reports only to references that are themselves reachable. Each has a handle's root set, or what is kept for a holder. */
    private final Map<Reference<?>, Object> watched = new ConcurrentHashMap<>();

    /** From any thread. If what is kept is a root set, it is released when its holder has gone. */
    public void keepFor(Object holder, Object kept) {
        watched.put(new PhantomReference<>(holder, dropped), kept);
    }

    /** Gives what they held, for up to so many. */
    public void take(int most, Consumer<RootSet> release) {
        for (int left = most; left > 0; left--) {
            Reference<?> gone = dropped.poll();
            if (gone == null) return;
            if (watched.remove(gone) instanceof RootSet rootSet) release.accept(rootSet);
        }
    }
}

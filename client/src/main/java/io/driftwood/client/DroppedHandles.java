package io.driftwood.client;

import io.driftwood.client.internal.roots.RootSet;
import java.lang.ref.PhantomReference;
import java.lang.ref.ReferenceQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Finds the automatic scope's handles that the JVM has collected. It is not a {@link java.lang.ref.Cleaner}, whose thread
 * would outlive the client, and would keep all of it reachable for as long as one handle had yet to be dropped.
 */
final class DroppedHandles {
    private final ReferenceQueue<HandleOwner> dropped = new ReferenceQueue<>();

    /** The JVM reports only to references that are themselves reachable. */
    private final Set<Watched> watched = ConcurrentHashMap.newKeySet();

    private static final class Watched extends PhantomReference<HandleOwner> {
        final RootSet rootSet;

        Watched(HandleOwner owner, ReferenceQueue<HandleOwner> dropped) {
            super(owner, dropped);
            rootSet = owner.rootSet;
        }
    }

    /** From any thread. */
    void watch(HandleOwner owner) {
        watched.add(new Watched(owner, dropped));
    }

    /** Gives what they held, for up to so many. */
    void take(int most, Consumer<RootSet> release) {
        for (int left = most; left > 0 && dropped.poll() instanceof Watched handle; left--) {
            watched.remove(handle);
            release.accept(handle.rootSet);
        }
    }
}

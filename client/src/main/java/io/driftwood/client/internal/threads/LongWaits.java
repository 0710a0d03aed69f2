package io.driftwood.client.internal.threads;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** A client's threads whose blocking calls have taken long. Each sleeps until its deadline, unless it is given a reason to look sooner. */
public final class LongWaits {
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

    /** Before it looks for a reason, so that it misses none. */
    public void enter() {
        threads.add(Thread.currentThread());
    }

    public void leave() {
        threads.remove(Thread.currentThread());
    }

    public void rouse() {
        threads.forEach(LockSupport::unpark);
    }
}

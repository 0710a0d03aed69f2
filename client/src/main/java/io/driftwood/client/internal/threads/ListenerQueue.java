package io.driftwood.client.internal.threads;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one thread at a time into a listener. One that blocks would otherwise take a thread, and hold up the loop, for each
 * call that ended. The thread that is inside tells it the rest when it can, and what does not fit meanwhile is dropped.
 */
public final class ListenerQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerQueue.class);
    private static final int MAX_WAITING = 65_536;

    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

    /** With the one that is being told. */
    private final AtomicInteger untold = new AtomicInteger();

    public void tell(Runnable event) {
        if (untold.compareAndSet(0, 1)) {
            tellFrom(event);
        } else if (untold.get() <= MAX_WAITING) {
            waiting.add(event);
            if (untold.getAndIncrement() == 0) tellFrom(waiting.remove());
        }
    }

    private void tellFrom(Runnable first) {
        for (Runnable event = first; ; event = waiting.remove()) {
            try {
                event.run();
            } catch (RuntimeException | Error e) {
                LOG.debug("a listener has failed", e);
            }
            if (untold.decrementAndGet() == 0) return;
        }
    }
}

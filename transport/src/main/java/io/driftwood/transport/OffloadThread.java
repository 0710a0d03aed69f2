package io.driftwood.transport;

import io.driftwood.wire.Invariants;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work that a loop offloads, in order. Not an executor: those share a lock with their thread, so the loop would wait
 * whenever that thread lost its core. Callers have one piece of work out at a time.
 */
final class OffloadThread {
    private final Queue<Runnable> work = new ConcurrentLinkedQueue<>();
    private @Nullable Thread thread;
    private volatile boolean closed;

    /** Not when it is first needed: by then the process may be short of threads. */
    void start() {
        thread = new Thread(this::run, "driftwood-aside");
        thread.setDaemon(true);
        thread.start();
    }

    /** On the loop. */
    void submit(Runnable task) {
        Invariants.check(thread != null, "only a node's loop offloads work");
        work.add(task);
        LockSupport.unpark(thread);
    }

    private void run() {
        while (!closed || !work.isEmpty()) {
            Runnable task = work.poll();
            if (task == null) LockSupport.park(this);
            else task.run();
        }
    }

    /** What has been submitted still runs. */
    void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}

package io.driftwood.transport;

import io.driftwood.wire.Invariants;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work that a loop offloads, round robin. Not an executor: those share a lock with their thread, so the loop would wait
 * whenever that thread lost its core. Callers have one piece of work out at a time.
 */
final class OffloadThread {
    /** Work whose steps have had the thread for this long goes to the back of the queue. */
    private static final long QUANTUM_NS = 500_000;

    private final Queue<BooleanSupplier> work = new ConcurrentLinkedQueue<>();
    private @Nullable Thread thread;
    private volatile boolean closed;

    /** Not when it is first needed: by then the process may be short of threads. */
    void start() {
        thread = new Thread(this::run, "driftwood-aside");
        thread.setDaemon(true);
        thread.start();
    }

    /** On the loop. The step is run until it returns false. */
    void submit(BooleanSupplier step) {
        Invariants.check(thread != null, "only a node's loop offloads work");
        work.add(step);
        LockSupport.unpark(thread);
    }

    private void run() {
        while (!closed || !work.isEmpty()) {
            BooleanSupplier step = work.poll();
            if (step == null) LockSupport.park(this);
            else if (runQuantum(step)) work.add(step);
        }
    }

    private static boolean runQuantum(BooleanSupplier step) {
        long endNs = System.nanoTime() + QUANTUM_NS;
        while (step.getAsBoolean()) if (System.nanoTime() - endNs >= 0) return true;
        return false;
    }

    /** What has been submitted still runs. */
    void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}

package io.driftwood.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the application's code on a client's loop, in such a way that it cannot hold up a deadline or a lease. Go's scheduler does
 * the same for a thread that stays in a system call. See journal/blocked-loop.md.
 *
 * <ol>
 *   <li>The client's own code never calls the application's. It queues a callback here.
 *   <li>Once in each turn the loop runs them, in order. No other code of the loop's is then half done, so any thread could go on
 *       with it. After each callback, one compare-and-set tells the thread that the loop is still its own.
 *   <li>The {@link Watchdog} sees that they are getting nowhere, and starts another thread.
 *   <li>That one takes the loop by the same compare-and-set, with the callbacks that have yet to begin. The old thread ends
 *       when its callback does, and touches nothing more.
 *   <li>If that happens twice within {@link #ASIDE_NS}, any number of callbacks may be about to block, and each would cost
 *       all the others a wait. So for as long again, each runs on a spare thread.
 * </ol>
 */
final class CallbackQueue {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackQueue.class);
    static final long NONE = 0;
    private static final long ASIDE_NS = 5_000_000_000L;
    private static final int MAX_SPARE_THREADS = 2048;

    /** The number of the callback that the loop's thread is in, or NONE. No number comes twice, so a thread that has lost the loop cannot win it back. */
    private final AtomicLong running = new AtomicLong(NONE);

    private final ThreadPoolExecutor spareThreads;
    private final Watchdog watchdog;

    // The rest belongs to whichever thread has the loop, and passes on through `running`.
    private List<Runnable> due = new ArrayList<>();
    private long firstNumber;
    private long nextNumber = NONE + 1;
    private long takenOverNs = System.nanoTime() - ASIDE_NS;
    private boolean runsAside;

    CallbackQueue(String threadName, Watchdog.Watched loop) {
        watchdog = new Watchdog(threadName + "-watchdog", running::get, loop);
        spareThreads =
                new ThreadPoolExecutor(0, MAX_SPARE_THREADS, 1, TimeUnit.SECONDS, new SynchronousQueue<>(), work -> {
                    Thread thread = new Thread(work, threadName + "-callback");
                    thread.setDaemon(true);
                    return thread;
                });
    }

    void start() {
        watchdog.start();
    }

    void add(Runnable callback) {
        due.add(callback);
    }

    boolean isEmpty() {
        return due.isEmpty();
    }

    /** Step 2. False if the loop has been given to another thread meanwhile: this one must then leave it alone. */
    boolean runDue(LoopThread self) {
        if (runsAside) runAside();
        List<Runnable> batch = due;
        int count = batch.size();
        if (count == 0) return true;
        long first = nextNumber;
        firstNumber = first;
        nextNumber += count;
        self.deferTo = null;
        running.set(first);
        watchdog.batchBegan(first);
        for (int i = 0; i < count; i++) {
            run(batch.get(i));
            if (!running.compareAndSet(first + i, i == count - 1 ? NONE : first + i + 1)) return false;
        }
        self.deferTo = this;
        batch.clear();
        // An interrupt that a callback has left behind would keep the loop from ever sleeping.
        Thread.interrupted();
        return true;
    }

    private static void run(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            LOG.error("a callback of the client's has failed", e);
        }
    }

    /** Step 4, on the new thread. False if the old one has come to the end of its callbacks after all. */
    boolean takeOver() {
        long number;
        do {
            number = running.get();
            if (number == NONE) return false;
        } while (!running.compareAndSet(number, NONE));
        int blocked = (int) (number - firstNumber);
        // Others may wait for the future whose callback has blocked. To cancel one that is done only runs what is left
        // of those.
        if (due.get(blocked) instanceof CompletableFuture<?> future && future.isDone())
            tryAside(() -> future.cancel(false));
        due = new ArrayList<>(due.subList(blocked + 1, due.size()));
        long nowNs = System.nanoTime();
        runsAside = nowNs - takenOverNs < ASIDE_NS;
        takenOverNs = nowNs;
        return true;
    }

    /** Step 5. Those that no spare thread can be found for stay on the loop. */
    private void runAside() {
        runsAside = System.nanoTime() - takenOverNs < ASIDE_NS;
        due.removeIf(this::tryAside);
    }

    /** Runs it on a spare thread, unless there are too many. */
    boolean tryAside(Runnable callback) {
        try {
            spareThreads.execute(() -> run(callback));
            return true;
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            return false;
        }
    }

    /** A callback that is still running is the application's, and is left to end by itself. */
    void close() {
        watchdog.close();
        spareThreads.shutdown();
    }
}

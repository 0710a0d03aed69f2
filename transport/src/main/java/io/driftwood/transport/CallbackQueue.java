package io.driftwood.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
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
 *       all the others a wait. So for as long again, each goes to the {@link SpareThreads}. While those are all
 *       in use, new callbacks run on the loop again, and only what follows a blocked one in its turn waits for a thread.
 * </ol>
 */
final class CallbackQueue {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackQueue.class);
    private static final BiConsumer<Runnable, Throwable> REPORT = CallbackQueue::report;
    static final long NONE = 0;
    private static final long ASIDE_NS = 5_000_000_000L;
    /** A turn's callbacks get this long, however quick each is. The rest wait for the next, so that the lease is renewed. */
    private static final long MAX_BATCH_NS = 200_000_000;

    private static final int CALLBACKS_A_LOOK_AT_THE_CLOCK = 64;

    /** The number of the callback that the loop's thread is in, or NONE. No number comes twice, so a thread that has lost the loop cannot win it back. */
    private final AtomicLong running = new AtomicLong(NONE);

    final SpareThreads spareThreads;
    private final Watchdog watchdog;
    private final Runnable inherit = this::inherit;

    // The rest belongs to whichever thread has the loop, and passes on through `running`.
    private List<Runnable> due = new ArrayList<>();
    private int blocked;
    private long firstNumber;
    private long nextNumber = NONE + 1;
    private long takenOverNs = System.nanoTime() - ASIDE_NS;
    private boolean runsAside;

    CallbackQueue(String threadName, Watchdog.Watched loop) {
        watchdog = new Watchdog(threadName + "-watchdog", running::get, loop);
        spareThreads = new SpareThreads(threadName + "-callback", CallbackQueue::run);
    }

    void start() {
        watchdog.start();
    }

    void add(Runnable callback) {
        due.add(callback);
    }

    boolean isEmpty() {
        return due.isEmpty() && !spareThreads.needsTurn();
    }

    /** Step 2. False if the loop has been given to another thread meanwhile: this one must then leave it alone. */
    boolean runDue(LoopThread self) {
        runsAside = runsAside && System.nanoTime() - takenOverNs < ASIDE_NS;
        if (runsAside && !spareThreads.isFull()) {
            spareThreads.add(due);
            due.clear();
        }
        spareThreads.handOut(due);
        List<Runnable> batch = due;
        int count = batch.size();
        if (count == 0) return true;
        long first = nextNumber;
        firstNumber = first;
        nextNumber += count;
        self.deferTo = null;
        running.set(first);
        watchdog.batchBegan(first);
        long endNs = System.nanoTime() + MAX_BATCH_NS;
        for (int i = 0; i < count; i++) {
            run(batch.get(i));
            if ((i + 1) % CALLBACKS_A_LOOK_AT_THE_CLOCK == 0 && System.nanoTime() - endNs > 0) count = i + 1;
            if (!running.compareAndSet(first + i, i == count - 1 ? NONE : first + i + 1)) return false;
        }
        self.deferTo = this;
        // It allocates nothing, so that a full heap cannot have them run again.
        Collections.rotate(batch, -count);
        for (int i = 0; i < count; i++) batch.remove(batch.size() - 1);
        // An interrupt that a callback has left behind would keep the loop from ever sleeping.
        Thread.interrupted();
        return true;
    }

    /** It never throws, since the thread may have lost the loop meanwhile. */
    private static void run(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            LastSteps.insist(REPORT, callback, e);
        }
    }

    private static void report(Runnable callback, Throwable thrown) {
        if (callback instanceof CompletableFuture<?> future) future.completeExceptionally(thrown);
        LOG.error("a callback of the client's has failed", thrown);
    }

    /** Step 4, on the new thread. False if the old one has come to the end of its callbacks after all. */
    boolean takeOver() {
        long number;
        do {
            number = running.get();
            if (number == NONE) return false;
        } while (!running.compareAndSet(number, NONE));
        blocked = (int) (number - firstNumber);
        LastSteps.insist(inherit);
        return true;
    }

    private void inherit() {
        // Others may wait for the future whose callback has blocked. To cancel one that is done only runs what is left
        // of those.
        if (due.get(blocked) instanceof CompletableFuture<?> future && future.isDone())
            addAside(() -> future.cancel(false));
        List<Runnable> rest = new ArrayList<>(due.subList(blocked + 1, due.size()));
        long nowNs = System.nanoTime();
        runsAside = nowNs - takenOverNs < ASIDE_NS;
        if (runsAside) {
            spareThreads.add(rest);
            rest.clear();
        }
        due = rest;
        takenOverNs = nowNs;
    }

    /** Aside, since what has blocked may be the logger. */
    void warnOfBlock(Throwable where) {
        addAside(() -> LOG.warn(
                "A callback or a listener has held up the client's loop, so another thread goes on with it."
                        + " Chain slow work to a future with an executor of your own, as thenApplyAsync does",
                where));
    }

    void addAside(Runnable callback) {
        spareThreads.add(List.of(callback));
    }

    /** A callback that is still running is the application's, and is left to end by itself. */
    void close() {
        watchdog.close();
        spareThreads.close();
    }
}

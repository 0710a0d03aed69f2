package io.driftwood.transport;

import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callbacks that may block, in step 5 of {@link CallbackQueue}. Only {@link #runHere} may be called off the loop.
 *
 * <p>Platform threads come first, since a callback that spins would keep a carrier from the application. If the queue stands, virtual threads
 * take the rest, each calling the next. A callback stays in the queue until a thread is running, so its caller can still find it.
 */
public final class SpareThreads {
    static final int MAX_THREADS = 2048;
    /** In a turn. To start a thread can take the loop milliseconds. */
    private static final long MAX_HANDING_OUT_NS = 5_000_000;
    /** Past the limit there is one more this often, since all the others may be waiting for a callback that has no thread. */
    private static final long EXTRA_THREAD_NS = 100_000_000;

    /** So long a queue may stand before others than the platform threads are called to it. */
    private static final long LACK_NS = 100_000_000;

    private final Deque<Runnable> waiting = new ConcurrentLinkedDeque<>();
    private final Consumer<Runnable> runner;
    private final ThreadPoolExecutor threads;
    private final String name;
    private final AtomicBoolean isVirtualThreadComing = new AtomicBoolean();
    private boolean isFull;

    private Runnable onLack = () -> {};
    private boolean hasAddedSinceLack;

    /** Null unless the last turn has left callbacks waiting. */
    private @Nullable Long lackDueNs;

    private long grewNs = System.nanoTime();

    SpareThreads(String name, Consumer<Runnable> runner) {
        this.name = name;
        this.runner = runner;
        threads = new ThreadPoolExecutor(0, MAX_THREADS, 1, TimeUnit.SECONDS, new SynchronousQueue<>(), work -> {
            Thread thread = new Thread(work, name);
            thread.setDaemon(true);
            return thread;
        });
    }

    void add(Collection<Runnable> callbacks) {
        hasAddedSinceLack |= waiting.addAll(callbacks);
    }

    /** The task runs on the loop, a little after callbacks have begun to wait for a thread. */
    public void onLack(Runnable task) {
        onLack = task;
    }

    /** From any thread, which is waiting for these callbacks. */
    public void runHere(Predicate<Runnable> own) {
        for (Runnable callback : waiting)
            if (own.test(callback) && waiting.removeLastOccurrence(callback)) runner.accept(callback);
    }

    /** Whether callbacks were left waiting in the last turn, with every thread in use. */
    boolean isFull() {
        return isFull;
    }

    boolean needsTurn() {
        return !isFull && !waiting.isEmpty();
    }

    /** In each turn. If the process can start no thread, the callbacks are given back. */
    void handOut(List<Runnable> givenBack) {
        if (isFull && System.nanoTime() - grewNs >= EXTRA_THREAD_NS) {
            grewNs = System.nanoTime();
            threads.setMaximumPoolSize(Math.max(MAX_THREADS, threads.getPoolSize() + 1));
        }
        isFull = false;
        if (!waiting.isEmpty()) startThreads(givenBack);
        if (waiting.isEmpty()) lackDueNs = null;
        else noteLack(System.nanoTime());
    }

    /** Every thread is in use, or the machine is slow to start them. */
    private void noteLack(long nowNs) {
        if (lackDueNs != null && nowNs - lackDueNs < 0) return;
        if (lackDueNs != null) {
            callVirtualThread();
            if (hasAddedSinceLack) onLack.run();
            hasAddedSinceLack = false;
        }
        lackDueNs = nowNs + LACK_NS;
    }

    private void startThreads(List<Runnable> givenBack) {
        long endNs = System.nanoTime() + MAX_HANDING_OUT_NS;
        do {
            Runnable first = waiting.poll();
            if (first == null) return;
            try {
                threads.execute(() -> runFrom(first));
            } catch (RejectedExecutionException allInUse) {
                waiting.addFirst(first);
                isFull = true;
                return;
            } catch (OutOfMemoryError noThread) {
                for (Runnable next = first; next != null; next = waiting.poll()) givenBack.add(next);
            }
        } while (System.nanoTime() - endNs < 0);
    }

    private void runFrom(Runnable first) {
        for (Runnable next = first; next != null; next = waiting.poll()) run(next);
    }

    private void callVirtualThread() {
        if (!VirtualThreads.MAY_BLOCK_ANYWHERE || waiting.isEmpty() || isVirtualThreadComing.getAndSet(true)) return;
        try {
            VirtualThreads.start(this::runOnVirtualThread);
        } catch (OutOfMemoryError calledAgainLater) {
            isVirtualThreadComing.set(false);
        }
    }

    private void runOnVirtualThread() {
        isVirtualThreadComing.set(false);
        Thread.currentThread().setName(name);
        for (Runnable next = waiting.poll(); next != null; next = waiting.poll()) {
            callVirtualThread();
            run(next);
        }
    }

    private void run(Runnable callback) {
        runner.accept(callback);
        Thread.interrupted();
    }

    /** What is waiting still runs, as threads come free. */
    void close() {
        threads.shutdown();
    }
}

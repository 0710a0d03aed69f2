package io.driftwood.transport;

import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the callbacks that may block, in step 5 of {@link CallbackQueue}. Only {@link #runHere} may be called off the loop. */
final class SpareThreads {
    static final int MAX_THREADS = 2048;
    /** In a turn. To start a thread can take the loop milliseconds. */
    private static final long MAX_HANDING_OUT_NS = 5_000_000;
    /** Past the limit there is one more this often, since all the others may be waiting for a callback that has no thread. */
    private static final long EXTRA_THREAD_NS = 100_000_000;

    private final Deque<Runnable> waiting = new ConcurrentLinkedDeque<>();
    private final Consumer<Runnable> runner;
    private final ThreadPoolExecutor threads;
    private boolean isFull;
    private long grewNs = System.nanoTime();

    SpareThreads(String name, Consumer<Runnable> runner) {
        this.runner = runner;
        threads = new ThreadPoolExecutor(0, MAX_THREADS, 1, TimeUnit.SECONDS, new SynchronousQueue<>(), work -> {
            Thread thread = new Thread(work, name);
            thread.setDaemon(true);
            return thread;
        });
    }

    void add(Collection<Runnable> callbacks) {
        waiting.addAll(callbacks);
    }

    void runHere(Predicate<Runnable> own) {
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
        if (waiting.isEmpty()) return;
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
        for (Runnable next = first; next != null; next = waiting.poll()) {
            runner.accept(next);
            Thread.interrupted();
        }
    }

    /** What is waiting still runs, as threads come free. */
    void close() {
        threads.shutdown();
    }
}

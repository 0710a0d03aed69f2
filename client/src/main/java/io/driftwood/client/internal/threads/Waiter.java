package io.driftwood.client.internal.threads;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread in a blocking call, and a node in a tree of {@link Waiters}. It is given to the call's future as a handler. */
public final class Waiter<T> implements BiFunction<T, @Nullable Throwable, Boolean>, ForkJoinPool.ManagedBlocker {
    private static final long FOR_EVER = Long.MAX_VALUE;
    /** It does not count on being woken, since whoever was to do that may have run out of memory. */
    static final long FIRST_LOOK_NS = 500_000_000;

    /** Looks after a long wait, on its thread: when that has become long, when it has asked to, and whenever the thread is unparked. */
    public interface Lookout {
        /** Returns how long the thread may sleep. The wait ends if the future is then done, or if this throws. */
        long look();
    }

    private final Thread thread = Thread.currentThread();

    /** By name, since Java 17 has no such threads. */
    final boolean isVirtual = thread.getClass().getName().equals("java.lang.VirtualThread");

    private final Consumer<Waiter<?>> answered;
    private final CompletableFuture<T> future;
    /** A close or a rejoin has no deadline to sleep until. */
    Lookout lookout = () -> FIRST_LOOK_NS;

    /** Null if it is to have a timer of its own from the start. */
    @Nullable
    Sleepers sleepers;

    private Runnable onInterrupt = () -> {};
    private long patienceNs = FOR_EVER;
    private @Nullable Throwable failure;
    private @Nullable Waiter<?> firstChild;
    private @Nullable Waiter<?> lastChild;
    private @Nullable Waiter<?> nextSibling;

    /** Publishes the rest. */
    private volatile boolean woken;

    Waiter(CompletableFuture<T> future, Consumer<Waiter<?>> answered) {
        this.future = future;
        this.answered = answered;
    }

    /** Blocks until the future is done, outside any tree: the wait may be long. An interrupt runs the task, and is kept for later. */
    public static <T> void awaitAlone(CompletableFuture<T> future, Runnable onInterrupt) {
        awaitAlone(future, onInterrupt, () -> FIRST_LOOK_NS);
    }

    public static <T> void awaitAlone(CompletableFuture<T> future, Runnable onInterrupt, Lookout lookout) {
        Waiter<T> waiter = new Waiter<>(future, Waiter::wake);
        waiter.onInterrupt = onInterrupt;
        waiter.lookout = lookout;
        var unused = future.handle(waiter);
        waiter.await();
    }

    /** The same for so long at most, and false if that was not enough. The JDK's timer is shared with the application, which may block it. */
    public static <T> boolean awaitAlone(CompletableFuture<T> future, long patienceNs) {
        Waiter<T> waiter = new Waiter<>(future, Waiter::wake);
        waiter.patienceNs = patienceNs;
        var unused = future.handle(waiter);
        waiter.await();
        return future.isDone();
    }

    @Override
    public Boolean apply(T value, @Nullable Throwable failure) {
        this.failure = failure;
        if (thread == Thread.currentThread()) woken = true;
        else answered.accept(this);
        return true;
    }

    /** Leaves it to this thread to wake another. Neither has been woken yet. */
    void adopt(Waiter<?> child) {
        if (lastChild == null) firstChild = child;
        else lastChild.nextSibling = child;
        lastChild = child;
    }

    void wake() {
        if (woken) return;
        woken = true;
        LockSupport.unpark(thread);
    }

    /** Returns what the future failed with, or null. Like {@code join}, it keeps an interrupt for later. */
    @Nullable
    Throwable await() {
        try {
            // A pool whose threads all waited here would otherwise stand still.
            ForkJoinPool.managedBlock(this);
        } catch (RejectedExecutionException | OutOfMemoryError | InterruptedException noSpareThread) {
            // R6: the pool is full or stopping, but the call has been made, and only its outcome may end it.
            block();
        }
        for (Waiter<?> child = firstChild; child != null; child = child.nextSibling) child.wake();
        return failure;
    }

    @Override
    public boolean isReleasable() {
        return woken;
    }

    @Override
    public boolean block() {
        Sleepers.Bed bed = sleepers == null ? null : sleepers.enter();
        // One that shares a timer needs no clock. By the time that it is roused, it is due to look after its call.
        long beganNs = bed == null ? System.nanoTime() : 0;
        boolean interrupted = false;
        try {
            while (!woken) {
                if (bed != null && !bed.sleep()) {
                    bed = null;
                    beganNs = System.nanoTime() - FIRST_LOOK_NS;
                }
                if (bed == null && !sleepAlone(System.nanoTime() - beganNs)) break;
                if (!Thread.interrupted() || interrupted) continue;
                interrupted = true;
                onInterrupt.run();
            }
        } finally {
            if (bed != null) bed.leave();
            if (interrupted) thread.interrupt();
        }
        return true;
    }

    /** False if the wait is over. */
    private boolean sleepAlone(long waitedNs) {
        if (waitedNs >= patienceNs) return false;
        long sleepNs = FIRST_LOOK_NS - waitedNs;
        if (sleepNs <= 0) {
            sleepNs = lookout.look();
            if (future.isDone()) return false;
        }
        LockSupport.parkNanos(this, Math.min(sleepNs, patienceNs - waitedNs));
        return true;
    }
}

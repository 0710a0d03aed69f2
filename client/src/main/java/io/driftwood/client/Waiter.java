package io.driftwood.client;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread in a blocking call, and a node in a tree of {@link Waiters}. It is given to the call's future as a handler. */
final class Waiter<T> implements BiFunction<T, @Nullable Throwable, Boolean>, ForkJoinPool.ManagedBlocker {
    private final Thread thread = Thread.currentThread();

    /** By name, since Java 17 has no such threads. */
    final boolean isVirtual = thread.getClass().getName().equals("java.lang.VirtualThread");

    private final Consumer<Waiter<?>> answered;
    private @Nullable Throwable failure;
    private @Nullable Waiter<?> firstChild;
    private @Nullable Waiter<?> lastChild;
    private @Nullable Waiter<?> nextSibling;

    /** Publishes the rest. */
    private volatile boolean woken;

    Waiter(Consumer<Waiter<?>> answered) {
        this.answered = answered;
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
        } catch (InterruptedException e) {
            throw new AssertionError(e);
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
        boolean interrupted = false;
        while (!woken) {
            LockSupport.park(this);
            interrupted |= Thread.interrupted();
        }
        if (interrupted) thread.interrupt();
        return true;
    }
}

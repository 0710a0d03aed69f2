package io.driftwood.client.internal.threads;

import io.driftwood.platform.Loop;
import io.driftwood.transport.Spinner;
import io.driftwood.transport.VirtualThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads that are in blocking calls. Waking one is a system call, which costs more than all else that the loop does for
 * a call. So of those that a turn has answered it wakes only the first, and each wakes two more before it returns. A thread
 * that is alone may not sleep at all. See journal/blocking-calls.md.
 */
public final class Waiters {
    private static final int FAN_OUT = 2;

    /** The first of a long turn's answers need not wait for its end. */
    private static final int MAX_TREE = 15;

    /** For fewer, a lookout would often be started for one call. */
    private static final int MIN_SHARING_A_TIMER = 8;

    private static final long RESCUE_NS = 10_000_000;

    /** A thread that was answered so lately is probably making one call after another. */
    private static final long LATELY_NS = 4 * Spinner.MAX_SPIN_NS;

    private final Loop loop;
    private final BooleanSupplier isInTurn;
    private final boolean spins;
    private final Consumer<Waiter<?>> answered = this::answered;
    private final AtomicInteger blocked = new AtomicInteger();
    private final Sleepers sleepers = new Sleepers(Waiter.FIRST_LOOK_NS, VirtualThreads::start);

    /** For the thread that finds no other blocked. */
    private final Spinner spinner = new Spinner();

    // Only the loop uses the rest. The lock is for the moment when a callback loses the loop to another thread, and
    // has yet to notice.

    /** Apart, so that no platform thread waits for a virtual one to be given a carrier. */
    private final List<Waiter<?>> virtualTree = new ArrayList<>();

    private final List<Waiter<?>> platformTree = new ArrayList<>();

    /** Those that have lately been left to other threads to wake. */
    private List<Waiter<?>> delegated = new ArrayList<>();

    private boolean isRescueDue;
    private long wokeNs;

    /** @param isInTurn whether the current thread is the loop, and will call {@link #wake} before it sleeps */
    public Waiters(Loop loop, BooleanSupplier isInTurn, boolean spins) {
        this.loop = loop;
        this.isInTurn = isInTurn;
        this.spins = spins;
        wokeNs = loop.nanoTime() - LATELY_NS;
    }

    /** Blocks until the future is done. Returns what it failed with, or null. */
    public <T> @Nullable Throwable await(CompletableFuture<T> future, Waiter.Lookout lookout) {
        Waiter<T> waiter = new Waiter<>(future, answered);
        waiter.lookout = lookout;
        var unused = future.handle(waiter);
        if (waiter.isReleasable()) return waiter.await();
        int others = blocked.getAndIncrement();
        if (waiter.isVirtual && others >= MIN_SHARING_A_TIMER) waiter.sleepers = sleepers;
        try {
            if (others == 0 && spins) spinner.spinUntil(waiter::isReleasable);
            return waiter.await();
        } finally {
            blocked.decrementAndGet();
        }
    }

    private void answered(Waiter<?> waiter) {
        if (!isInTurn.getAsBoolean() || !addToTree(waiter)) waiter.wake();
    }

    private synchronized boolean addToTree(Waiter<?> waiter) {
        if (!isInTurn.getAsBoolean()) return false;
        List<Waiter<?>> tree = waiter.isVirtual ? virtualTree : platformTree;
        if (!tree.isEmpty()) {
            tree.get((tree.size() - 1) / FAN_OUT).adopt(waiter);
            delegated.add(waiter);
        }
        tree.add(waiter);
        if (tree.size() == MAX_TREE) wake(tree);
        return true;
    }

    /** Wakes those that have been answered. */
    public synchronized void wake() {
        wake(platformTree);
        wake(virtualTree);
        if (!isRescueDue) rescueLater();
    }

    private void wake(List<Waiter<?>> tree) {
        if (tree.isEmpty()) return;
        tree.get(0).wake();
        tree.clear();
        wokeNs = loop.nanoTime();
    }

    /** A thread may be suspended, or overflow its stack, before it has woken its share. The timer brings a turn too. */
    private void rescueLater() {
        if (delegated.isEmpty()) return;
        List<Waiter<?>> overdue = delegated;
        delegated = new ArrayList<>();
        isRescueDue = true;
        loop.schedule(RESCUE_NS, () -> {
            overdue.forEach(Waiter::wake);
            isRescueDue = false;
        });
    }

    /** Whether the loop serves one thread, whose next call or answer is about to come. */
    public boolean isWorthPolling() {
        return spins && blocked.get() <= 1 && loop.nanoTime() - wokeNs < LATELY_NS;
    }
}

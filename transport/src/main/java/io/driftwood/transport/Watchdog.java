package io.driftwood.transport;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when callbacks hold up a client's loop (step 3 of {@link CallbackQueue}).
 *
 * <p>It counts its own looks and not the time, so a pause of the whole process condemns nobody. A thread that waits is given
 * 0.1 s. One that seems to run is given 0.4 s, since it may only lack a core; a read of a socket or a wait for a class to
 * be initialised looks the same. Callbacks that each block for a moment add up, across turns too, while they take
 * most of the loop's time.
 */
final class Watchdog {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final long LOOK_EVERY_NS = 25_000_000;
    private static final int MAX_STRIKES = 16;
    private static final int STRIKES_FOR_WAITING = 4;

    /** At under a millisecond each, callbacks are the program's load, which another thread would do no sooner. */
    private static final int MIN_CALLBACKS_A_LOOK = 25;

    private final Thread thread;
    private final LongSupplier running;
    private final Watched loop;
    private volatile long latestBatch = CallbackQueue.NONE;
    private volatile boolean isIdle;
    private volatile boolean closed;

    interface Watched {
        Thread thread();

        /** On a new thread. */
        void takeOver();
    }

    /** @param running gives the number of the callback that the loop is in */
    Watchdog(String name, LongSupplier running, Watched loop) {
        this.running = running;
        this.loop = loop;
        thread = new Thread(() -> LastSteps.insist(this::watch), name);
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    /** On the loop. Each side writes before it reads, so the watchdog cannot fall idle just as a batch begins. */
    void batchBegan(long firstNumber) {
        latestBatch = firstNumber;
        if (!isIdle) return;
        isIdle = false;
        LockSupport.unpark(thread);
    }

    private void watch() {
        int strikes = 0;
        while (!closed) {
            long batch = latestBatch;
            long before = running.getAsLong();
            pause();
            long now = running.getAsLong();
            if (now == CallbackQueue.NONE) {
                long idleLooks = batch == latestBatch ? idleAfter(batch) : 0;
                strikes = (int) Math.max(0, strikes - 1 - idleLooks);
            } else if (batch != latestBatch) {
                boolean isSlow = before != CallbackQueue.NONE && now - before < MIN_CALLBACKS_A_LOOK;
                strikes = isSlow ? strikes + 1 : Math.max(0, strikes - 1);
            } else if (loop.thread().getState() != Thread.State.RUNNABLE) {
                strikes += STRIKES_FOR_WAITING;
            } else if (now - before < MIN_CALLBACKS_A_LOOK) {
                strikes++;
            }
            if (strikes < MAX_STRIKES) continue;
            strikes = 0;
            replaceThread();
        }
    }

    private void replaceThread() {
        try {
            new LoopThread(loop::takeOver, loop.thread().getName()).start();
        } catch (OutOfMemoryError noThread) {
            LOG.error("a callback holds up the client's loop, and no thread can be started to go on with it");
        }
    }

    private void pause() {
        long endNs = System.nanoTime() + LOOK_EVERY_NS;
        for (long leftNs = LOOK_EVERY_NS; leftNs > 0 && !closed; leftNs = endNs - System.nanoTime()) {
            LockSupport.parkNanos(this, leftNs);
            Thread.interrupted();
        }
    }

    /** Returns how many looks it has left out. */
    private long idleAfter(long batch) {
        long beganNs = System.nanoTime();
        isIdle = true;
        if (latestBatch == batch && !closed) LockSupport.park(this);
        isIdle = false;
        return (System.nanoTime() - beganNs) / LOOK_EVERY_NS;
    }

    void close() {
        closed = true;
        LockSupport.unpark(thread);
        Threads.awaitEnd(thread);
    }
}

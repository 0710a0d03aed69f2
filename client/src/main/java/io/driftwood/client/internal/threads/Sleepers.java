package io.driftwood.client.internal.threads;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads that share one timer. To set a virtual thread's timer wakes the JDK's thread for timers, and so does cancelling it, which together
 * cost a seventh of a blocking replan (journal/blocking-calls.md).
 *
 * <ol>
 *   <li>The first to come is the lookout, and sleeps with a timer. The others sleep with none.
 *   <li>A lookout that leaves makes the newest sleeper the next, since that one is likely to stay longest.
 *   <li>When the period is over, the lookout rouses them all, and each goes on with a timer of its own.
 * </ol>
 */
final class Sleepers {
    private final long periodNs;
    private @Nullable Bed newest;
    private volatile @Nullable Bed lookout;

    /** It changes only while there is no lookout. */
    private long dueNs;

    Sleepers(long periodNs) {
        this.periodNs = periodNs;
    }

    /** For the current thread, which must {@link Bed#leave} it. */
    synchronized Bed enter() {
        Bed bed = new Bed();
        bed.older = newest;
        if (newest != null) newest.newer = bed;
        newest = bed;
        if (lookout == null) {
            dueNs = System.nanoTime() + periodNs;
            lookout = bed;
        }
        return bed;
    }

    private synchronized void rouseAll() {
        for (Bed bed = newest; bed != null; bed = bed.older) {
            bed.isRoused = true;
            if (bed != lookout) LockSupport.unpark(bed.thread);
        }
        newest = null;
        lookout = null;
    }

    final class Bed {
        private final Thread thread = Thread.currentThread();
        private @Nullable Bed older;
        private @Nullable Bed newer;
        private volatile boolean isRoused;

        /** As {@link LockSupport#park}, but for no longer than the period. False if that is over, and it has not slept. */
        boolean sleep() {
            if (isRoused) return false;
            if (lookout != this) {
                LockSupport.park(this);
                return true;
            }
            long leftNs = dueNs - System.nanoTime();
            if (leftNs > 0) LockSupport.parkNanos(this, leftNs);
            else rouseAll();
            return leftNs > 0;
        }

        void leave() {
            synchronized (Sleepers.this) {
                if (isRoused) return;
                if (older != null) older.newer = newer;
                if (newer != null) newer.older = older;
                else newest = older;
                if (lookout != this) return;
                lookout = newest;
                if (newest != null) LockSupport.unpark(newest.thread);
            }
        }
    }
}

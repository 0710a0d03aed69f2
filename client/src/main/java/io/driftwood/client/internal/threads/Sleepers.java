package io.driftwood.client.internal.threads;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads that share one timer. To set a virtual thread's timer wakes the JDK's thread for timers, and so does cancelling it, which together
 * cost a seventh of a blocking replan (journal/blocking-calls.md).
 *
 * <p>A lookout, which is a thread of its own for as long as anybody sleeps, comes round twice in a period. It rouses those that it finds for
 * the second time, and each of them goes on with a timer of its own.
 */
final class Sleepers {
    private final long periodNs;
    private final Executor newThread;

    // Those that have come since the lookout's last round, and in the one before.
    private Roster<Bed> newer = new Roster<>(bed -> false);
    private Roster<Bed> older = new Roster<>(bed -> false);

    private boolean hasLookout;

    Sleepers(long periodNs, Executor newThread) {
        this.periodNs = periodNs;
        this.newThread = newThread;
    }

    /** For the current thread, which must {@link Bed#leave} it. */
    synchronized Bed enter() {
        if (!hasLookout) newThread.execute(this::lookOut);
        hasLookout = true;
        newer.makeRoom();
        Bed bed = new Bed(newer.page(), newer.line());
        newer.add(bed);
        return bed;
    }

    private void lookOut() {
        for (boolean isNeeded = true; isNeeded; ) {
            try {
                Thread.interrupted();
                LockSupport.parkNanos(this, periodNs / 2);
                isNeeded = goRound();
            } catch (OutOfMemoryError triedAgainInTheNextRound) {
                // A full heap is what they most need it for.
            }
        }
    }

    private synchronized boolean goRound() {
        for (Bed bed : older.members()) bed.rouse();
        Roster<Bed> next = new Roster<>(bed -> false);
        older = newer;
        newer = next;
        hasLookout = !older.members().isEmpty();
        return hasLookout;
    }

    static final class Bed {
        private final Thread thread = Thread.currentThread();
        private final @Nullable Object[] page;
        private final int line;
        private volatile boolean isRoused;

        private Bed(@Nullable Object[] page, int line) {
            this.page = page;
            this.line = line;
        }

        /** As {@link LockSupport#park}, but for no longer than the period. False if that is over, and it has not slept. */
        boolean sleep() {
            if (isRoused) return false;
            LockSupport.park(this);
            return true;
        }

        private void rouse() {
            isRoused = true;
            LockSupport.unpark(thread);
        }

        void leave() {
            page[line] = null;
        }
    }
}

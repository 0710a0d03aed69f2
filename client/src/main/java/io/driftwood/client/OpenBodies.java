package io.driftwood.client;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.threads.Roster;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactions whose bodies have given a future that has yet to complete. One may never do so, and would hold all that it has read, so
 * it is ended soon after its deadline. They share a timer, since one for each would keep every transaction in memory until then.
 */
final class OpenBodies {
    /** A body has at least so long to hear that its calls have been refused, which says more of the reason. */
    private static final long PERIOD_NS = 100 * MS;

    interface Body {
        /** See {@link Roster}. */
        void listedAt(@Nullable Object[] page, int line);

        long dueNs();

        /** From now on the end of its future is ignored. False if that has come already. */
        boolean stopWaiting();

        void abandon(Throwable why);
    }

    private final Roster<Body> open = new Roster<>(body -> false);
    private final LongSupplier clock;
    private final LongFunction<CallFuture<Void>> timer;
    private boolean isTimerSet;

    OpenBodies(LongSupplier clock, LongFunction<CallFuture<Void>> timer) {
        this.clock = clock;
        this.timer = timer;
    }

    void add(Body body) {
        synchronized (this) {
            open.makeRoom();
            body.listedAt(open.page(), open.line());
            open.add(body);
            if (isTimerSet) return;
            isTimerSet = true;
        }
        setTimer();
    }

    private void setTimer() {
        timer.apply(PERIOD_NS).whenDone((none, stopped) -> sweep(stopped));
    }

    private void sweep(@Nullable Throwable stopped) {
        List<Body> all;
        synchronized (this) {
            all = open.members();
            isTimerSet = !all.isEmpty();
        }
        long nowNs = clock.getAsLong();
        List<Body> late = all.stream()
                .filter(body -> (stopped != null || nowNs - body.dueNs() >= PERIOD_NS) && body.stopWaiting())
                .toList();
        if (!all.isEmpty()) setTimer();
        // Each in a callback of its own, since what the application has chained to one may block.
        for (Body body : late)
            timer.apply(0)
                    .whenDone((none, ended) -> body.abandon(
                            ended != null
                                    ? ended
                                    : new RefusedException("the transaction's body had not ended by its deadline")));
    }
}

package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out that a collection has been deleted, by the removal or replacement of its root. The program's handles keep it alive, so
 * its calls would go on succeeding where nobody else can see them.
 *
 * <p>It looks beside the calls, and not within each. Otherwise all of them would need the roots' shard, which would be a hot spot, and
 * whose outage would stop every collection (guarantee 6).
 */
final class RootCheck {
    private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** After a rest this long, a call waits for the answer. */
    private static final long STALE_NS = 2 * PERIOD_NS;

    private static final long MAX_WAIT_NS = PERIOD_NS;

    private final Driftwood heap;
    private final String name;
    private final long id;

    private volatile Look latest = new Look(CompletableFuture.completedFuture(System.nanoTime()), System.nanoTime());
    private volatile boolean isGone;

    /** @param asOfNs when it asked, or if it got no answer, when it gave up */
    private record Look(CompletableFuture<Long> asOfNs, long awaitedUntilNs) {}

    RootCheck(Driftwood heap, String name, long id) {
        this.heap = heap;
        this.name = name;
        this.id = id;
    }

    /** Never waits, so the client's loop may call it. */
    void check() {
        lookIfDue();
        if (isGone)
            throw new ClosedException(
                    "the collection has been deleted: the root '" + name + "' no longer points to it", false);
    }

    /** The wait is short, and only after a rest: the call goes on without an answer if the roots are out of reach, or it is on the client's loop. */
    void checkWithin(Source caller) {
        Look look = lookIfDue();
        long waitNs = look.asOfNs.isDone() ? 0 : look.awaitedUntilNs - System.nanoTime();
        if (waitNs > 0 && !heap.isOnLoop()) {
            Duration share = caller.deadline().dividedBy(4);
            heap.await(
                    look.asOfNs.copy().completeOnTimeout(0L, Math.min(waitNs, share.toNanos()), TimeUnit.NANOSECONDS));
        }
        check();
    }

    private Look lookIfDue() {
        Look last = latest;
        long nowNs = System.nanoTime();
        long ageNs = nowNs - last.asOfNs.getNow(nowNs);
        if (ageNs < PERIOD_NS) return last;
        Look next = new Look(new CompletableFuture<>(), ageNs < STALE_NS ? nowNs : nowNs + MAX_WAIT_NS);
        synchronized (this) {
            if (latest != last) return latest;
            latest = next;
        }
        ask(next, nowNs);
        return next;
    }

    private void ask(Look look, long askedNs) {
        var unused = CompletableFuture.completedFuture(name)
                .thenCompose(root -> {
                    Scope scope = heap.scope(Duration.ofNanos(STALE_NS));
                    return scope.async().getRoot(root).whenComplete((found, failure) -> scope.close());
                })
                .whenComplete((found, failure) -> {
                    if (failure == null) isGone = found == null || found.id() != id;
                    look.asOfNs.complete(failure == null ? askedNs : System.nanoTime());
                });
    }
}

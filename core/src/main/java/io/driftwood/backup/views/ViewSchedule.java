package io.driftwood.backup.views;

import io.driftwood.platform.Loop;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When the next view is taken, and who gets it. */
final class ViewSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(ViewSchedule.class);
    private static final long MIN_RETRY_NS = 1_000_000_000;

    /** Twice the longest pause of a backup that is waiting. */
    private static final long MAX_TURN_NS = 2_000_000_000;

    private final Loop loop;
    private final ViewStore store;
    private final ViewSettings settings;
    private final ViewShelf shelf;
    private final LongUnaryOperator room;

    /** V8. For those who have asked since the latest attempt began. Null if nobody has. */
    private @Nullable CompletableFuture<ServedView> asked;

    /** For those who had asked before. Null unless a view is being taken. */
    private @Nullable CompletableFuture<ServedView> taking;

    private long allowedNs;
    private long dueNs;
    long taken;
    long failed;

    /** Why the latest could not be taken, or empty. */
    String trouble = "";

    /** @param room see {@link ViewStore#take} */
    ViewSchedule(Loop loop, ViewStore store, ViewSettings settings, ViewShelf shelf, LongUnaryOperator room) {
        this.loop = loop;
        this.store = store;
        this.settings = settings;
        this.shelf = shelf;
        this.room = room;
        // A server that keeps restarting must not take a view each time.
        long ageMs = Math.clamp(store.nowMs() - shelf.latestMs(), 0, Long.MAX_VALUE / 4_000_000);
        countFrom(loop.nanoTime() - ageMs * 1_000_000);
    }

    private void countFrom(long beganNs) {
        allowedNs = beganNs + settings.gap().toNanos();
        dueNs = beganNs + settings.every().toNanos();
    }

    /** A view whose cut comes after this call. It fails with the reason as its message. */
    CompletableFuture<ServedView> next() {
        CompletableFuture<ServedView> view = asked == null ? new CompletableFuture<>() : asked;
        asked = view;
        takeIfDue();
        return view;
    }

    boolean isTaking() {
        return taking != null;
    }

    /** Whether the schedule calls for a view that the server does not have yet. */
    boolean isOverdue() {
        return settings.every().isPositive() && (taking != null || !trouble.isEmpty() || loop.nanoTime() - dueNs >= 0);
    }

    void takeIfDue() {
        long nowNs = loop.nanoTime();
        boolean isDue = asked != null || (settings.every().isPositive() && nowNs - dueNs >= 0);
        if (!isDue || taking != null || nowNs - allowedNs < 0) return;
        var view = new CompletableFuture<ServedView>();
        taking = view;
        admitAskers(view);
        countFrom(nowNs);
        var _ = store.take(shelf.latestMs(), room, () -> admitAskers(view)).whenComplete((stored, failure) -> {
            taking = null;
            leaveATurn(loop.nanoTime() - nowNs);
            if (failure == null) {
                taken++;
                trouble = "";
                LOG.info(
                        "Took the view of {}, {} bytes, in {} ms",
                        Instant.ofEpochMilli(stored.instantMs()),
                        stored.manifest().bytes(),
                        (loop.nanoTime() - nowNs) / 1_000_000);
                view.complete(shelf.add(stored));
            } else {
                view.completeExceptionally(new IllegalStateException(noteFailure(failure)));
            }
            takeIfDue();
        });
    }

    /** Nobody queues at the nodes, so views that followed each other at once would keep a backup out for ever. */
    private void leaveATurn(long tookNs) {
        long resumeNs = loop.nanoTime() + Math.min(tookNs, MAX_TURN_NS);
        if (resumeNs - allowedNs > 0) allowedNs = resumeNs;
    }

    private void admitAskers(CompletableFuture<ServedView> view) {
        CompletableFuture<ServedView> admitted = asked;
        asked = null;
        if (admitted == null) return;
        var _ = view.whenComplete((served, failure) -> {
            if (failure == null) admitted.complete(served);
            else admitted.completeExceptionally(failure);
        });
    }

    private String noteFailure(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        failed++;
        trouble = String.valueOf(cause.getMessage());
        dueNs = loop.nanoTime() + Math.max(MIN_RETRY_NS, settings.gap().toNanos());
        LOG.warn("No view could be taken: {}", trouble);
        return trouble;
    }
}

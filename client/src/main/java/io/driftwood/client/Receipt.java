package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.HeldMessages;
import io.driftwood.client.internal.common.CallFailure;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** T2: a message that no commit is to acknowledge, until its caller takes it or the loop gives it back. Whichever comes first is final. */
final class Receipt implements HeldMessages.Recipient {
    /** By attempt. If they all came back as soon, enough of them would leave a consumer no time for any other. */
    private static final long[] MIN_ASIDE_SECONDS = {5, 60, 600};

    private final HandleOwner scope;
    private final Engine engine;
    private final HeldMessage leased;
    private boolean isTaken;
    private @Nullable CallFailure whyGivenBack;

    /** For how long the program has been meeting this message, and has not got to the end of its channel. */
    private volatile long inTheWayNs;

    Receipt(HandleOwner scope, HeldMessage leased) {
        this.scope = scope;
        this.engine = scope.engine;
        this.leased = leased;
    }

    /** Returns why it is too late, or null. */
    @Nullable
    CallFailure take() {
        synchronized (this) {
            if (whyGivenBack != null) return whyGivenBack;
            isTaken = true;
        }
        endLease();
        return null;
    }

    void endLease() {
        engine.post(() -> engine.program.heldMessages().letGo(leased));
    }

    @Override
    public synchronized boolean endAndTellIfReceived(CallFailure why) {
        if (!isTaken) whyGivenBack = why.withNoEffect();
        return isTaken;
    }

    /**
     * Keeps a message that cannot be read leased for a while, so that later receives get past it, and whoever catches the exception
     * can take it. That outlasts the scope, which Java closes before it runs the catch of a try-with-resources.
     */
    DriftwoodException setAside(@Nullable Throwable cause, long timeoutNs) {
        int attempt = Math.min(leased.acknowledgement().attempt(), MIN_ASIDE_SECONDS.length);
        long minNs = TimeUnit.SECONDS.toNanos(MIN_ASIDE_SECONDS[Math.max(1, attempt) - 1]);
        Supplier<Message> take = keepFor(Math.max(minNs, timeoutNs), scope);
        return take == null ? CallFuture.exception(HandleOwner.CLOSED) : new UnreadableMessageException(cause, take);
    }

    /**
     * Returns what takes the message, or null if the scope has closed too soon. Its handles then join the heir, or outlast it if that
     * has closed.
     */
    @Nullable
    Supplier<Message> keepFor(long asideNs, HandleOwner heir) {
        HandleOwner aside = HandleOwner.scoped(engine);
        engine.post(() -> inTheWayNs = engine.program.heldMessages().setAside(leased, aside.rootSet, this));
        // A close sets its flag before it joins the queue. So if the flag is still clear, the lease is passed on first.
        if (scope.isClosed()) giveBackUnlessTaken(aside);
        else giveBackAfter(asideNs, aside);
        if (aside.isClosed()) return null;
        ResultHandles handles = new ResultHandles(heir);
        handles.add(aside);
        Message message = new Message(aside, leased);
        return () -> {
            if (take() != null) throw UnreadableMessageException.takenTooLate();
            handles.handOver();
            return message;
        };
    }

    /** It stays for twice as long as it has been in the way, if that is longer. So however slow a consumer is, it gets past. */
    private void giveBackAfter(long leastNs, HandleOwner aside) {
        engine.afterUnrefused(leastNs).whenDone((none, stopped) -> {
            long moreNs = 2 * inTheWayNs - leastNs;
            if (stopped != null || moreNs <= 0) giveBackUnlessTaken(aside);
            else engine.afterUnrefused(moreNs).whenDone((later, stoppedLater) -> giveBackUnlessTaken(aside));
        });
    }

    private void giveBackUnlessTaken(HandleOwner aside) {
        if (!endAndTellIfReceived(HandleOwner.CLOSED)) aside.close();
    }
}

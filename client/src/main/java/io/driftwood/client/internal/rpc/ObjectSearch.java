package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import java.util.Collection;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Finds where each of some objects is now, which leaves a hint for every one that has migrated. */
final class ObjectSearch implements Caller<Long> {
    /** Well within what a session may queue. */
    private static final int MAX_AT_ONCE = 4096;

    private final Dispatcher dispatcher;
    private final Iterator<Long> unasked;
    private final long deadlineNs;
    private final Caller<Void> caller;
    private int missing;
    private boolean hasFailed;

    /** @param caller must hold the objects until it gives up (T1) */
    ObjectSearch(Dispatcher dispatcher, Collection<Long> objects, long deadlineNs, Caller<Void> caller) {
        this.dispatcher = dispatcher;
        this.unasked = objects.iterator();
        this.missing = objects.size();
        this.deadlineNs = deadlineNs;
        this.caller = caller;
    }

    void start() {
        if (missing == 0) caller.done(null);
        for (int left = Math.min(MAX_AT_ONCE, missing); left > 0; left--) askNext();
    }

    private void askNext() {
        if (unasked.hasNext() && !hasGivenUp()) dispatcher.locate(unasked.next(), deadlineNs, this);
    }

    @Override
    public boolean done(@Nullable Long location) {
        if (--missing == 0) caller.done(null);
        else askNext();
        return true;
    }

    @Override
    public void failed(CallFailure failure) {
        if (!hasFailed) caller.failed(failure);
        hasFailed = true;
    }

    @Override
    public void overdue(String why) {}

    @Override
    public boolean hasGivenUp() {
        return hasFailed || caller.hasGivenUp();
    }
}

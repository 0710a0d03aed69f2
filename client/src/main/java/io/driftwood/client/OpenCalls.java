package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The calls that have no outcome yet. A loop that throws may have had one in its hands, and in none of its tables. */
final class OpenCalls {
    static final CallFailure FULL =
            CallFailure.refused("the calls in flight have used up their share of the Java heap");
    /** Smaller ones are bounded by their number, and go on when large ones are refused. */
    private static final int MIN_COUNTED_BYTES = 1024;

    private final Set<CallFuture<?>> open = ConcurrentHashMap.newKeySet();

    private final AtomicLong bytes = new AtomicLong();
    /** It is set before any caller has the loop. */
    long maxBytes = Long.MAX_VALUE;

    /** Counts a request until its call ends, wherever it waits: for the loop, a channel or a shard. False if it does not fit. */
    boolean makeRoomFor(long requestBytes, CallFuture<?> call) {
        if (requestBytes < MIN_COUNTED_BYTES) return true;
        if (bytes.get() > maxBytes) return false;
        bytes.addAndGet(requestBytes);
        call.whenDone((value, failure) -> bytes.addAndGet(-requestBytes));
        return true;
    }

    void add(CallFuture<?> call) {
        if (!open.add(call)) return;
        call.whenDone((value, failure) -> {
            if (call.ofOutcome() != call) add(call.ofOutcome());
            open.remove(call);
        });
    }

    int count() {
        return open.size();
    }

    /** Nothing says how far they had got. */
    void failAll(CallFailure why) {
        for (CallFuture<?> call : open) call.failed(why.afterSending());
    }
}

package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Lets one of a program's callers change a collection's shape at some place, while the others wait, since they could only get in its way. */
final class SingleFlight {
    private final Driftwood heap;

    /** There is at most one for each call under way. */
    private final Map<Long, CompletableFuture<Boolean>> running = new ConcurrentHashMap<>();

    SingleFlight(Driftwood heap) {
        this.heap = heap;
    }

    /**
     * Null if the work is the caller's, who must then {@link #end} it. Otherwise it gives whether another has done it, within half of
     * the caller's time, which leaves the caller the rest to do it in.
     */
    @Nullable
    CompletableFuture<Boolean> beginOrJoin(long place, Duration timeLeft) {
        CompletableFuture<Boolean> theirs = running.putIfAbsent(place, new CompletableFuture<>());
        if (theirs == null) return null;
        CompletableFuture<Boolean> late = heap.after(timeLeft.dividedBy(2)).thenApply(none -> false);
        return theirs.applyToEither(late, isDone -> isDone);
    }

    void end(long place, boolean isDone) {
        Objects.requireNonNull(running.remove(place)).complete(isDone);
    }
}

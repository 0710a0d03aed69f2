package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The calls that have no outcome yet. A loop that throws may have had one in its hands, and in none of its tables. */
final class OpenCalls {
    static final CallFailure FULL =
            CallFailure.refused("the calls in flight have used up their share of the Java heap");
    /** Smaller ones are bounded by their number, and go on when large ones are refused. */
    private static final int MIN_COUNTED_BYTES = 1024;

    private final Set<CallFuture<?>> open = ConcurrentHashMap.newKeySet();

    private final Map<Long, Long> bytesByWay = new HashMap<>();
    private long bytes;

    /** It is set before any caller has the loop. */
    long maxBytes = Long.MAX_VALUE;

    /** What one request takes, until it has ended. Its caller may give up long before that. */
    final class Room {
        private final long way;
        private long size;

        private Room(long way, long size) {
            this.way = way;
            this.size = size;
        }

        void giveBack() {
            synchronized (OpenCalls.this) {
                count(way, -size);
                size = 0;
            }
        }
    }

    static boolean counts(long requestBytes) {
        return requestBytes >= MIN_COUNTED_BYTES;
    }

    /**
     * Counts a request, wherever it waits: for the loop, a channel or a shard. Null if it does not fit. Past the limit there is an eighth more, for the
     * ways that hold less than is left of that. So a shard that is away, or a full channel, leaves room for the others.
     *
     * @param way is equal for requests that would wait for the same shards and channels
     */
    synchronized @Nullable Room makeRoom(long requestBytes, long way) {
        if (bytes > maxBytes && bytesByWay.getOrDefault(way, 0L) > maxBytes + maxBytes / 8 - bytes) return null;
        count(way, requestBytes);
        return new Room(way, requestBytes);
    }

    private void count(long way, long change) {
        bytes += change;
        if (bytesByWay.merge(way, change, Long::sum) == 0) bytesByWay.remove(way);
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

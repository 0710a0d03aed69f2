package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.routing.Way;
import java.util.HashMap;
import java.util.List;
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

    private final Map<Record, Long> bytesByGroup = new HashMap<>();
    private long bytes;

    /** It is set before any caller has the loop. */
    long maxBytes = Long.MAX_VALUE;

    /** What one request takes, until it has ended. Its caller may give up long before that. */
    final class Room {
        private final List<Record> groups;
        private long size;

        private Room(List<Record> groups, long size) {
            this.groups = groups;
            this.size = size;
        }

        void giveBack() {
            synchronized (OpenCalls.this) {
                count(groups, -size);
                size = 0;
            }
        }
    }

    static boolean counts(long requestBytes) {
        return requestBytes >= MIN_COUNTED_BYTES;
    }

    /**
     * Counts a request, wherever it waits: for the loop, a channel or a shard. Null if it does not fit. Past the limit there is an eighth more, for the
     * groups that hold less than is left of that. So a shard that is away, or a full channel, leaves room for the others. The narrower groups can be
     * so many that each holds little, so they reach only part of it.
     */
    synchronized @Nullable Room makeRoom(long requestBytes, Way way) {
        List<Record> groups = way.groups();
        if (bytes > maxBytes && !fitsInReserve(groups)) return null;
        count(groups, requestBytes);
        return new Room(groups, requestBytes);
    }

    private boolean fitsInReserve(List<Record> groups) {
        for (int i = 0; i < groups.size(); i++) {
            long reach = maxBytes / 8 * (i + 1) / groups.size();
            if (bytesByGroup.getOrDefault(groups.get(i), 0L) <= maxBytes + reach - bytes) return true;
        }
        return false;
    }

    private void count(List<Record> groups, long change) {
        bytes += change;
        for (Record group : groups) if (bytesByGroup.merge(group, change, Long::sum) == 0) bytesByGroup.remove(group);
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

package io.driftwood.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How much of the Java heap some calls take, in all and by their {@link io.driftwood.client.internal.routing.Way#groups groups}. */
final class HeapShare {
    private final Map<Record, Long> bytesByGroup = new HashMap<>();
    private long bytes;

    /**
     * False if it does not fit. Past the limit there is an eighth more, for the groups that hold less than is left of that. So a shard that is away, or
     * a full channel, leaves room for the others. The narrower groups can be so many that each holds little, so they reach only part of it.
     */
    synchronized boolean take(long size, List<Record> groups, long maxBytes) {
        if (bytes > maxBytes && !fitsInReserve(groups, maxBytes)) return false;
        count(groups, size);
        return true;
    }

    synchronized void giveBack(long size, List<Record> groups) {
        count(groups, -size);
    }

    private boolean fitsInReserve(List<Record> groups, long maxBytes) {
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
}

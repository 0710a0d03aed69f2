package io.driftwood.client.internal.channels;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** When the program first failed to read each message, in the channels that it has not found empty since. */
final class UnreadMessages {
    /** Nothing tells the program when another has taken one. One that it has forgotten only comes back sooner. */
    private static final int MAX_REMEMBERED = 65_536;

    /** By channel, and then by cell. */
    private final Map<Long, Map<Long, Long>> firstMetNs = new LinkedHashMap<>();

    private int remembered;

    /** Returns for how long the message has been in the program's way. */
    long meet(HeldMessage message, long nowNs) {
        Long firstNs = firstMetNs
                .computeIfAbsent(message.terms().channel(), none -> new HashMap<>())
                .putIfAbsent(message.acknowledgement().cell(), nowNs);
        if (firstNs != null) return nowNs - firstNs;
        if (++remembered > MAX_REMEMBERED) forget(firstMetNs.keySet().iterator().next());
        return 0;
    }

    void forget(long channel) {
        Map<Long, Long> cells = firstMetNs.remove(channel);
        if (cells != null) remembered -= cells.size();
    }
}

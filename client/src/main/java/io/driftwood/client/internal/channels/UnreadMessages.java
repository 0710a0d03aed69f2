package io.driftwood.client.internal.channels;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The messages that the program could not read: how many it has set aside, and when it first met each. */
final class UnreadMessages {
    /** Nothing tells the program when another has taken one. One that it has forgotten only comes back sooner. */
    private static final int MAX_REMEMBERED = 65_536;

    /** By channel, and then by cell. A channel is forgotten when it is found empty. */
    private final Map<Long, Map<Long, Long>> firstMetNs = new LinkedHashMap<>();

    private final Map<Long, Integer> asideByChannel = new HashMap<>();
    private final Map<Integer, Integer> asideByShard = new HashMap<>();
    private int remembered;

    void countAside(long channel, int more) {
        add(asideByChannel, channel, more);
        add(asideByShard, Refs.shard(channel), more);
    }

    private static <K> void add(Map<K, Integer> counts, K key, int more) {
        counts.merge(key, more, Integer::sum);
        counts.remove(key, 0);
    }

    /** A channel may set aside half of the leases that the shard's other channels have left, so that those can still be received from. */
    boolean hasUsedItsShare(long channel) {
        Integer own = asideByChannel.isEmpty() ? null : asideByChannel.get(channel);
        return own != null && own + asideByShard.getOrDefault(Refs.shard(channel), 0) >= Limit.LEASED_MESSAGES.max();
    }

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

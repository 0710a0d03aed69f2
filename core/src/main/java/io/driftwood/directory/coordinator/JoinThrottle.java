package io.driftwood.directory.coordinator;

import io.driftwood.wire.Limit;
import java.util.HashMap;
import java.util.Map;

/**
 * A leaky bucket for each token. A program's id is never given out again (G3), and at full speed one client could use
 * them all up in hours, after which nobody could ever join.
 */
final class JoinThrottle {
    private static final long NS_PER_JOIN = 1_000_000_000L / Limit.JOIN_RATE.max();

    /** So that all the programs that a cluster can have may start at once. */
    private static final long BURST_NS = NS_PER_JOIN * Limit.PROGRAMS.max();

    private final Map<String, Long> emptyAtNs = new HashMap<>();

    boolean tryJoin(String token, long nowNs) {
        long nextNs = Math.max(nowNs, emptyAtNs.getOrDefault(token, nowNs)) + NS_PER_JOIN;
        if (nextNs - nowNs > BURST_NS) return false;
        emptyAtNs.put(token, nextNs);
        return true;
    }
}

package io.driftwood.routing;

import io.driftwood.platform.PacketPrice;
import io.driftwood.wire.MessageType;

/**
 * N8: how many pings a process may send to links that nothing has cast doubt on, while its packets are dear or scarce. A ping rides with other
 * frames, but its answer is often a packet, and among hundreds of links one would be due with nearly every frame.
 */
final class PingBudget {
    private static final long GAP_NS = 10_000_000;
    private static final long MIN_RELAY_GAP_NS = 10_000_000;
    private static final long MAX_RELAY_GAP_NS = 100_000_000;

    private boolean isInForce;
    private long relayGapNs = MIN_RELAY_GAP_NS;
    private long loneRelayGapNs = MIN_RELAY_GAP_NS;
    private long spentNs;

    PingBudget(long nowNs) {
        spentNs = nowNs;
    }

    /**
     * Whether a frame that begins with this byte is of the kinds that a healthy cluster is full of. A protocol that misses an answer
     * soon sends one of another kind, such as the READ that searches for a leader. So a cut link is still pinged without delay.
     */
    static boolean isRoutine(byte type) {
        return type == MessageType.PROVISIONAL_READ.code()
                || type == MessageType.IMMUTABLE_READ.code()
                || type == MessageType.WRITE.code()
                || type == MessageType.TERM_CHECK.code()
                || type == MessageType.ROOT_UPDATE.code()
                || type == MessageType.MARK.code()
                || type == MessageType.GATHER.code()
                || type == MessageType.PASSED_READ.code()
                || type == MessageType.CONVOY.code()
                || type == MessageType.DEFERRED.code();
    }

    /** A relay is silent only after four round trips, so where packets are scarce it is not worth asking several times in one. */
    void review(PacketPrice price, long roundTripNs) {
        isInForce = price != PacketPrice.CHEAP;
        long slowNs = price == PacketPrice.SCARCE ? Math.min(2 * roundTripNs, MAX_RELAY_GAP_NS) : 0;
        relayGapNs = Math.max(MIN_RELAY_GAP_NS, slowNs);
        loneRelayGapNs = Math.max(MIN_RELAY_GAP_NS, 2 * slowNs);
    }

    /** N4: the time between pings to a relay. One that has no frames to go with waits longer for some. */
    long relayGapNs(boolean isAlone) {
        return isAlone ? loneRelayGapNs : relayGapNs;
    }

    boolean take(long nowNs) {
        if (isInForce && nowNs - spentNs < GAP_NS) return false;
        spentNs = nowNs;
        return true;
    }
}

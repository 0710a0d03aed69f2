package io.driftwood.transport;

import io.driftwood.wire.RecentMax;

/**
 * What a loop has done since it started. A packet is one write to a socket, or one read from it.
 *
 * @param longestTurnNs from the first input of a turn to the end of its sending
 * @param slowTurns those that took over 5 ms
 */
public record Traffic(
        long packetsSent,
        long packetsReceived,
        long bytesSent,
        long bytesReceived,
        long framesDropped,
        long peersRefused,
        int connections,
        long turns,
        long longestTurnNs,
        long recentTurnNs,
        long slowTurns) {

    /** Counts in another loop of the same node, which has no connections. */
    public Traffic withTurnsOf(Traffic other) {
        return new Traffic(
                packetsSent,
                packetsReceived,
                bytesSent,
                bytesReceived,
                framesDropped,
                peersRefused,
                connections,
                turns + other.turns,
                Math.max(longestTurnNs, other.longestTurnNs),
                Math.max(recentTurnNs, other.recentTurnNs),
                slowTurns + other.slowTurns);
    }

    /** Written by the loop alone, without fences: other threads may read figures that are a moment old. */
    static final class TrafficCounters {
        long packetsSent;
        long packetsReceived;
        long bytesSent;
        long bytesReceived;
        long framesDropped;
        long peersRefused;
        long turns;
        long busyNs;
        final RecentMax longestTurn = new RecentMax();
        long slowTurns;

        void turnTook(long startNs, long endNs) {
            long ns = endNs - startNs;
            turns++;
            busyNs += ns;
            longestTurn.add(ns, endNs);
            if (ns > 5_000_000) slowTurns++;
        }

        Traffic snapshot(int connections) {
            return new Traffic(
                    packetsSent,
                    packetsReceived,
                    bytesSent,
                    bytesReceived,
                    framesDropped,
                    peersRefused,
                    connections,
                    turns,
                    longestTurn.everNs(),
                    longestTurn.recentNs(System.nanoTime()),
                    slowTurns);
        }
    }
}

package io.driftwood.client.internal.rpc;

import java.util.concurrent.atomic.AtomicLong;

/** How many requests the program has sent and had no answer to, and how long they take, as a measure of how busy it is. */
final class RequestsInFlight {
    private static final int BUSY = 16;

    /** With fewer than this in flight, a wait would gather too few requests to be worth its latency. */
    private static final int MIN_TO_LINGER = 32;

    private static final long LINGER_PER_REQUEST_NS = 4_000;
    private static final long MAX_LINGER_NS = 400_000;

    /** Callers who wait for their answers lose at most one part in so many of their time (journal/lingering.md). */
    private static final int LINGERS_IN_A_ROUND_TRIP = 4;

    /** The mean is over about so many of the latest requests. */
    private static final int REMEMBERED = 1024;

    private int count;
    private long meanRoundTripNs;

    /** Any thread may read it. */
    final AtomicLong everSent = new AtomicLong();

    void sent(int requests) {
        everSent.lazySet(everSent.get() + requests);
        count += requests;
    }

    void measured(int requests, long roundTripNs) {
        // One answer that has waited for an election must not set the pace of the next thousand.
        long sampleNs = Math.min(roundTripNs, 4 * LINGERS_IN_A_ROUND_TRIP * MAX_LINGER_NS);
        meanRoundTripNs += (sampleNs - meanRoundTripNs) * Math.min(requests, REMEMBERED) / REMEMBERED;
    }

    void resolved(int requests) {
        count -= requests;
    }

    boolean isBusy() {
        return count >= BUSY;
    }

    /**
     * How far apart the loop's turns should be. A packet costs both ends far more than a request in it does. Round trips lengthen as
     * the nodes get busy, so they are then sent fewer and larger packets.
     *
     * @param loops how many of the program's share its work, each with about as much in flight
     */
    long lingerNs(int loops) {
        long byCountNs = Math.max(0, (long) loops * count - MIN_TO_LINGER) * LINGER_PER_REQUEST_NS;
        return Math.min(MAX_LINGER_NS, Math.min(byCountNs, meanRoundTripNs / LINGERS_IN_A_ROUND_TRIP));
    }
}

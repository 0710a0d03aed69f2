package io.driftwood.client.internal.rpc;

import java.util.concurrent.atomic.AtomicLong;

/** How many requests the program has sent and had no answer to, and how long they take, as a measure of how busy it is. */
final class RequestsInFlight {
    private static final int BUSY = 16;

    /** With fewer than this in flight, a wait would gather too few requests to be worth its latency. */
    private static final int MIN_TO_LINGER = 32;

    private static final long LINGER_PER_REQUEST_NS = 4_000;

    /** A replan waits for four lingers, and more than this saves busy nodes less time than that (journal/replicating-first.md). */
    private static final long USUAL_LINGER_NS = 400_000;

    /** Callers who wait for quick answers lose at most one part in so many of their time (journal/lingering.md). */
    private static final int LINGERS_IN_A_ROUND_TRIP = 4;

    /** Beyond this a round trip is mostly a wait for a slow network or swamped loops, so the excess lengthens the linger, up to 1 ms. */
    private static final long QUEUEING_FROM_NS = 4_000_000;

    /** One answer that has waited for an election must not set the pace of the next thousand. */
    private static final long MAX_SAMPLE_NS = 6_400_000;

    /** The mean is over about so many of the latest requests. */
    private static final int REMEMBERED = 1024;

    private int count;
    private long meanRoundTripNs;

    /** How many more must be sent before the latest commit in two rounds is forgotten. */
    private int untilNoLocks;

    /** Any thread may read it. */
    final AtomicLong everSent = new AtomicLong();

    void sent(RequestFrame frame) {
        int ofCalls = 0;
        for (int i = 0; i < frame.size(); i++) if (!frame.requests.get(i).isUpkeep) ofCalls++;
        everSent.lazySet(everSent.get() + ofCalls);
        sent(frame.size());
    }

    void sent(int requests) {
        count += requests;
        untilNoLocks = Math.max(0, untilNoLocks - requests);
    }

    /** X5: a commit has held locks between its rounds, and others wait for as long as the loop does then. */
    void heldLocks() {
        untilNoLocks = REMEMBERED;
    }

    void measured(int requests, long roundTripNs) {
        long sampleNs = Math.min(roundTripNs, MAX_SAMPLE_NS);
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
        long excessNs = untilNoLocks > 0 ? 0 : Math.max(0, meanRoundTripNs - QUEUEING_FROM_NS);
        long usualNs = Math.min(USUAL_LINGER_NS, meanRoundTripNs / LINGERS_IN_A_ROUND_TRIP);
        return Math.min(byCountNs, usualNs + excessNs / LINGERS_IN_A_ROUND_TRIP);
    }
}

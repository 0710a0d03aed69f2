package io.driftwood.client.internal.rpc;

/**
 * How far apart a busy program's turns should be: Kafka's {@code linger.ms}, but chosen from the round trip. A turn
 * costs a packet to each node, at both ends, whether it carries one request or fifty. So a program with many calls in
 * flight lets a small part of a round trip pass between turns, and one with few never waits. journal/planner-cpu.md has
 * the measurements.
 */
final class BatchPacer {
    private static final int BUSY_REQUESTS = 16;
    /** With quicker answers than this, a wait would cost callers who take turns more than the packets do. */
    private static final long QUICK_NS = 500_000;

    private static final long MAX_SPACING_NS = 400_000;
    private static final long MAX_SAMPLE_NS = 2_500_000;

    private int inFlight;
    private int inFlightAfterSending;
    private long roundTripNs;

    void sent(int requests) {
        inFlight += requests;
        inFlightAfterSending = inFlight;
    }

    void resolved(int requests) {
        inFlight -= requests;
    }

    /** A stall counts for little, so that it does not slow the calls that come after it. */
    void measured(long sampleNs) {
        roundTripNs += (Math.min(sampleNs, MAX_SAMPLE_NS) - roundTripNs) / 16;
    }

    boolean isBusy() {
        return inFlight >= BUSY_REQUESTS;
    }

    /** For what is decided between a turn's replies and its sending, when even a busy program may have little in flight. */
    boolean wasBusy() {
        return inFlightAfterSending >= BUSY_REQUESTS;
    }

    /** @param lingerNs what the program has asked for, or negative */
    long spacingNs(long lingerNs) {
        if (!isBusy()) return 0;
        if (lingerNs >= 0) return lingerNs;
        return Math.max(0, Math.min(MAX_SPACING_NS, (roundTripNs - QUICK_NS) / 2));
    }
}

package io.driftwood.client.program;

/**
 * How far apart a busy program's turns should be. A turn costs a packet to each node, at both ends, whether it carries
 * one request or fifty. So a program with many calls in flight lets a small part of a round trip pass between turns,
 * and one with few never waits. journal/planner-cpu.md has the measurements.
 */
final class Tempo {
    private static final int BUSY_REQUESTS = 16;
    private static final int TURNS_PER_ROUND_TRIP = 2;
    private static final long MOST_SPACING_NS = 400_000;

    private int inFlight;
    private long roundTripNs;

    void sent(int requests) {
        inFlight += requests;
    }

    void resolved(int requests) {
        inFlight -= requests;
    }

    /** A stall counts for little, so that it does not slow the calls that come after it. */
    void measured(long sampleNs) {
        roundTripNs += (Math.min(sampleNs, 2 * TURNS_PER_ROUND_TRIP * MOST_SPACING_NS) - roundTripNs) / 16;
    }

    long spacingNs() {
        return inFlight < BUSY_REQUESTS ? 0 : Math.min(MOST_SPACING_NS, roundTripNs / TURNS_PER_ROUND_TRIP);
    }
}

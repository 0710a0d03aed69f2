package io.driftwood.wire;

/**
 * A1: what a session tells a shard with a frame of reads, about its reads, or with a frame of writes, about its writes.
 *
 * @param wantedBytes the {@link #cost} of all that it has unanswered or queued
 * @param roundTripUs how long the latest frame took to be answered, or 0 if that has been told already
 */
public record Demand(int wantedBytes, int roundTripUs) {
    public static final Demand NONE = new Demand(0, 0);

    private static final int REQUEST_BYTES = 256;

    /** The credit that so many requests take. The bytes are their own, and for reads also those of their results. */
    public static long cost(long bytes, int requests) {
        return bytes + (long) REQUEST_BYTES * requests;
    }

    public static Demand read(Reader in) {
        return new Demand(in.i32(), in.i32());
    }

    public void write(Writer out) {
        out.i32(wantedBytes).i32(roundTripUs);
    }
}

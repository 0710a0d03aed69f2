package io.driftwood.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** What became of some replans, and how long they took from their intended starts. Tallies add up. */
public final class Tally {
    /** A miss counts as a replan that took this long. */
    public static final double MISS_MS = 60_000;

    static final String NOT_BEGUN = "the planner was too far behind to begin it";
    static final String NEVER_ENDED = "it was handed off, and never heard of again";

    static final int DIGITS = 3;
    static final long LONGEST_US = 3_600_000_000L;

    /** A replan is offered, and ends as won, lost, missed or wrong. */
    public enum Count {
        OFFERED(0),
        WON(1),
        /** It did all the work, and another replan of the order published first. */
        LOST(2),
        /** It was refused, its outcome was unknown at the deadline, or the planner was too far behind to begin it. */
        MISSED(3),
        WRONG(4),
        HANDED_OFF(5),
        MIGRATED(6);

        static final int KINDS = values().length;

        /** Its place among the counts that pass between processes. */
        final int code;

        Count(int code) {
            this.code = code;
        }
    }

    private final long[] counts;
    private final Histogram latenciesUs;
    private final Histogram roundTripsUs;
    private final Histogram refusalsUs;
    private final Failures failures;

    public Tally() {
        this(
                new long[Count.KINDS],
                new Histogram(DIGITS),
                new Histogram(DIGITS),
                new Histogram(DIGITS),
                new Failures());
    }

    Tally(long[] counts, Histogram latenciesUs, Histogram roundTripsUs, Histogram refusalsUs, Failures failures) {
        this.failures = failures;
        this.counts = counts;
        this.latenciesUs = latenciesUs;
        this.roundTripsUs = roundTripsUs;
        this.refusalsUs = refusalsUs;
    }

    public long get(Count count) {
        return counts[count.code];
    }

    public long acknowledged() {
        return get(Count.WON) + get(Count.LOST);
    }

    public long failed() {
        return get(Count.MISSED) + get(Count.WRONG);
    }

    /** The misses and the wrong answers, by their exception and its message. */
    public Map<String, Long> failures() {
        return failures.byKind();
    }

    /** The same by shard too, with the commonest first. */
    public List<Failures.Cause> causes() {
        return failures.causes();
    }

    long ended() {
        return acknowledged() + failed();
    }

    public void add(Tally other) {
        Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
        latenciesUs.add(other.latenciesUs);
        roundTripsUs.add(other.roundTripsUs);
        refusalsUs.add(other.refusalsUs);
        failures.add(other.failures);
    }

    /** Once the load has stopped, whatever was offered and never heard of again is a miss too. */
    void settle() {
        if (get(Count.OFFERED) > ended()) failures.add(NEVER_ENDED, get(Count.OFFERED) - ended());
        counts[Count.MISSED.code] = get(Count.OFFERED) - acknowledged() - get(Count.WRONG);
    }

    /** A percentile of all the replans that ended, with the misses and the wrong answers as the slowest. */
    public double percentileMs(double percent) {
        long answered = latenciesUs.getTotalCount();
        double rank = percent / 100 * (answered + failed());
        if (rank > answered) return MISS_MS;
        return answered == 0 ? 0 : latenciesUs.getValueAtPercentile(100 * rank / answered) / 1e3;
    }

    public double acknowledgedPercentileMs(double percent) {
        return latenciesUs.getValueAtPercentile(percent) / 1e3;
    }

    /** The median of the round trips that were timed meanwhile, or 0. */
    public double roundTripMs() {
        return roundTripsUs.getValueAtPercentile(50) / 1e3;
    }

    /** How many of the misses were refused for an overload. */
    public long refused() {
        return refusalsUs.getTotalCount();
    }

    /** How long that took, from the call. */
    public double refusalPercentileMs(double percent) {
        return refusalsUs.getValueAtPercentile(percent) / 1e3;
    }

    public double slowestAcknowledgedMs() {
        return latenciesUs.getMaxValue() / 1e3;
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(8 * counts.length
                + 3 * Integer.BYTES
                + failures.mostBytes()
                + refusalsUs.getNeededByteBufferCapacity()
                + latenciesUs.getNeededByteBufferCapacity()
                + roundTripsUs.getNeededByteBufferCapacity());
        for (long count : counts) out.putLong(count);
        write(latenciesUs, out);
        write(roundTripsUs, out);
        write(refusalsUs, out);
        failures.write(out);
        return Arrays.copyOf(out.array(), out.position());
    }

    static Tally fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long[] counts = new long[Count.KINDS];
        Arrays.setAll(counts, _ -> in.getLong());
        return new Tally(counts, read(in), read(in), read(in), Failures.read(in));
    }

    private static void write(Histogram histogram, ByteBuffer out) {
        int at = out.position();
        out.putInt(at, histogram.encodeIntoCompressedByteBuffer(out.position(at + Integer.BYTES), 1));
    }

    private static Histogram read(ByteBuffer in) {
        byte[] encoded = new byte[in.getInt()];
        in.get(encoded);
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a planner's tally is damaged", e);
        }
    }
}

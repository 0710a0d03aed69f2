package io.driftwood.simulator.timing;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** What became of the replans that ended in some stretch of time. Each is timed from when it was due. */
public final class ReplanTimes {
    private final LongArrayList doneNs = new LongArrayList();
    private final LongArrayList refusedNs = new LongArrayList();
    private long conflicts;
    private long failed;

    void done(long tookNs, boolean won) {
        doneNs.addLong(tookNs);
        if (!won) conflicts++;
    }

    void refused(long tookNs) {
        refusedNs.addLong(tookNs);
    }

    void fail() {
        failed++;
    }

    /** With those that lost their race, as the bench counts them. */
    public long done() {
        return doneNs.size();
    }

    public long conflicts() {
        return conflicts;
    }

    /** For an overload. */
    public long refused() {
        return refusedNs.size();
    }

    /** In any other way, such as at a deadline. */
    public long failed() {
        return failed;
    }

    public double doneMs(double percentile) {
        return percentileMs(doneNs, percentile);
    }

    public double refusedMs(double percentile) {
        return percentileMs(refusedNs, percentile);
    }

    private static double percentileMs(LongArrayList samplesNs, double percentile) {
        if (samplesNs.isEmpty()) return 0;
        long[] sorted = samplesNs.toLongArray();
        Arrays.sort(sorted);
        return sorted[(int) (percentile / 100 * (sorted.length - 1))] / 1e6;
    }
}

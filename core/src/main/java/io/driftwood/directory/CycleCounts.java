package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The replicated tally of cycles.
 *
 * @param begun the number of the latest to begin
 * @param lastFull the number of the latest that every shard swept
 * @param lastMs how long the latest to be completed took
 */
public record CycleCounts(long begun, long full, long partial, long lastFull, long lastMs) {
    public static final CycleCounts NONE = new CycleCounts(0, 0, 0, 0, 0);

    CycleCounts begin(long cycle) {
        return new CycleCounts(cycle, full, partial, lastFull, lastMs);
    }

    CycleCounts complete(long cycle, boolean isFull, long tookMs) {
        return isFull
                ? new CycleCounts(begun, full + 1, partial, cycle, tookMs)
                : new CycleCounts(begun, full, partial + 1, lastFull, tookMs);
    }

    void write(Writer out) {
        out.i64(begun).i64(full).i64(partial).i64(lastFull).i64(lastMs);
    }

    static CycleCounts read(Reader in) {
        return new CycleCounts(in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
    }
}

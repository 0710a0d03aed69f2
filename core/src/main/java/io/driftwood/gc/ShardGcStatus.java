package io.driftwood.gc;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How a shard stands, from a leader that a majority has confirmed since the question came (G5).
 *
 * @param activityCount changes whenever this leader does marking work
 * @param passive nothing is grey, and every mark sent or queued up to the latest activity is acknowledged
 * @param boundary the one that the shard still keeps, or 0 (Q4)
 * @param limitBytes see {@link GcLog#limitBytes}
 * @param highestProgram that of its fence
 */
public record ShardGcStatus(
        int shard,
        long term,
        long cycle,
        Phase phase,
        long activityCount,
        boolean passive,
        long boundary,
        long objects,
        long bytes,
        long allocated,
        long limitBytes,
        int highestProgram) {
    public void write(Writer out) {
        out.u16(shard)
                .i64(term)
                .i64(cycle)
                .code(phase)
                .i64(activityCount)
                .bool(passive)
                .i64(boundary);
        out.i64(objects).i64(bytes).i64(allocated).i64(limitBytes).i32(highestProgram);
    }

    public static ShardGcStatus read(Reader in) {
        return new ShardGcStatus(
                in.u16(),
                in.i64(),
                in.i64(),
                Phase.read(in),
                in.i64(),
                in.bool(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i32());
    }
}

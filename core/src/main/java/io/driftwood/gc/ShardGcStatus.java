package io.driftwood.gc;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How a shard stands, from a leader that a majority has confirmed since the question came (G5).
 *
 * @param activityCount has two halves: see {@link #slices} and {@link #arrivalStamp}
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
    public static long activity(long slices, int arrivalStamp) {
        return ((long) arrivalStamp << Integer.SIZE) | Integer.toUnsignedLong((int) slices);
    }

    /** G5: changes whenever this leader does marking work. */
    public int slices() {
        return (int) activityCount;
    }

    /** G18: changes whenever any leader logs a batch of marks. It is 0 before protocol 11. */
    public int arrivalStamp() {
        return (int) (activityCount >>> Integer.SIZE);
    }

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

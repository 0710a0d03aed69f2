package io.driftwood.collector;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How a shard stands, from a leader that a majority has confirmed since the question came (G5).
 *
 * @param work changes whenever this leader does marking work
 * @param quiet nothing is grey, and every mark sent or owed up to the latest work is acknowledged
 * @param horizon the one that the shard still keeps, or 0 (Q4)
 */
public record Answer(
        int shard,
        long term,
        long cycle,
        Phase phase,
        long work,
        boolean quiet,
        long horizon,
        long objects,
        long bytes,
        long allocated) {
    public void write(Writer out) {
        out.u16(shard).i64(term).i64(cycle).code(phase).i64(work).bool(quiet).i64(horizon);
        out.i64(objects).i64(bytes).i64(allocated);
    }

    public static Answer read(Reader in) {
        return new Answer(
                in.u16(),
                in.i64(),
                in.i64(),
                Phase.read(in),
                in.i64(),
                in.bool(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64());
    }
}

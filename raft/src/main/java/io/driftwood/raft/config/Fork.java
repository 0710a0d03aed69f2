package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The end of the log that a forced recovery went on from. Whatever comes later in that epoch is not in the group's past.
 *
 * @param lineage that of the log, since another past of the epoch may have the same indexes and terms
 * @param hadEveryWitness too few members were missing to have committed anything without the rest
 */
public record Fork(int epoch, int term, long index, Lineage lineage, boolean hadEveryWitness) {
    public void write(Writer out) {
        lineage.write(out.u8(epoch).i32(term).i64(index));
        out.bool(hadEveryWitness);
    }

    public static Fork read(Reader in) {
        return new Fork(in.u8(), in.i32(), in.i64(), Lineage.read(in), in.bool());
    }
}

package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The end of the log that a forced recovery went on from. Whatever comes later in that epoch is not in the group's past.
 *
 * @param hadEveryWitness too few members were missing to have committed anything without the rest
 */
public record Fork(int epoch, int term, long index, boolean hadEveryWitness) {
    void write(Writer out) {
        out.u8(epoch).i32(term).i64(index).bool(hadEveryWitness);
    }

    static Fork read(Reader in) {
        return new Fork(in.u8(), in.i32(), in.i64(), in.bool());
    }
}

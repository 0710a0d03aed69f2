package io.driftwood.replication;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The place in the log that a checkpoint stands for, and the roster in force there. */
record Cut(long index, int term, Roster roster) {
    static final Cut START = new Cut(0, 0, Roster.NONE);

    void write(Writer out) {
        roster.write(out.i64(index).i32(term));
    }

    static Cut read(Reader in) {
        return new Cut(in.i64(), in.i32(), Roster.read(in));
    }
}

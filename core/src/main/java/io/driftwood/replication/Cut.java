package io.driftwood.replication;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;

/** A place in the log, such as the one that a checkpoint stands for, and the roster in force there. */
record Cut(long index, int term, Roster roster) {
    static final Cut START = new Cut(0, 0, Roster.NONE);

    /** Raft's order of logs by their ends, with the epoch before all. */
    static final Comparator<Cut> ORDER = Comparator.comparingInt((Cut cut) -> cut.roster.epoch())
            .thenComparingInt(Cut::term)
            .thenComparingLong(Cut::index);

    boolean isAfter(Cut other) {
        return ORDER.compare(this, other) > 0;
    }

    void write(Writer out) {
        roster.write(out.i64(index).i32(term));
    }

    static Cut read(Reader in) {
        return new Cut(in.i64(), in.i32(), Roster.read(in));
    }
}

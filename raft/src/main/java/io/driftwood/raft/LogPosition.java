package io.driftwood.raft;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;

/** A place in the log, such as the one that a checkpoint stands for, and the roster in force there. */
record LogPosition(long index, int term, Configuration roster) {
    static final LogPosition START = new LogPosition(0, 0, Configuration.NONE);

    /** Raft's order of logs by their ends, with the epoch before all. */
    static final Comparator<LogPosition> ORDER = Comparator.comparingInt((LogPosition cut) -> cut.roster.epoch())
            .thenComparingInt(LogPosition::term)
            .thenComparingLong(LogPosition::index);

    boolean isAfter(LogPosition other) {
        return ORDER.compare(this, other) > 0;
    }

    void write(Writer out) {
        roster.write(out.i64(index).i32(term));
    }

    static LogPosition read(Reader in) {
        return new LogPosition(in.i64(), in.i32(), Configuration.read(in));
    }
}

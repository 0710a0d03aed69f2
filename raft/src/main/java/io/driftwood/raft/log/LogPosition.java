package io.driftwood.raft.log;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Lineage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;

/** A place in the log, such as the one that a checkpoint stands for, and the configuration in force there. */
public record LogPosition(long index, int term, Configuration configuration) {
    public static final LogPosition START = new LogPosition(0, 0, Configuration.NONE);

    /** Raft's order of logs by their ends, with the epoch before all. */
    public static final Comparator<LogPosition> ORDER = Comparator.comparingInt(
                    (LogPosition position) -> position.configuration.epoch())
            .thenComparingInt(LogPosition::term)
            .thenComparingLong(LogPosition::index);

    public boolean isAfter(LogPosition other) {
        return ORDER.compare(this, other) > 0;
    }

    /** Whether no one log can hold both. Raft's terms go on rising in a later epoch, which lacks nothing of the one before. */
    public boolean contradicts(LogPosition other) {
        return hasLaterTermNoFurtherThan(other) || other.hasLaterTermNoFurtherThan(this) || hasOtherLineageThan(other);
    }

    /** Whether one has passed by a full-restart recovery of the other's without it. */
    public boolean hasOtherLineageThan(LogPosition other) {
        Lineage own = configuration.lineage();
        Lineage others = other.configuration.lineage();
        return own.misses(others, index) || others.misses(own, other.index);
    }

    private boolean hasLaterTermNoFurtherThan(LogPosition other) {
        return index <= other.index && term > other.term;
    }

    public int epoch() {
        return configuration.epoch();
    }

    /** Tells apart logs that have gone on from different recoveries, and so use the same indexes. */
    public int past() {
        return configuration.lineage().markAt(index);
    }

    /** F6: as it goes with every heartbeat. */
    public LogPosition abridged() {
        return new LogPosition(
                index, term, configuration.withLineage(configuration.lineage().abridged()));
    }

    /** F7: whether a log that is committed up to here is sure to lack that place. */
    public boolean lacks(int itsPast, long itsIndex) {
        if (itsIndex == START.index) return false;
        Lineage lineage = configuration.lineage();
        return itsIndex > index || (lineage.remembers(itsIndex) && lineage.markAt(itsIndex) != itsPast);
    }

    public void write(Writer out) {
        configuration.write(out.i64(index).i32(term));
    }

    public static LogPosition read(Reader in) {
        return new LogPosition(in.i64(), in.i32(), Configuration.read(in));
    }
}

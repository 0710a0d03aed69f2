package io.driftwood.raft.log;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Fork;
import io.driftwood.raft.config.Lineage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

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

    /** Whether no one log can hold both. A later epoch may have gone on without anything, so it contradicts nothing. */
    public boolean contradicts(LogPosition other) {
        if (configuration.epoch() != other.configuration.epoch()) return false;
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
    public boolean lacks(int itsEpoch, int itsPast, long itsIndex) {
        if (itsIndex == START.index) return false;
        if (itsEpoch > epoch() || forkWithout(itsEpoch, itsIndex) != null) return true;
        Lineage lineage = configuration.lineage();
        return itsIndex > index || (lineage.remembers(itsIndex) && lineage.markAt(itsIndex) != itsPast);
    }

    /** Whether a forced recovery went on without that place, and could not claim to lose nothing. */
    public boolean hasGivenUp(int itsEpoch, long itsIndex) {
        Fork fork = forkWithout(itsEpoch, itsIndex);
        return fork != null && !fork.hadEveryWitness();
    }

    /** Whether a place that {@link #hasGivenUp} lies ahead of the log that the group went on from, in the same past. */
    public boolean wasOnTheWayTo(int itsEpoch, int itsPast, long itsIndex) {
        Fork fork = forkWithout(itsEpoch, itsIndex);
        return fork != null && fork.lineage().markAt(fork.index()) == itsPast;
    }

    /** The forced recovery that went on from before that place of an older epoch, if one did. */
    private @Nullable Fork forkWithout(int itsEpoch, long itsIndex) {
        if (itsEpoch >= epoch()) return null;
        for (Fork fork : configuration.forks().reversed()) {
            if (fork.epoch() <= itsEpoch) return fork.epoch() < itsEpoch || fork.index() < itsIndex ? fork : null;
        }
        return null;
    }

    public void write(Writer out) {
        configuration.write(out.i64(index).i32(term));
    }

    public static LogPosition read(Reader in) {
        return new LogPosition(in.i64(), in.i32(), Configuration.read(in));
    }
}

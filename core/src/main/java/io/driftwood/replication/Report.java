package io.driftwood.replication;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one member stands, in answer to a survey (R4).
 *
 * @param possibleMembers the nodes that may have acknowledged entries which this log lacks
 * @param founder its placement names its process as a founder
 */
record Report(
        Identity from,
        long term,
        Standing standing,
        int lastTerm,
        long lastIndex,
        Roster roster,
        List<Integer> possibleMembers,
        @Nullable Placement placement,
        boolean founder) {
    /** Raft's order of logs, with the epoch before all. */
    static final Comparator<Report> BY_LOG = Comparator.comparingInt((Report report) -> report.roster.epoch())
            .thenComparingInt(Report::lastTerm)
            .thenComparingLong(Report::lastIndex);

    enum Standing {
        /** This identity has never voted or acknowledged, so its log is just as it found it. */
        FROZEN,
        JOINED,
        LEADING,
        /** Leading, with this roster committed. */
        ESTABLISHED
    }

    int node() {
        return from.node();
    }

    boolean isEmpty() {
        return lastIndex == 0;
    }

    boolean isFrozen() {
        return standing == Standing.FROZEN;
    }

    boolean leads() {
        return standing == Standing.LEADING || standing == Standing.ESTABLISHED;
    }

    void write(Writer out) {
        roster.write(out.code(standing).i32(lastTerm).i64(lastIndex));
        writePlacement(placement, out.list(possibleMembers, (node, to) -> to.i32(node)));
        out.bool(founder);
    }

    static Report read(Header header, Reader in) {
        return new Report(
                header.from(),
                header.term(),
                in.oneOf(Standing.values()),
                in.i32(),
                in.i64(),
                Roster.read(in),
                in.list(Reader::i32),
                readPlacement(in),
                in.bool());
    }

    static Writer writePlacement(@Nullable Placement placement, Writer out) {
        out.bool(placement != null);
        if (placement != null) placement.write(out);
        return out;
    }

    static @Nullable Placement readPlacement(Reader in) {
        return in.bool() ? Placement.read(in) : null;
    }
}

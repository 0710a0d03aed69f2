package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one member stands, in answer to a survey (R4).
 *
 * @param end the end of its log
 * @param committed the latest place that it knows to be committed, even if it has since deleted its copy
 * @param possibleMembers the nodes that may have acknowledged entries which this log lacks
 * @param founder its placement names its process as a founder
 */
record RecoveryReport(
        Identity from,
        long term,
        Standing standing,
        LogPosition end,
        LogPosition committed,
        List<Integer> possibleMembers,
        @Nullable GroupPlacement placement,
        boolean founder) {
    static final Comparator<RecoveryReport> BY_LOG = Comparator.comparing(RecoveryReport::end, LogPosition.ORDER);

    enum Standing implements Coded {
        /** This identity has never voted or acknowledged, so its log is just as it found it. */
        RECOVERING(0),
        JOINED(1),
        LEADING(2),
        /** Leading, with this roster committed, and with a copy on the disk of each of its voters. */
        ESTABLISHED(3);

        private static final Codes<Standing> CODES = Codes.of(Standing.class);

        private final int code;

        Standing(int code) {
            this.code = code;
        }

        static Standing read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    int node() {
        return from.node();
    }

    Configuration roster() {
        return end.roster();
    }

    boolean isEmpty() {
        return end.index() == 0;
    }

    boolean isFrozen() {
        return standing == Standing.RECOVERING;
    }

    boolean leads() {
        return standing == Standing.LEADING || standing == Standing.ESTABLISHED;
    }

    void write(Writer out) {
        end.write(out.code(standing));
        committed.write(out);
        writePlacement(placement, out.list(possibleMembers, (node, to) -> to.i32(node)));
        out.bool(founder);
    }

    static RecoveryReport read(RaftHeader header, Reader in) {
        return new RecoveryReport(
                header.from(),
                header.term(),
                Standing.read(in),
                LogPosition.read(in),
                LogPosition.read(in),
                in.list(Reader::i32),
                readPlacement(in),
                in.bool());
    }

    static Writer writePlacement(@Nullable GroupPlacement placement, Writer out) {
        out.bool(placement != null);
        if (placement != null) placement.write(out);
        return out;
    }

    static @Nullable GroupPlacement readPlacement(Reader in) {
        return in.bool() ? GroupPlacement.read(in) : null;
    }
}

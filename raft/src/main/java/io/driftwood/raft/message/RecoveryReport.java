package io.driftwood.raft.message;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one member stands, in answer to a query (R4).
 *
 * @param end the end of its log
 * @param committed the latest place that it knows to be committed, even if it has since deleted its copy
 * @param possibleMembers the nodes that may have acknowledged entries which this log lacks
 * @param keptSince none if its copy is whole. Otherwise incarnations since whose start the node has lost nothing, or
 *     {@link RaftLog#OLD_COPY}, or {@link RaftLog#markOfEpoch}
 * @param vouchedFor see {@link VouchMessage}
 * @param endInDoubt see {@link RaftLog#isEndInDoubt}
 */
public record RecoveryReport(
        Identity from,
        long term,
        Standing standing,
        LogPosition end,
        LogPosition committed,
        List<Integer> possibleMembers,
        @Nullable GroupPlacement placement,
        List<Long> keptSince,
        boolean vouchedFor,
        boolean endInDoubt) {
    public static final Comparator<RecoveryReport> BY_LOG =
            Comparator.comparing(RecoveryReport::end, LogPosition.ORDER);

    public enum Standing implements Coded {
        /** This identity has never voted or acknowledged, so its log is just as it found it. */
        RECOVERING(0),
        JOINED(1),
        LEADING(2),
        /** Leading, with this configuration committed, and with a copy on the disk of each of its voters. */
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

    public int node() {
        return from.node();
    }

    public Configuration configuration() {
        return end.configuration();
    }

    public boolean isEmpty() {
        return end.index() == 0;
    }

    public boolean isWhole() {
        return keptSince.isEmpty();
    }

    /** Whether a copy that is not whole has been kept since before this epoch could begin. */
    public boolean isKeptFor(int epoch) {
        return epoch > 0 && keptSince.contains(RaftLog.markOfEpoch(epoch));
    }

    public boolean isOldCopy() {
        return keptSince.contains(RaftLog.OLD_COPY) && !isEmpty();
    }

    public boolean isRecovering() {
        return standing == Standing.RECOVERING;
    }

    public boolean leads() {
        return standing == Standing.LEADING || standing == Standing.ESTABLISHED;
    }

    void write(Writer out) {
        end.write(out.code(standing));
        committed.write(out);
        GroupPlacement.writeOptional(placement, out.list(possibleMembers, (node, to) -> to.i32(node)));
        out.list(keptSince, (each, to) -> to.i64(each)).bool(vouchedFor).bool(endInDoubt);
    }

    static RecoveryReport read(RaftHeader header, Reader in) {
        return new RecoveryReport(
                header.from(),
                header.term(),
                Standing.read(in),
                LogPosition.read(in),
                LogPosition.read(in),
                in.list(Reader::i32),
                GroupPlacement.readOptional(in),
                in.list(Reader::i64),
                in.bool(),
                in.bool());
    }
}

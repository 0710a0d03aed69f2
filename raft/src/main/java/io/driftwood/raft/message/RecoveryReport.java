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
 *     {@link RaftLog#OLD_COPY}
 * @param excuse what an operator has told this identity, if anything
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
        @Nullable Excuse excuse,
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

    /** Whether it has only the state that the group was founded on. That names no members, so it can't tell who has gone on from there. */
    public boolean hasOnlyFoundingState() {
        return !isEmpty() && configuration().voters().isEmpty();
    }

    public boolean isWhole() {
        return keptSince.isEmpty();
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

    /** All but the sender and the term, which go in the header. */
    public void write(Writer out) {
        end.write(out.code(standing));
        committed.write(out);
        GroupPlacement.writeOptional(placement, out.list(possibleMembers, (node, to) -> to.i32(node)));
        out.list(keptSince, (each, to) -> to.i64(each)).bool(excuse != null);
        if (excuse != null) excuse.write(out);
        out.bool(endInDoubt);
    }

    public static RecoveryReport read(Identity from, long term, Reader in) {
        return new RecoveryReport(
                from,
                term,
                Standing.read(in),
                LogPosition.read(in),
                LogPosition.read(in),
                in.list(Reader::i32),
                GroupPlacement.readOptional(in),
                in.list(Reader::i64),
                in.bool() ? Excuse.read(in) : null,
                in.bool());
    }
}

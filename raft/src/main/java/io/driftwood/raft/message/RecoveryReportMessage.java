package io.driftwood.raft.message;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link RecoveryQueryMessage}. The report's sender and term are those of the header.
 *
 * @param placement as in the query, but the latest that this sender knows
 * @param sentNs the query's
 */
public record RecoveryReportMessage(@Nullable GroupPlacement placement, long sentNs, RecoveryReport report)
        implements RaftMessageBody {
    public static RecoveryReportMessage read(RaftHeader header, Reader in) {
        return new RecoveryReportMessage(
                GroupPlacement.readOptional(in), in.i64(), RecoveryReport.read(header.from(), header.term(), in));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_REPORT;
    }

    @Override
    public void write(Writer out) {
        report.write(GroupPlacement.writeOptional(placement, out).i64(sentNs));
    }
}

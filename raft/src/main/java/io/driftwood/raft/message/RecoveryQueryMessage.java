package io.driftwood.raft.message;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A member without a leader asks how another stands (R4).
 *
 * @param placement the latest that the sender knows, since it may have begun an epoch that the other has not heard of
 * @param sentNs by the sender's clock
 * @param committed the latest place that the sender knows to be committed
 */
public record RecoveryQueryMessage(@Nullable GroupPlacement placement, long sentNs, LogPosition committed)
        implements RaftMessageBody {
    public static RecoveryQueryMessage read(Reader in) {
        return new RecoveryQueryMessage(GroupPlacement.readOptional(in), in.i64(), LogPosition.read(in));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_QUERY;
    }

    @Override
    public void write(Writer out) {
        committed.write(GroupPlacement.writeOptional(placement, out).i64(sentNs));
    }
}

package io.driftwood.raft.message;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A member without a leader asks how another stands (R4).
 *
 * @param placement the latest that the sender knows, since it may have begun an epoch that the other has not heard of
 * @param sentNs by the sender's clock
 */
public record RecoveryQueryMessage(@Nullable GroupPlacement placement, long sentNs) implements RaftMessageBody {
    public static RecoveryQueryMessage read(Reader in) {
        return new RecoveryQueryMessage(GroupPlacement.readOptional(in), in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_QUERY;
    }

    @Override
    public void write(Writer out) {
        GroupPlacement.writeOptional(placement, out).i64(sentNs);
    }
}

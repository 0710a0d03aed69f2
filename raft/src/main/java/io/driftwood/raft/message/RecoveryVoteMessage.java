package io.driftwood.raft.message;

import io.driftwood.raft.config.Fork;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * Asks a recovering member to accept the sender as this term's leader (R4).
 *
 * @param continuesLog the sender's log is of the same epoch as that member's, and has all that it reported as committed
 * @param forks those of the configuration that the sender would lead with
 */
public record RecoveryVoteMessage(boolean continuesLog, List<Fork> forks) implements RaftMessageBody {
    public static RecoveryVoteMessage read(Reader in) {
        return new RecoveryVoteMessage(in.bool(), in.list(Fork::read));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_VOTE;
    }

    @Override
    public void write(Writer out) {
        out.bool(continuesLog).list(forks, Fork::write);
    }
}

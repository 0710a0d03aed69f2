package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Asks a recovering member to accept the sender as this term's leader (R4).
 *
 * @param logEpoch that of the last configuration in the sender's log
 */
public record RecoveryVoteMessage(int logEpoch) implements RaftMessageBody {
    public static RecoveryVoteMessage read(Reader in) {
        return new RecoveryVoteMessage(in.u8());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_VOTE;
    }

    @Override
    public void write(Writer out) {
        out.u8(logEpoch);
    }
}

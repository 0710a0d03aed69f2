package io.driftwood.raft.message;

import io.driftwood.wire.Writer;

/** Asks a recovering member to accept the sender as this term's leader (R4). */
public record RecoveryVoteMessage() implements RaftMessageBody {
    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_VOTE;
    }

    @Override
    public void write(Writer out) {}
}

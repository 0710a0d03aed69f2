package io.driftwood.raft.message;

import io.driftwood.wire.Writer;

/** Answers a {@link RecoveryVoteMessage}, once its term is on the disk. */
public record RecoveryVoteGrantedMessage() implements RaftMessageBody {

    @Override
    public RaftMessageType type() {
        return RaftMessageType.RECOVERY_VOTE_GRANTED;
    }

    @Override
    public void write(Writer out) {}
}

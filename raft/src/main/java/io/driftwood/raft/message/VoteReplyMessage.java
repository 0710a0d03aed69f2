package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Answers a {@link VoteMessage}. A vote is granted only once its term is on the disk. */
public record VoteReplyMessage(boolean granted) implements RaftMessageBody {
    public static VoteReplyMessage read(Reader in) {
        return new VoteReplyMessage(in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.VOTE_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.bool(granted);
    }
}

package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Answers a {@link PreVoteMessage}. It promises nothing, so it waits for no disk. */
public record PreVoteReplyMessage(boolean granted) implements RaftMessageBody {
    public static PreVoteReplyMessage read(Reader in) {
        return new PreVoteReplyMessage(in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.PRE_VOTE_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.bool(granted);
    }
}

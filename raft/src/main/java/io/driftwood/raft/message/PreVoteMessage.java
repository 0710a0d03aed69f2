package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Asks whether a vote would be granted in the header's term, which nobody enters for that (thesis 9.6). */
public record PreVoteMessage(long lastIndex, int lastTerm) implements RaftMessageBody {
    public static PreVoteMessage read(Reader in) {
        return new PreVoteMessage(in.i64(), in.i32());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.PRE_VOTE;
    }

    @Override
    public void write(Writer out) {
        out.i64(lastIndex).i32(lastTerm);
    }
}

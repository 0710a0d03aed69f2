package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * RequestVote.
 *
 * @param sticky whether a voter that still hears from a leader refuses it (thesis 4.2.3); false in a transfer
 */
public record VoteMessage(long lastIndex, int lastTerm, boolean sticky) implements RaftMessageBody {
    public static VoteMessage read(Reader in) {
        return new VoteMessage(in.i64(), in.i32(), in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.VOTE;
    }

    @Override
    public void write(Writer out) {
        out.i64(lastIndex).i32(lastTerm).bool(sticky);
    }
}

package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The logs don't match at {@code previousIndex}, or the leader's term is over. It should try {@code hintIndex} next.
 */
public record AppendRejectedMessage(long attempt, long previousIndex, long hintIndex) implements RaftMessageBody {
    public static AppendRejectedMessage read(Reader in) {
        return new AppendRejectedMessage(in.i64(), in.i64(), in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.APPEND_REJECTED;
    }

    @Override
    public void write(Writer out) {
        out.i64(attempt).i64(previousIndex).i64(hintIndex);
    }
}

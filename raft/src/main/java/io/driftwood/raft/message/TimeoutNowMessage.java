package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The leader asks a follower whose log ends just there to campaign at once (thesis 3.10). */
public record TimeoutNowMessage(long lastIndex, int lastTerm) implements RaftMessageBody {
    public static TimeoutNowMessage read(Reader in) {
        return new TimeoutNowMessage(in.i64(), in.i32());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.TIMEOUT_NOW;
    }

    @Override
    public void write(Writer out) {
        out.i64(lastIndex).i32(lastTerm);
    }
}

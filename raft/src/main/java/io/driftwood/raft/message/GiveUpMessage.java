package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * An operator's word to a member that keeps entries which a forced recovery has left out: they may go (R8).
 *
 * @param process the incarnation of the node's process that the operator was shown
 */
public record GiveUpMessage(long process) implements RaftMessageBody {
    public static GiveUpMessage read(Reader in) {
        return new GiveUpMessage(in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.GIVE_UP;
    }

    @Override
    public void write(Writer out) {
        out.i64(process);
    }
}

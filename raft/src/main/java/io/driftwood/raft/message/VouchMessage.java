package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * An operator's word to a member that has no whole copy: every node is up, and no disk is old (R4).
 *
 * @param process the incarnation of the node's process that the operator was shown
 */
public record VouchMessage(long process) implements RaftMessageBody {
    public static VouchMessage read(Reader in) {
        return new VouchMessage(in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.VOUCH;
    }

    @Override
    public void write(Writer out) {
        out.i64(process);
    }
}

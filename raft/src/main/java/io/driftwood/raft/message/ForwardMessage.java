package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** R12. Asks the receiver to send the rest of the frame, which is a whole message with its own header, to that node. */
public record ForwardMessage(int node) implements RaftMessageBody {
    public static ForwardMessage read(Reader in) {
        return new ForwardMessage(in.i32());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.FORWARD;
    }

    @Override
    public void write(Writer out) {
        out.i32(node);
    }
}

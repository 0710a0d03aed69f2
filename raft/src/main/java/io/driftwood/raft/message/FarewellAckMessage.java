package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Answers a {@link FarewellMessage}, whose flag it repeats. */
public record FarewellAckMessage(boolean isFromSponsor) implements RaftMessageBody {
    public static FarewellAckMessage read(Reader in) {
        return new FarewellAckMessage(in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.FAREWELL_ACK;
    }

    @Override
    public void write(Writer out) {
        out.bool(isFromSponsor);
    }
}

package io.driftwood.raft.message;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * R10. The identity that the header names has ended, in the header's term, since its node is stopping.
 *
 * @param end the end of its log
 * @param isToSponsor whether the receiver is the one member without which its successor is not to be trusted
 */
public record FarewellMessage(LogPosition end, boolean isToSponsor) implements RaftMessageBody {
    public static FarewellMessage read(Reader in) {
        return new FarewellMessage(LogPosition.read(in), in.bool());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.FAREWELL;
    }

    @Override
    public void write(Writer out) {
        end.write(out);
        out.bool(isToSponsor);
    }
}

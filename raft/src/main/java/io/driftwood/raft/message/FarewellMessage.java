package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * R10. The identity that the header names has ended, in the header's term, since its node is stopping.
 *
 * @param end the end of its log
 * @param isToSponsor whether the receiver is the one member without which its successor is not to be trusted
 * @param handedOn those whose sponsor the receiver becomes, in the sender's place
 */
public record FarewellMessage(LogPosition end, boolean isToSponsor, List<Identity> handedOn)
        implements RaftMessageBody {
    public static FarewellMessage read(Reader in) {
        return new FarewellMessage(LogPosition.read(in), in.bool(), in.list(Identity::read));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.FAREWELL;
    }

    @Override
    public void write(Writer out) {
        end.write(out);
        out.bool(isToSponsor).list(handedOn, Identity::write);
    }
}

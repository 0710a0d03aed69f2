package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * F8: a leader has dropped a frame, since its shard has been through a full restart that the program has not taken in.
 *
 * @param upNs how long the leader's process has run
 */
public record RestartedMessage(Milestone milestone, long upNs) implements MessageBody {
    public static RestartedMessage read(Reader in) {
        return new RestartedMessage(Milestone.read(in), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.RESTARTED;
    }

    @Override
    public void write(Writer out) {
        milestone.write(out);
        out.i64(upNs);
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;

/** F7: a leader has dropped a frame that names a later epoch than its own, and a majority has confirmed it since. */
public record OlderEpochMessage() implements MessageBody {
    @Override
    public MessageType type() {
        return MessageType.OLDER_EPOCH;
    }

    @Override
    public void write(Writer out) {}
}

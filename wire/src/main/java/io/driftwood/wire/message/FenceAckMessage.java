package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;

/** The shard has applied the program's fence, so every write of those that it excludes has landed or never will. */
public record FenceAckMessage() implements MessageBody {
    @Override
    public MessageType type() {
        return MessageType.FENCE_ACK;
    }

    @Override
    public void write(Writer out) {}
}

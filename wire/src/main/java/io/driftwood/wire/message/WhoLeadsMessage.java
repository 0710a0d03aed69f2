package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;

/** A member that knows answers with a REDIRECT, even to itself. */
public record WhoLeadsMessage() implements MessageBody {
    @Override
    public MessageType type() {
        return MessageType.WHO_LEADS;
    }

    @Override
    public void write(Writer out) {}
}

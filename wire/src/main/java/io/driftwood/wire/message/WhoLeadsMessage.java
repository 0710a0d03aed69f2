package io.driftwood.wire.message;

import io.driftwood.wire.Message;
import io.driftwood.wire.Writer;

/** A member that knows answers with a REDIRECT, even to itself. */
public record WhoLeadsMessage() implements MessageBody {
    @Override
    public Message type() {
        return Message.WHO_LEADS;
    }

    @Override
    public void write(Writer out) {}
}

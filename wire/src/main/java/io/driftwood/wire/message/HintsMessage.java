package io.driftwood.wire.message;

import io.driftwood.wire.Forwardings;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Committed forwarders, from a member that need not lead, and may be behind (T8). */
public record HintsMessage(Forwardings forwarders) implements MessageBody {
    public static HintsMessage read(Reader in) {
        return new HintsMessage(Forwardings.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.HINTS;
    }

    @Override
    public void write(Writer out) {
        forwarders.write(out);
    }
}

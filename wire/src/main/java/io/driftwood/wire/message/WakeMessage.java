package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A condition of this wait may no longer hold. It is only a hint (W1). */
public record WakeMessage(long token) implements MessageBody {
    public static WakeMessage read(Reader in) {
        return new WakeMessage(in.i64());
    }

    /** X9: the claim of this number is about to be first at the shard. No watch has a negative token. */
    public static WakeMessage forClaim(long number) {
        return new WakeMessage(-number);
    }

    @Override
    public MessageType type() {
        return MessageType.WAKE;
    }

    @Override
    public void write(Writer out) {
        out.i64(token);
    }
}

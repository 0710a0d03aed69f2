package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Sent twice a second. It renews the lease, and tells the coordinator which link to use. If attempts have ended since the last one,
 * their {@code AttemptCounts} follow it, which a coordinator of release 0.1.0 passes over.
 *
 * @param handles how many references the program holds, for status
 */
public record RenewMessage(long handles) implements MessageBody {
    public static RenewMessage read(Reader in) {
        return new RenewMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.RENEW;
    }

    @Override
    public void write(Writer out) {
        out.i64(handles);
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * T3: a program that wants a long lease joins with a short one, and asks for its own only once its connect can no longer be refused.
 *
 * @param leaseMs as in a {@link JoinMessage}
 */
public record ConfirmJoinMessage(long leaseMs) implements MessageBody {
    public static final int SINCE_PROTOCOL = 12;

    /** What it joins with. No other lease is ever changed. */
    public static final long PROVISIONAL_LEASE_MS = 30_000;

    public static ConfirmJoinMessage read(Reader in) {
        return new ConfirmJoinMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.CONFIRM_JOIN;
    }

    @Override
    public void write(Writer out) {
        out.i64(leaseMs);
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The program is closing. It is answered by EXPIRED.
 *
 * @param boundary the one that it leaves behind, or 0 (Q4)
 */
public record LeaveMessage(long boundary) implements MessageBody {
    public static LeaveMessage read(Reader in) {
        return new LeaveMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.LEAVE;
    }

    @Override
    public void write(Writer out) {
        out.i64(boundary);
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The program is closing. It is answered by EXPIRED.
 *
 * @param boundary the one that it leaves behind, or 0 (Q4)
 * @param holdsMessages it may still have leases, so the shards are to fence it at once (T2)
 */
public record LeaveMessage(long boundary, boolean holdsMessages) implements MessageBody {
    public static LeaveMessage read(Reader in) {
        return new LeaveMessage(in.i64(), in.bool());
    }

    @Override
    public MessageType type() {
        return MessageType.LEAVE;
    }

    @Override
    public void write(Writer out) {
        out.i64(boundary).bool(holdsMessages);
    }
}

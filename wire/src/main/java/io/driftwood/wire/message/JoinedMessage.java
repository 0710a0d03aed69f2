package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Gives a program its id, its secret key and its lease.
 *
 * @param boundary the latest (Q1)
 * @param fence who had expired by then, sealed so that no program can alter it. Empty if nobody had (T5)
 * @param milestone a place in the directory's log that has the program (F7)
 */
public record JoinedMessage(
        long nonce, int program, long key, long leaseMs, OutageBoundary boundary, byte[] fence, Milestone milestone)
        implements MessageBody {
    public static JoinedMessage read(Reader in) {
        return new JoinedMessage(
                in.i64(), in.i32(), in.i64(), in.i64(), OutageBoundary.read(in), in.bytes(), Milestone.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.JOINED;
    }

    @Override
    public void write(Writer out) {
        out.i64(nonce).i32(program).i64(key).i64(leaseMs);
        boundary.write(out);
        milestone.write(out.bytes(fence));
    }
}

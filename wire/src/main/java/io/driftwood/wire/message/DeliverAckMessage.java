package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The destination has applied a {@link DeliverMessage} with so many bytes of deliveries (X3). It goes to the source's group.
 *
 * @param isAwaited whether calls there have lately had to wait for deliveries, so that none should be deferred (N9)
 */
public record DeliverAckMessage(int destination, long term, long position, int bytes, boolean isAwaited)
        implements MessageBody {
    public static DeliverAckMessage read(Reader in) {
        return new DeliverAckMessage(in.u16(), in.i64(), in.i64(), in.i32(), in.bool());
    }

    @Override
    public MessageType type() {
        return MessageType.DELIVER_ACK;
    }

    @Override
    public void write(Writer out) {
        out.u16(destination).i64(term).i64(position).i32(bytes).bool(isAwaited);
    }
}

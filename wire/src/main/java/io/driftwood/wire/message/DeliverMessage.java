package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A stretch of the source's outbox (X2). This is its head, and whole {@link DeliveryKind deliveries} fill the rest of
 * the frame. Applying one twice does no harm.
 *
 * @param term the source's. A position can be used again, but never a term
 * @param position of the stretch, among all the bytes that the source has ever had for this destination
 */
public record DeliverMessage(int source, long term, long position) implements MessageBody {
    public static DeliverMessage read(Reader in) {
        return new DeliverMessage(in.u16(), in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.DELIVER;
    }

    @Override
    public void write(Writer out) {
        out.u16(source).i64(term).i64(position);
    }
}

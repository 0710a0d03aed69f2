package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** X15: an acknowledgement which also says that each immutable object of the stretch now exists, with the image that was posted. */
public record FilledMessage(DeliverAckMessage ack) implements MessageBody {
    public static FilledMessage read(Reader in) {
        return new FilledMessage(DeliverAckMessage.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.FILLED;
    }

    @Override
    public void write(Writer out) {
        ack.write(out);
    }
}

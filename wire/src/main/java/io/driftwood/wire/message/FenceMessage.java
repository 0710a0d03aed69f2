package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * T5: has a shard refuse the programs that had expired when this one joined.
 *
 * @param fence as it came in the {@link JoinedMessage}
 */
public record FenceMessage(byte[] fence) implements MessageBody {
    public static FenceMessage read(Reader in) {
        return new FenceMessage(in.bytes());
    }

    @Override
    public MessageType type() {
        return MessageType.FENCE;
    }

    @Override
    public void write(Writer out) {
        out.bytes(fence);
    }
}

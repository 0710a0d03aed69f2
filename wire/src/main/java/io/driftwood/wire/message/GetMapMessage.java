package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Says which map the sender has: both are 0 at first. Any node answers, if its map is newer or another cluster's.
 */
public record GetMapMessage(long cluster, long version) implements MessageBody {
    public static GetMapMessage read(Reader in) {
        return new GetMapMessage(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.GET_MAP;
    }

    @Override
    public void write(Writer out) {
        out.i64(cluster).i64(version);
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A node's latest map. */
public record MapMessage(ClusterMap map) implements MessageBody {
    public static MapMessage read(Reader in) {
        return new MapMessage(ClusterMap.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.MAP;
    }

    @Override
    public void write(Writer out) {
        map.write(out);
    }
}

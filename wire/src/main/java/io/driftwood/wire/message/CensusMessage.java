package io.driftwood.wire.message;

import io.driftwood.wire.Forwardings;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** After an upgrade, one shard tells another the ids of the objects that had migrated there (T7). The answer is a {@link ProbeAckMessage}, with the forwarders whose copies still have no id. */
public record CensusMessage(int source, long token, Forwardings forwarders) implements MessageBody {
    public static CensusMessage read(Reader in) {
        return new CensusMessage(in.u16(), in.i64(), Forwardings.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.CENSUS;
    }

    @Override
    public void write(Writer out) {
        forwarders.write(out.u16(source).i64(token));
    }
}

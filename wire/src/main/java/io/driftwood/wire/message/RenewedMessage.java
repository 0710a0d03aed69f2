package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * The lease is renewed.
 *
 * @param shortages empty unless room is running out
 */
public record RenewedMessage(long mapVersion, List<Shortage> shortages) implements MessageBody {
    public static RenewedMessage read(Reader in) {
        return new RenewedMessage(in.i64(), in.list(Shortage::read));
    }

    @Override
    public MessageType type() {
        return MessageType.RENEWED;
    }

    @Override
    public void write(Writer out) {
        out.i64(mapVersion).list(shortages, Shortage::write);
    }
}

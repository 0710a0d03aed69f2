package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * The lease is renewed.
 *
 * @param shortages empty unless room is running out
 * @param committed F7: how far the directory's log has got
 */
public record RenewedMessage(long mapVersion, List<Shortage> shortages, Milestone committed) implements MessageBody {
    public static RenewedMessage read(Reader in) {
        return new RenewedMessage(in.i64(), in.list(Shortage::read), Milestone.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.RENEWED;
    }

    @Override
    public void write(Writer out) {
        committed.write(out.i64(mapVersion).list(shortages, Shortage::write));
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The requests that a program is about to make, as a {@link RequestList}, from the shard whose answer will lead it to.
 *
 * @param budget how many more requests these may give rise to, at all shards together
 */
public record PassedReadMessage(long session, long budget) implements MessageBody {
    public static PassedReadMessage read(Reader in) {
        return new PassedReadMessage(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.PASSED_READ;
    }

    @Override
    public void write(Writer out) {
        out.i64(session).i64(budget);
    }
}

package io.driftwood.client.internal.common;

import io.driftwood.wire.Demand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProgramHeader;

/**
 * Turns a message into a frame, with the program's id and key, and what it has seen of the group, where the message calls for them.
 */
public final class MessageEncoder {
    public final Milestones seen = new Milestones();

    private final Writer out = new Writer(1024);
    private final ProgramHeader header = new ProgramHeader();

    /** All are 0 until the program has joined. */
    public void identify(int program, long key, int loop) {
        header.set(program, key, loop);
    }

    /** Makes a frame in the one buffer, so it must be sent before the next is made. */
    public Writer frame(int group, MessageBody body) {
        return frame(out, group, body);
    }

    /** The same, for a frame of requests (A1). */
    public Writer frame(int group, Demand demand, MessageBody body) {
        return frame(out, group, demand, body);
    }

    public Writer frame(Writer buffer, int group, MessageBody body) {
        return frame(buffer, group, Demand.NONE, body);
    }

    private Writer frame(Writer buffer, int group, Demand demand, MessageBody body) {
        buffer.begin(body.type(), group);
        if (body.type().sender() == MessageType.Sender.PROGRAM)
            header.having(seen.of(group)).wanting(demand).write(buffer);
        body.write(buffer);
        return buffer;
    }
}

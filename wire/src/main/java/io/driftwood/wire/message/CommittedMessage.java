package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** How far the group has got. It goes ahead of an answer, to a program whose frames say what it has seen (F7). */
public record CommittedMessage(Milestone milestone) implements MessageBody {
    public static CommittedMessage read(Reader in) {
        return new CommittedMessage(Milestone.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.COMMITTED;
    }

    @Override
    public void write(Writer out) {
        milestone.write(out);
    }
}

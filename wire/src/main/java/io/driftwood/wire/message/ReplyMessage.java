package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Answers a READ or a WRITE. An outcome for each of its requests follows: see {@link RequestList}. A flyweight. */
public final class ReplyMessage implements MessageBody {
    private long number;

    public ReplyMessage set(long number) {
        this.number = number;
        return this;
    }

    public ReplyMessage read(Reader in) {
        return set(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.REPLY;
    }

    @Override
    public void write(Writer out) {
        out.i64(number);
    }

    /** That of the frame that it answers. */
    public long number() {
        return number;
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Asks a follower for its term, to confirm a provisional reply (R2). Only a voter answers. A flyweight. */
public final class TermCheckMessage implements MessageBody {
    private long number;

    public TermCheckMessage set(long number) {
        this.number = number;
        return this;
    }

    public TermCheckMessage read(Reader in) {
        return set(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.TERM_CHECK;
    }

    @Override
    public void write(Writer out) {
        out.i64(number);
    }

    /** The program's latest frame for this shard. */
    public long number() {
        return number;
    }
}

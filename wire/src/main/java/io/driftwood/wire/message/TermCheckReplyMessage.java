package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** When it was asked, this member had joined no later term (R2). A flyweight. */
public final class TermCheckReplyMessage implements MessageBody {
    private long number;
    private long incarnation;
    private long term;

    public TermCheckReplyMessage set(long number, long incarnation, long term) {
        this.number = number;
        this.incarnation = incarnation;
        this.term = term;
        return this;
    }

    public TermCheckReplyMessage read(Reader in) {
        return set(in.i64(), in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.TERM_CHECK_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.i64(number).i64(incarnation).i64(term);
    }

    /** As in the term check that it answers. */
    public long number() {
        return number;
    }

    public long incarnation() {
        return incarnation;
    }

    public long term() {
        return term;
    }
}

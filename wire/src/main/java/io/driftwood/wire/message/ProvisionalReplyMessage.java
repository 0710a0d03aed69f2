package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * As a {@link ReplyMessage}, from a leader that has not been confirmed. It counts once one of its quorum peers has
 * answered a term check for this number or a later one, with this term or an earlier one (R2). A flyweight.
 */
public final class ProvisionalReplyMessage implements MessageBody {
    private long term;
    private long[] quorumPeers = {};
    private long number;

    public ProvisionalReplyMessage set(long term, long[] quorumPeers, long number) {
        this.term = term;
        this.quorumPeers = quorumPeers;
        this.number = number;
        return this;
    }

    public ProvisionalReplyMessage read(Reader in) {
        return set(in.i64(), in.longs(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.PROVISIONAL_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.i64(term).longs(quorumPeers).i64(number);
    }

    public long term() {
        return term;
    }

    /** The incarnations of the voters, any one of which makes a majority with the leader. */
    public long[] quorumPeers() {
        return quorumPeers;
    }

    public long number() {
        return number;
    }
}

package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * As a {@link ReplyMessage}, from a leader that has not been confirmed. It counts once one of its quorum peers has
 * answered a term check for this number or a later one, with its header's term or an earlier one (R2). A flyweight.
 */
public final class ProvisionalReplyMessage implements MessageBody {
    private long[] quorumPeers = {};
    private long number;

    public ProvisionalReplyMessage set(long[] quorumPeers, long number) {
        this.quorumPeers = quorumPeers;
        this.number = number;
        return this;
    }

    public ProvisionalReplyMessage read(Reader in) {
        return set(in.longs(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.PROVISIONAL_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.longs(quorumPeers).i64(number);
    }

    /** The incarnations of the voters, any one of which makes a majority with the leader. */
    public long[] quorumPeers() {
        return quorumPeers;
    }

    public long number() {
        return number;
    }
}

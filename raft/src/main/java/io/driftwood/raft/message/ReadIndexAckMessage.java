package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The follower was in no later term when that {@link ReadIndexMessage} arrived (R2). A flyweight. */
public final class ReadIndexAckMessage implements RaftMessageBody {
    private long sequence;

    public ReadIndexAckMessage set(long sequence) {
        this.sequence = sequence;
        return this;
    }

    public ReadIndexAckMessage read(Reader in) {
        return set(in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.READ_INDEX_ACK;
    }

    @Override
    public void write(Writer out) {
        out.i64(sequence);
    }

    public long sequence() {
        return sequence;
    }
}

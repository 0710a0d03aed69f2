package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Asks whether the leader's term is still the latest (R2). A flyweight. */
public final class ReadIndexMessage implements RaftMessageBody {
    private long sequence;

    public ReadIndexMessage set(long sequence) {
        this.sequence = sequence;
        return this;
    }

    public ReadIndexMessage read(Reader in) {
        return set(in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.READ_INDEX;
    }

    @Override
    public void write(Writer out) {
        out.i64(sequence);
    }

    /** The number of the latest read that is waiting. */
    public long sequence() {
        return sequence;
    }
}

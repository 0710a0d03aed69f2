package io.driftwood.raft.message;

import io.driftwood.wire.Writer;

/** A leader wants to add the node's member, whoever that is (R3). */
public record IncarnationQueryMessage() implements RaftMessageBody {

    @Override
    public RaftMessageType type() {
        return RaftMessageType.INCARNATION_QUERY;
    }

    @Override
    public void write(Writer out) {}
}

package io.driftwood.raft.message;

import io.driftwood.wire.Writer;

/** What follows the {@link RaftHeader}. */
public interface RaftMessageBody {
    RaftMessageType type();

    void write(Writer out);
}

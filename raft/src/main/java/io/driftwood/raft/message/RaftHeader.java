package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.wire.Writer;

/**
 * What every REPLICATION frame begins with, after its group.
 *
 * @param to the incarnation that it is meant for, or 0 for whichever is there
 * @param term see {@link Terms}
 */
public record RaftHeader(RaftMessageType type, Identity from, long to, long term) {
    /** It takes the fields, so that sending allocates nothing. */
    static void write(Writer out, RaftMessageType type, Identity from, long to, long term) {
        from.write(out.code(type));
        out.i64(to).i64(term);
    }

    public int epoch() {
        return Terms.epoch(term);
    }

    public int raftTerm() {
        return Terms.raftTerm(term);
    }
}

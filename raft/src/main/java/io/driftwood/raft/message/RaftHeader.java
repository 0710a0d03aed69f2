package io.driftwood.raft.message;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What every REPLICATION frame begins with, after its group.
 *
 * @param to the incarnation that it is meant for, or 0 for whichever is there
 * @param term see {@link Terms}
 */
public record RaftHeader(RaftMessageType type, Identity from, long to, long term) {
    public static RaftHeader read(Reader in) {
        RaftHeader header = new RaftHeader(RaftMessageType.read(in), Identity.read(in), in.i64(), in.i64());
        if (header.term < 0 || header.raftTerm() < 0 || header.epoch() > GroupPlacement.MAX_EPOCH)
            throw new MalformedException("no such term: " + header.term);
        return header;
    }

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

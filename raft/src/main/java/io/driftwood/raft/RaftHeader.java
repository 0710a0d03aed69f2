package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;

/** What every REPLICATION frame begins with: see {@link RaftMessageType}. */
record RaftHeader(RaftMessageType signal, Identity from, long to, long term) {
    static RaftHeader read(Reader in) {
        RaftHeader header = new RaftHeader(RaftMessageType.read(in), Identity.read(in), in.i64(), in.i64());
        if (header.term < 0 || header.raftTerm() < 0 || header.epoch() > GroupPlacement.MAX_EPOCH)
            throw new MalformedException("no such term: " + header.term);
        return header;
    }

    int epoch() {
        return Terms.epoch(term);
    }

    int raftTerm() {
        return Terms.raftTerm(term);
    }
}

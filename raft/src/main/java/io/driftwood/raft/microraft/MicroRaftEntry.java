package io.driftwood.raft.microraft;

import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.Packed;
import io.microraft.model.log.LogEntry;

/**
 * An entry on its way into the log. MicroRaft keeps the latest few for their index and term, so the bytes are only lent
 * until they are stored.
 */
final class MicroRaftEntry implements LogEntry {
    private static final byte[] STORED = {};

    private long index;
    private int term;
    private int tag;
    private final Packed bytes = new Packed();

    MicroRaftEntry set(long index, int term, int tag, Packed entry) {
        this.index = index;
        this.term = term;
        this.tag = tag;
        bytes.wrap(entry);
        return this;
    }

    static MicroRaftEntry stored(long index, int term) {
        return new MicroRaftEntry().set(index, term, 0, new Packed());
    }

    void storeIn(RaftLog log) {
        log.append(index, term, tag, bytes);
        bytes.plain(STORED, 0, 0);
    }

    @Override
    public long getIndex() {
        return index;
    }

    @Override
    public int getTerm() {
        return term;
    }

    @Override
    public Object getOperation() {
        return STORED;
    }
}

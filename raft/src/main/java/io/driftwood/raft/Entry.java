package io.driftwood.raft;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.microraft.model.log.LogEntry;

/**
 * An entry on its way into the log. MicroRaft keeps the latest few for their index and term, so the bytes are only
 * lent until they are stored. In an append it is {@code term:i32 tag:u8 length:i32 bytes}.
 *
 * <p>The tag holds the entry's kind and its <em>lag</em>: how far behind it its leader's commit index was. So any copy
 * of a log knows how much of itself is committed, with no record of its own for that.
 */
final class Entry implements LogEntry {
    /** For the state machine. */
    static final int COMMAND = 0;

    static final int CONFIGURATION = 1;

    /** Begins a term, or records that a roster is committed. */
    static final int NO_OP = 2;

    private static final int UNKNOWN_LAG = 63;
    private static final byte[] STORED = {};

    private final long index;
    private final int term;
    private final int tag;
    private byte[] array;
    private final int offset;
    private final int length;

    Entry(long index, int term, int tag, byte[] array, int offset, int length) {
        this.index = index;
        this.term = term;
        this.tag = tag;
        this.array = array;
        this.offset = offset;
        this.length = length;
    }

    static Entry stored(long index, int term) {
        return new Entry(index, term, 0, STORED, 0, 0);
    }

    static int tag(int kind, long lag) {
        return (int) Math.min(lag, UNKNOWN_LAG) << 2 | kind;
    }

    static int kind(int tag) {
        return tag & 3;
    }

    /** An index that is known to be committed in any log that has this entry. */
    static long committedBefore(long index, int tag) {
        return tag >> 2 == UNKNOWN_LAG ? 0 : index - (tag >> 2);
    }

    /** Reads an entry of an append, and checks it now, while a bad one can still do no harm. */
    static Entry read(long index, Reader in) {
        int term = in.i32();
        int tag = in.u8();
        int length = in.count(1);
        int offset = in.skip(length);
        if (kind(tag) > NO_OP || length > Group.MAX_ENTRY_BYTES) throw new MalformedException("no such entry");
        if (kind(tag) == CONFIGURATION) Configuration.read(new Reader().wrap(in.array(), offset, length));
        return new Entry(index, term, tag, in.array(), offset, length);
    }

    void storeIn(RaftLog log) {
        log.append(index, term, tag, array, offset, length);
        array = STORED;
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

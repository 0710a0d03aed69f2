package io.driftwood.raft.log;

/**
 * The byte that goes with each entry. It holds the entry's kind and its <em>lag</em>: how far behind it its leader's
 * commit index was. Raft does not store the commit index. With the lag, any copy of a log knows how much of itself is
 * committed, with no record of its own for that.
 */
public final class EntryTag {
    /** For the state machine. */
    public static final int COMMAND = 0;

    public static final int CONFIGURATION = 1;

    /** Begins a term, or records that a configuration is committed. */
    public static final int NO_OP = 2;

    /** Marks the state that a backup takes. It changes nothing. */
    public static final int CUT = 3;

    private static final int UNKNOWN_LAG = 63;

    private EntryTag() {}

    public static int of(int kind, long lag) {
        return (int) Math.min(lag, UNKNOWN_LAG) << 2 | kind;
    }

    public static int kind(int tag) {
        return tag & 3;
    }

    /** An index that is known to be committed in any log that has this entry. */
    static long committedBefore(long index, int tag) {
        return tag >> 2 == UNKNOWN_LAG ? 0 : index - (tag >> 2);
    }
}

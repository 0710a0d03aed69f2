package io.driftwood.raft.log;

/**
 * The latest entries of all a node's groups, in one ring, so that the log takes a fixed amount of the Java heap and
 * makes no garbage. What has fallen out of it is read back from the disk.
 */
public final class EntryCache {
    public static final long NOWHERE = -1;

    private final byte[] ring;
    private long end;
    private long lent = NOWHERE;

    public EntryCache(int bytes) {
        ring = new byte[bytes];
    }

    /** Copies an entry in, and returns its position or {@link #NOWHERE}. */
    public long put(byte[] bytes, int offset, int length) {
        if (length > ring.length / 2) return NOWHERE;
        int room = ring.length - offset(end);
        long at = length > room ? end + room : end;
        // A state machine may propose while it is reading an entry from here.
        if (lent != NOWHERE && at + length > lent + ring.length) return NOWHERE;
        System.arraycopy(bytes, offset, ring, offset(at), length);
        end = at + length;
        return at;
    }

    public boolean holds(long position) {
        return position != NOWHERE && position >= end - ring.length;
    }

    /** Keeps an entry from being overwritten, until the next call. */
    public void lend(long position) {
        lent = holds(position) ? position : NOWHERE;
    }

    public byte[] array() {
        return ring;
    }

    public int offset(long position) {
        return (int) (position % ring.length);
    }
}

package io.driftwood.raft.log;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest entries of all a node's groups, in one ring, so that the log takes a fixed amount of the Java heap and
 * makes no garbage. What has fallen out of it is read back from the disk.
 */
public final class EntryCache {
    public static final long NOWHERE = -1;

    private final byte[] ring;
    private long end;
    private final List<Loan> loans = new ArrayList<>();

    /** Keeps entries from being overwritten while they are being read. Meanwhile the cache may have to turn new ones away. */
    public final class Loan {
        private long position = NOWHERE;

        /** Keeps the entry there, if it still is, and all after it. */
        public void keep(long from) {
            if (!holds(from)) return;
            if (position == NOWHERE) loans.add(this);
            position = position == NOWHERE ? from : Math.min(position, from);
        }

        public void end() {
            if (position != NOWHERE) loans.remove(this);
            position = NOWHERE;
        }
    }

    public EntryCache(int bytes) {
        ring = new byte[bytes];
    }

    /** Copies an entry in, and returns its position or {@link #NOWHERE}. */
    public long put(byte[] bytes, int offset, int length) {
        if (length > ring.length / 2) return NOWHERE;
        int room = ring.length - offset(end);
        long at = length > room ? end + room : end;
        for (int i = 0; i < loans.size(); i++) if (at + length > loans.get(i).position + ring.length) return NOWHERE;
        System.arraycopy(bytes, offset, ring, offset(at), length);
        end = at + length;
        return at;
    }

    public boolean holds(long position) {
        return position != NOWHERE && position >= end - ring.length;
    }

    /** Whether it is in the newer half, so that to keep it for a while turns nothing away. */
    public boolean isRecent(long position) {
        return position != NOWHERE && position >= end - ring.length / 2;
    }

    public Loan newLoan() {
        return new Loan();
    }

    public byte[] array() {
        return ring;
    }

    public int offset(long position) {
        return (int) (position % ring.length);
    }
}

package io.driftwood.platform;

import static io.driftwood.wire.Invariants.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * M1: the memory that peers can make one node hold, on the Java heap or in direct buffers. Whoever would keep something
 * for a peer beyond the present turn asks here first, and drops or refuses it if there is no room.
 *
 * <p>Each {@link Use} has a fixed share, so that a flood of one kind cannot starve another, and no two wait for each
 * other's memory. Within a share, the last of the room is kept for those of higher {@link Priority}.
 *
 * <p>It differs from node to node, so it never decides anything that is replicated (M2). Only the loop touches it.
 */
public final class MemoryBudget {
    /** What the memory is held for, and its share of the default budget. */
    public enum Use {
        /** Connections that have not yet said who they are. */
        HANDSHAKES(64),
        /** Sockets, and the state of TLS. At most half of it is on the Java heap. */
        CONNECTIONS(384),
        /** Frames that have partly arrived from programs and operators. */
        CLIENT_INPUT(48),
        /** Frames that they have not yet read. */
        CLIENT_OUTPUT(96),
        NODE_INPUT(48),
        NODE_OUTPUT(128),
        /** Records that wait for a place in a shard's log. */
        PROPOSALS(48),
        /** Reads and acknowledgements that wait for a leader to be confirmed, or for an entry to be applied. */
        READS(16),
        /** The lists of what programs may hold (L2). */
        CLIENT_ROOTS(48),
        /** Who waits for which object to change (W4). */
        WATCHES(16),
        /** Leaders' copies of what they have posted (X15). It is a cache, so a busy node keeps it nearly full. */
        COPIES(64);

        private final long defaultBytes;

        Use(int mebibytes) {
            defaultBytes = (long) mebibytes << 20;
        }
    }

    /** How much of a share may be in use for a request to be granted. */
    public enum Priority {
        /** A peer that holds something already, or asks for much. */
        BULK(6),
        /** A peer that holds little, and asks for little. */
        SMALL(7),
        /** The collector, other nodes and operators. */
        SYSTEM(8);

        private final int eighths;

        Priority(int eighths) {
            this.eighths = eighths;
        }
    }

    /** One share, as it was at some moment. */
    public record Usage(Use use, long bytes, long limitBytes, long refusals) {}

    public static final long DEFAULT_BYTES = defaultBytes();

    private final Map<Use, Share> shares = new EnumMap<>(Use.class);

    /** One loop's count of what it holds of a share. */
    private static final class Share {
        final long limitBytes;
        /** The counts of all the loops, this one among them. */
        final List<Share> all;

        long ownBytes;
        long refusals;

        /** How many of this loop's accounts hold any of it. */
        int holders;

        Share(long limitBytes, List<Share> all) {
            this.limitBytes = limitBytes;
            this.all = all;
            all.add(this);
        }

        long bytes() {
            long sum = 0;
            for (int i = 0; i < all.size(); i++) sum += all.get(i).ownBytes;
            return sum;
        }
    }

    public MemoryBudget() {
        this(DEFAULT_BYTES);
    }

    public MemoryBudget(long limitBytes) {
        for (Use use : EnumSet.allOf(Use.class))
            shares.put(
                    use, new Share((long) ((double) limitBytes / DEFAULT_BYTES * use.defaultBytes), new ArrayList<>()));
    }

    private static long defaultBytes() {
        long sum = 0;
        for (Use use : EnumSet.allOf(Use.class)) sum += use.defaultBytes;
        return sum;
    }

    /**
     * The same budget, for another loop of the node. Call it before any other thread sees this one. Each loop writes only its own counts, and
     * reads the others' as they were a moment ago. So a share can be exceeded only by what several loops admit in the same moment.
     */
    public MemoryBudget forAnotherLoop() {
        var other = new MemoryBudget();
        shares.forEach((use, share) -> other.shares.put(use, new Share(share.limitBytes, share.all)));
        return other;
    }

    public Account open(Use use) {
        return new Account(Objects.requireNonNull(shares.get(use)));
    }

    /** Other threads may ask, and get figures that are a moment old. */
    public List<Usage> usage() {
        List<Usage> all = new ArrayList<>();
        shares.forEach((use, share) -> all.add(new Usage(
                use,
                share.bytes(),
                share.limitBytes,
                share.all.stream().mapToLong(each -> each.refusals).sum())));
        return all;
    }

    /** What one holder has of a share. A holder that ends gives back all of it at once, so nothing can leak. */
    public static final class Account {
        private final Share share;
        private long bytes;

        private Account(Share share) {
            this.share = share;
        }

        /** An idle share grants anything, so that nothing is too large ever to be served. */
        public boolean hasRoom(long wantedBytes, Priority priority) {
            return wantedBytes <= roomBytes(priority) || share.bytes() == 0;
        }

        /** As {@link #hasRoom}, for a caller that will refuse something if there is none. */
        public boolean admits(long wantedBytes, Priority priority) {
            if (hasRoom(wantedBytes, priority)) return true;
            countRefusal();
            return false;
        }

        /** What is left of the share at this priority, which may be less than nothing. */
        public long roomBytes(Priority priority) {
            return share.limitBytes / 8 * priority.eighths - share.bytes();
        }

        public long limitBytes() {
            return share.limitBytes;
        }

        /** What each would have at this priority, if all that hold any of the share had the same. */
        public long evenShareBytes(Priority priority) {
            int holders = 0;
            for (int i = 0; i < share.all.size(); i++) holders += share.all.get(i).holders;
            return share.limitBytes / 8 * priority.eighths / Math.max(1, holders);
        }

        public void countRefusal() {
            share.refusals++;
        }

        public boolean tryTake(long wantedBytes, Priority priority) {
            if (!admits(wantedBytes, priority)) return false;
            take(wantedBytes);
            return true;
        }

        /** For what has been admitted already. */
        public void take(long moreBytes) {
            set(bytes + moreBytes);
        }

        public void giveBack(long freedBytes) {
            set(bytes - freedBytes);
        }

        public void giveBackAll() {
            set(0);
        }

        public void set(long heldBytes) {
            check(heldBytes >= 0, "M1: no more is given back than was taken");
            share.ownBytes += heldBytes - bytes;
            share.holders += Long.signum(heldBytes) - Long.signum(bytes);
            bytes = heldBytes;
        }

        public long bytes() {
            return bytes;
        }

        /** Whether over half of the share is in use. Holders then keep no spare buffers, and slow peers lose theirs. */
        public boolean isScarce() {
            return share.bytes() > share.limitBytes / 2;
        }
    }
}

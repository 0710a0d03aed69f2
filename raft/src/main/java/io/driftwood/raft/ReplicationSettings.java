package io.driftwood.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The pace of replication. No safety rule rests on any of these.
 *
 * @param heartbeatNs how often an idle leader is heard from
 * @param electionNs how long a leader may be silent before its followers replace it
 * @param lazyNs how far behind the members that a majority does not need are kept; 0 followers them eagerly
 * @param hedgeNs the least time that an eager follower gets to answer, before the lazy ones are asked too
 * @param steadyNs how long the preferred node must have kept up before it is handed the leadership
 * @param entriesInFlight how many entries a leader may have proposed and not yet committed, but for small ones when that is slow
 * @param appendBytes the size that an append stops growing at. With its last entry it should stay under 256 KiB, since
 *     a larger array takes ZGC a page of many megabytes (journal/peak-rate.md)
 * @param checkpointLogBytes the least log that is worth a checkpoint, and how much is kept behind one for laggards
 * @param chunkBytes the size of a checkpoint's chunks; requests wait about a microsecond for each kilobyte of one
 * @param copyBytesPerSecond how fast one node sends checkpoints to others
 * @param cacheBytes how much of its latest log one node keeps in memory, over all its groups
 */
public record ReplicationSettings(
        long heartbeatNs,
        long electionNs,
        long lazyNs,
        long hedgeNs,
        long steadyNs,
        int entriesInFlight,
        int appendBytes,
        long checkpointLogBytes,
        int chunkBytes,
        long copyBytesPerSecond,
        int cacheBytes) {
    public static final ReplicationSettings DEFAULT = new ReplicationSettings(
            MILLISECONDS.toNanos(80),
            MILLISECONDS.toNanos(300),
            MILLISECONDS.toNanos(10),
            MILLISECONDS.toNanos(2),
            MILLISECONDS.toNanos(3000),
            8,
            128 << 10,
            32 << 20,
            16 << 10,
            100 << 20,
            16 << 20);

    /** The usual timeouts with tiny sizes, so that a short run meets checkpoints, copies and reads from the disk. */
    public static final ReplicationSettings SMALL = DEFAULT.withSizes(2 << 10, 16 << 10, 1 << 10, 8 << 10);

    /** How long the reading back of the files rests between passes. In a pass it reads a little at each tick. */
    long scrubRestNs() {
        return 3 * steadyNs;
    }

    public ReplicationSettings withElectionNs(long ns) {
        if (ns < 3 * heartbeatNs)
            throw new IllegalArgumentException(
                    "the election timeout must be at least " + 3 * heartbeatNs / 1_000_000 + " ms");
        return new ReplicationSettings(
                heartbeatNs,
                ns,
                lazyNs,
                hedgeNs,
                steadyNs,
                entriesInFlight,
                appendBytes,
                checkpointLogBytes,
                chunkBytes,
                copyBytesPerSecond,
                cacheBytes);
    }

    public ReplicationSettings withSizes(int appendBytes, long checkpointLogBytes, int chunkBytes, int cacheBytes) {
        return new ReplicationSettings(
                heartbeatNs,
                electionNs,
                lazyNs,
                hedgeNs,
                steadyNs,
                entriesInFlight,
                appendBytes,
                checkpointLogBytes,
                chunkBytes,
                copyBytesPerSecond,
                cacheBytes);
    }
}

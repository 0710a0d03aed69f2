package io.driftwood.directory;

/**
 * How the cluster is run. The coordinator's own settings apply, so give every node the same. None affects safety.
 *
 * @param shardsPerNode how many shards each node leads, until the heap outgrows them
 * @param shardCapBytes the most that one shard may hold. It bounds the time that replacing a member takes
 * @param heartbeatNs how often a node reports to the coordinator. A large cluster slows this by itself
 * @param graceNs how long a node is silent before its members are replaced (R3)
 * @param lease that of a program which asks for none in particular (T3)
 * @param programsPerToken so that the users of one token, such as a program that crashes in a loop, can't keep out the rest
 * @param tableBytes what a shard's tables may take on a node that has no more members than it was sized for (M2)
 */
public record DirectorySettings(
        int shardsPerNode,
        long shardCapBytes,
        long heartbeatNs,
        long graceNs,
        LeaseRange lease,
        int programsPerToken,
        long tableBytes) {
    /** How many members each shard has. */
    public static final int REPLICATION_FACTOR = 3;

    private static final long MAX_SHARD_BYTES = 3L << 30;
    private static final long DEFAULT_TABLE_BYTES = 32 << 20;

    public static final DirectorySettings DEFAULT =
            new DirectorySettings(1, MAX_SHARD_BYTES, 250_000_000, 30_000_000_000L, LeaseRange.DEFAULT, 5000);

    public DirectorySettings {
        require(shardsPerNode >= 1 && shardsPerNode <= 16, "shards per node must be from 1 to 16");
        require(shardCapBytes > 0 && shardCapBytes <= MAX_SHARD_BYTES, "a shard's cap must be from 1 byte to 3 GiB");
        require(heartbeatNs > 0, "the heartbeat interval must be positive");
        require(graceNs >= 4 * heartbeatNs, "the grace period must be at least four heartbeats");
        require(programsPerToken >= 1, "a token must be allowed a program");
    }

    public DirectorySettings(
            int shardsPerNode,
            long shardCapBytes,
            long heartbeatNs,
            long graceNs,
            LeaseRange lease,
            int programsPerToken) {
        this(shardsPerNode, shardCapBytes, heartbeatNs, graceNs, lease, programsPerToken, DEFAULT_TABLE_BYTES);
    }

    private static void require(boolean holds, String message) {
        if (!holds) throw new IllegalArgumentException(message);
    }

    /**
     * M2: what the tables of all of a node's members may take of its Java heap. Other nodes must be able to work it out from the map, which
     * does not say how many loops a node has. So one with the memory for many gets a share for each GiB.
     */
    public long tableBytesOfNode(long memoryLimitBytes) {
        return tableBytes * Math.max((long) REPLICATION_FACTOR * shardsPerNode + 1, memoryLimitBytes >> 30);
    }

    /** How often timers look for something to do. */
    public long tickNs() {
        return heartbeatNs / 5;
    }

    /** The time between one node's heartbeats, stretched so that the coordinator's load stops growing at 64 nodes. */
    public long intervalNs(int nodes) {
        return Math.max(heartbeatNs, Math.min(heartbeatNs * nodes / 64, graceNs / 6));
    }

    /** How long a node may go unheard before it counts as silent. */
    public long silenceNs(int nodes) {
        return 4 * intervalNs(nodes);
    }

    public DirectorySettings withShardsPerNode(int count) {
        return new DirectorySettings(count, shardCapBytes, heartbeatNs, graceNs, lease, programsPerToken, tableBytes);
    }

    public DirectorySettings withShardCapBytes(long bytes) {
        return new DirectorySettings(shardsPerNode, bytes, heartbeatNs, graceNs, lease, programsPerToken, tableBytes);
    }

    public DirectorySettings withGraceNs(long ns) {
        return new DirectorySettings(
                shardsPerNode, shardCapBytes, heartbeatNs, ns, lease, programsPerToken, tableBytes);
    }

    public DirectorySettings withLease(LeaseRange range) {
        return new DirectorySettings(
                shardsPerNode, shardCapBytes, heartbeatNs, graceNs, range, programsPerToken, tableBytes);
    }

    public DirectorySettings withProgramsPerToken(int count) {
        return new DirectorySettings(shardsPerNode, shardCapBytes, heartbeatNs, graceNs, lease, count, tableBytes);
    }

    public DirectorySettings withTableBytes(long bytes) {
        return new DirectorySettings(
                shardsPerNode, shardCapBytes, heartbeatNs, graceNs, lease, programsPerToken, bytes);
    }
}

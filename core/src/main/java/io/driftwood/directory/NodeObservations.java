package io.driftwood.directory;

import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import org.jspecify.annotations.Nullable;

/** What the coordinator has heard from the nodes. It may be wrong, which costs copying and never data. */
public interface NodeObservations {
    public enum Liveness {
        UP,
        /** Silent or unable to write, but not yet for the grace period. */
        SUSPECT,
        DEAD
    }

    Liveness stateOf(int node);

    /** Whether it has had the time to report, and has not; or can't write. A node that is only not heard of yet is not absent. */
    default boolean isAbsent(int node) {
        return stateOf(node) != Liveness.UP;
    }

    /** Whether it has been absent for a plain grace period, though its repair may be held off for longer. */
    default boolean isLongAbsent(int node) {
        return stateOf(node) == Liveness.DEAD;
    }

    /** Whether an operator has said that it is gone for good. */
    default boolean isGone(int node) {
        return false;
    }

    /** Whether it has said that it is about to stop. */
    default boolean isStopping(int node) {
        return false;
    }

    /** How many shards it could lead side by side, as last heard. */
    default int loopsForShards(int node) {
        return 1;
    }

    /** As last heard, or 0. */
    long incarnation(int node);

    /** The nodes that vote in the group, by the account of a leader that is up. None if there is no such leader. */
    int[] voters(ShardEntry group);

    /** Whether some of its members are heard, and they follow nobody. Then it is not growing, even out of the coordinator's hearing. */
    default boolean isLeaderless(ShardEntry shard) {
        return false;
    }

    /** What the shard's objects take on one member. */
    long bytes(int shard);

    /** How many objects it has, each of which takes one of its slots. */
    default long objects(int shard) {
        return 0;
    }

    /** What the shard's leader has kept up for some time, or 0 if that is not known. */
    default long requestsPerSecond(int shard) {
        return 0;
    }

    /** The limit that the shard's leader was working to when it last gave its size. */
    default long limitBytes(ShardEntry shard) {
        return shard.limitBytes();
    }

    /** What the shard's tables take of one member's Java heap, or 0 if that is not known. */
    default long tableBytes(ShardEntry shard) {
        return 0;
    }

    /** M2: what the tables of all the node's members may take. */
    default long tableRoomBytes(NodeEntry node) {
        return DirectorySettings.DEFAULT.tableBytesOfNode(node.memoryLimitBytes());
    }

    /** As last heard, or null. */
    default @Nullable DiskStats disk(int node) {
        return null;
    }

    /** Whether the node has said for a grace period that its disk has no room for the copy of the group that it needs. */
    default boolean hasRefused(int node, int group) {
        return false;
    }

    /** S9. Whether the node lacks only room on its disk, and the shard has become smaller than its copy there. */
    default boolean needsSmallerCopy(int node, int shard) {
        return false;
    }
}

package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a tree's new leaves go. Values are made beside their leaf, and do not follow it. So a leaf that leaves its shard
 * spreads the load, but its values are a request further away until they are replaced.
 */
enum Spread {
    /** Keys begin with a hash, and each shard has a stretch of those. Once leaves are narrower, they split in place. */
    BY_HASH,

    /** Keys are in the user's order, so any stretch may grow large. One new leaf in a few begins a run on another shard. */
    IN_RUNS;

    private static final int RUN_LEAVES = 4;

    /** Where a tree's key has the user's: after the level, and the hash if there is one. */
    int keyAt() {
        return this == BY_HASH ? 1 + Integer.BYTES : 1;
    }

    /** Part of the stored format: it can never change. Keys that collide only lie side by side. */
    static int hash(byte[] key, long treeRoot) {
        long hash = treeRoot;
        for (int i = BY_HASH.keyAt(); i < key.length; i++) {
            hash = (hash ^ (key[i] & 0xFF)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return (int) ((hash * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE);
    }

    /**
     * @param key one from the middle of the new leaf
     * @param mayLeave whether it has hardly any values yet, or the tree is so small that its shard would get too large a share
     */
    Place place(Driftwood heap, Ref root, Ref sibling, byte[] key, boolean mayLeave) {
        int[] shards = heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .mapToInt(id -> id)
                .sorted()
                .toArray();
        if (shards.length == 0) return Place.anywhere();
        int turn;
        if (this == BY_HASH) {
            long hash = Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(1));
            turn = (int) ((hash * shards.length) >>> Integer.SIZE) + root.homeShard();
        } else {
            int lot = (int) ((Arrays.hashCode(key) * 0x9E3779B97F4A7C15L) >>> 33);
            if (!mayLeave && lot % RUN_LEAVES != 0) return Place.near(sibling);
            turn = lot / RUN_LEAVES;
        }
        return Place.preferShard(shards[turn % shards.length]);
    }
}

package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a tree's new leaves go. Values are made beside their leaf, and do not follow it. So a leaf that leaves its shard
 * spreads the load, but its values are a request further away until they are replaced.
 */
enum Spread {
    /** Keys begin with a hash, and each shard has a stretch of those. The first splits are at their borders, and the rest in place. */
    BY_HASH,

    /** Keys are in the user's order, so any stretch may grow large. One new leaf in a few begins a run on another shard. */
    IN_RUNS;

    private static final int RUN_LEAVES = 4;

    /** A map of a hundred keys should not need a request to each of 400 shards for a scan. */
    private static final int MAX_FIRST_CUTS = 24;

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

    private static int[] shards(Driftwood heap) {
        return heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .mapToInt(id -> id)
                .sorted()
                .toArray();
    }

    /** Which of so many equal stretches of the hashes a key or a fence is in. A fence may be shorter than a hash. */
    private static int stretchOf(byte[] key, int stretches) {
        if (key[0] > 0) return stretches - 1;
        long hash = Integer.toUnsignedLong(
                ByteBuffer.wrap(Arrays.copyOf(key, BY_HASH.keyAt())).getInt(1));
        return (int) ((hash * stretches) >>> Integer.SIZE);
    }

    /** The keys between a leaf's fences at which another shard's stretch begins. */
    List<byte[]> borders(Driftwood heap, byte[] low, byte[] high) {
        int stretches = this == BY_HASH ? Math.max(1, shards(heap).length) : 1;
        List<byte[]> borders = new ArrayList<>();
        for (long next = stretchOf(low, stretches) + 1L; next <= stretchOf(high, stretches); next++) {
            int hash = (int) (((next << Integer.SIZE) + stretches - 1) / stretches);
            byte[] border = ByteBuffer.allocate(BY_HASH.keyAt()).putInt(1, hash).array();
            if (Keys.isBelow(border, high)) borders.add(border);
        }
        return borders;
    }

    /**
     * Where to split a full leaf that covers several shards' stretches. By halves, it would take many splits for each part to reach its
     * shard, and each would leave values behind.
     */
    List<byte[]> firstCuts(Driftwood heap, byte[] low, byte[] high) {
        List<byte[]> all = borders(heap, low, high);
        int step = 1 + all.size() / MAX_FIRST_CUTS;
        return IntStream.range(0, all.size() / step)
                .mapToObj(i -> all.get((i + 1) * step - 1))
                .toList();
    }

    /**
     * @param low the new leaf's low fence. The piece that keeps this at later splits stays where it is, so this decides a hashed leaf's shard
     * @param key one from its middle
     * @param mayLeave whether it has hardly any values yet, or the tree is so small that its shard would get too large a share
     */
    Place place(Driftwood heap, Ref root, Ref sibling, byte[] low, byte[] key, boolean mayLeave) {
        int[] shards = shards(heap);
        if (shards.length == 0) return Place.anywhere();
        int turn;
        if (this == BY_HASH) {
            turn = stretchOf(low, shards.length) + root.homeShard();
        } else {
            int lot = (int) ((Arrays.hashCode(key) * 0x9E3779B97F4A7C15L) >>> 33);
            if (!mayLeave && lot % RUN_LEAVES != 0) return Place.near(sibling);
            turn = lot / RUN_LEAVES;
        }
        return Place.preferShard(shards[turn % shards.length]);
    }

    /** An encoded key as the tree with that root has it. */
    byte[] inTree(byte[] key, Ref root) {
        byte[] bytes = new byte[keyAt() + key.length];
        System.arraycopy(key, 0, bytes, keyAt(), key.length);
        if (this == BY_HASH) ByteBuffer.wrap(bytes).putInt(1, hash(bytes, root.id()));
        return bytes;
    }
}

package io.driftwood.heap;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * Blocks of 64 KiB, for pages and for the table of slots. A heap is read at random, and in a virtual machine a miss in
 * the TLB costs more than the miss in the cache, so all but a small heap's blocks are cut from huge pages.
 */
final class Blocks {
    static final int BYTES = 64 << 10;

    private static final int PER_CHUNK = 32;
    private static final long CHUNK_BYTES = (long) BYTES * PER_CHUNK;

    /** So many blocks are allocated one by one before the first chunk, so that a small heap stays small. */
    private static final int SINGLE_BLOCKS = 64;

    /** For each chunk's address, a bit for each free block. */
    private final Map<Long, Integer> freeBlocks = new HashMap<>();

    /** The lowest is used first, which lets the others empty. */
    private final TreeSet<Long> chunksWithRoom = new TreeSet<>();

    private int singles;
    private int spare;

    long take() {
        if (chunksWithRoom.isEmpty()) {
            if (singles < SINGLE_BLOCKS) {
                singles++;
                return Memory.allocate(BYTES);
            }
            long chunk = Memory.allocateHuge(CHUNK_BYTES);
            freeBlocks.put(chunk, -1);
            chunksWithRoom.add(chunk);
            spare += PER_CHUNK;
        }
        long chunk = chunksWithRoom.first();
        int free = freeBlocks.getOrDefault(chunk, 0);
        freeBlocks.put(chunk, free & free - 1);
        if ((free & free - 1) == 0) chunksWithRoom.remove(chunk);
        spare--;
        return chunk + (long) BYTES * Integer.numberOfTrailingZeros(free);
    }

    void give(long block) {
        long chunk = block & -CHUNK_BYTES;
        Integer free = freeBlocks.get(chunk);
        if (free == null) {
            singles--;
            Memory.free(block);
            return;
        }
        freeBlocks.put(chunk, free | 1 << (int) ((block - chunk) / BYTES));
        chunksWithRoom.add(chunk);
        // What one sweep frees is soon needed again. Much more than that goes back to the system.
        if (++spare > PER_CHUNK * (4 + freeBlocks.size() / 3)) Memory.discard(block, BYTES);
    }

    /** Every block must have been given back. */
    void close() {
        for (long chunk : chunksWithRoom) Memory.free(chunk);
        chunksWithRoom.clear();
        freeBlocks.clear();
    }
}

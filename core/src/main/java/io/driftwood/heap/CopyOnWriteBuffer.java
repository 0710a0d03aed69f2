package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/**
 * The slots that a snapshot has copied aside. One sweep can free a whole shard ahead of the snapshot's cursor, and the
 * Java heap is far smaller than a shard, so they wait off it.
 */
final class CopyOnWriteBuffer {
    private static final int BLOCK_BYTES = 64 << 10;

    private record Block(long address, int bytes) {}

    private ArrayDeque<Block> blocks = new ArrayDeque<>();
    private final Writer latest = new Writer(1024);
    private long blockBytes;

    /** Where to write one whole slot. */
    Writer next() {
        if (latest.length() < BLOCK_BYTES) return latest;
        Block block = new Block(Blocks.allocate(latest.length()), latest.length());
        Memory.copyIn(latest.array(), 0, block.address, block.bytes);
        blocks.add(block);
        blockBytes += block.bytes;
        return latest.truncate(0);
    }

    long bytes() {
        return blockBytes + latest.length();
    }

    /** Moves some whole slots out. */
    void moveTo(Writer out) {
        Block block = blocks.poll();
        if (block == null) {
            out.raw(latest.array(), 0, latest.length());
            latest.truncate(0);
            return;
        }
        int at = out.reserve(block.bytes);
        Memory.copyOut(block.address, out.array(), at, block.bytes);
        Blocks.free(block.address);
        blockBytes -= block.bytes;
    }

    void clear() {
        ArrayDeque<Block> all = blocks;
        blocks = new ArrayDeque<>();
        Blocks.freeAll(freer -> all.forEach(block -> freer.accept(block.address)));
        blockBytes = 0;
        latest.truncate(0);
    }
}

package io.driftwood.heap;

import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;

/**
 * The way back for the blocks of memory that a shard has finished with. Left to itself the C allocator gives the kernel
 * a whole free stretch in one call of {@code free}, which for a gigabyte takes 40 ms. So a process may forbid that, and
 * appoint a {@link MemoryHelper} instead, through which each block's pages go back by themselves, away from the loop.
 */
final class FreedBlocks {
    /** A smaller block has too few whole pages to be worth it. */
    private static final int MIN_BYTES = 8 << 10;

    /** What is to be done with each of many blocks. */
    interface Freer {
        void free(long address, long bytes);
    }

    /** Blocks that nothing else refers to any more, so that another thread may walk them. */
    interface Many {
        void forEach(Freer freer);
    }

    private FreedBlocks() {}

    static void free(long address, long bytes) {
        MemoryHelper taker = ProcessMemory.helper();
        if (taker == null || bytes < MIN_BYTES || !taker.offer(bytes, () -> giveBack(address, bytes)))
            Memory.free(address);
    }

    static void freeAll(Many blocks) {
        MemoryHelper taker = ProcessMemory.helper();
        if (taker == null) blocks.forEach((address, _) -> Memory.free(address));
        else taker.add(() -> blocks.forEach(FreedBlocks::giveBack));
    }

    /** Blocks of one size. The caller must let go of the array, in which 0 stands for none. */
    static void freeAll(long[] addresses, long bytes) {
        if (addresses.length == 0) return;
        freeAll(freer -> {
            for (long address : addresses) if (address != 0) freer.free(address, bytes);
        });
    }

    /** In this order: once it is freed, the block may be somebody else's. */
    static void giveBack(long address, long bytes) {
        Memory.discard(address, bytes);
        Memory.free(address);
    }
}

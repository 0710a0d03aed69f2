package io.driftwood.heap;

import org.jspecify.annotations.Nullable;

/**
 * The way back for the blocks of memory that a shard has finished with. Left to itself the C allocator gives the kernel
 * a whole free stretch in one call of {@code free}, which for a gigabyte takes 40 ms. So a process may forbid that, and
 * appoint a {@link Helper} instead, through which each block's pages go back by themselves, away from the loop.
 */
public final class FreedBlocks {
    /** A smaller block has too few whole pages to be worth it. */
    private static final int MIN_BYTES = 8 << 10;

    /** Runs work on another thread. Both the loop and its second thread call it. */
    public interface Helper {
        /** Takes the freeing of one block, unless it is far behind. */
        boolean offer(long bytes, Runnable work);

        /** Takes the freeing of very many, whatever it has to do already. */
        void add(Runnable work);
    }

    /** What is to be done with each of many blocks. */
    interface Freer {
        void free(long address, long bytes);
    }

    /** Blocks that nothing else refers to any more, so that another thread may walk them. */
    interface Many {
        void forEach(Freer freer);
    }

    /** One for the process, as the C allocator is. */
    private static volatile @Nullable Helper helper;

    private FreedBlocks() {}

    /** Only on Linux. With none, blocks are just freed. */
    public static void leaveTo(@Nullable Helper appointed) {
        helper = appointed;
    }

    static void free(long address, long bytes) {
        Helper taker = helper;
        if (taker == null || bytes < MIN_BYTES || !taker.offer(bytes, () -> giveBack(address, bytes)))
            Memory.free(address);
    }

    static void freeAll(Many blocks) {
        Helper taker = helper;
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

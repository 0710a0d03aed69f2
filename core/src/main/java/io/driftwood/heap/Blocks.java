package io.driftwood.heap;

import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Where a shard gets blocks of memory, and leaves them. Left to itself the C allocator gives the kernel a whole free
 * stretch in one call of {@code free}, which for a gigabyte takes 40 ms. So a process may forbid that, and appoint a
 * {@link MemoryHelper} instead. Blocks are then cut from {@link Slab}s, since only the allocator's owner can tell that a
 * page which several blocks share has become free (journal/bugs/freed-memory-stays-resident.md).
 *
 * <p>Before each block is a word: the number of its slab, or minus its size if it is the C allocator's.
 */
final class Blocks {
    private static final int HEADER_BYTES = Long.BYTES;

    /** Threads are spread over these, so that they seldom wait for each other. */
    private static final SlabArena[] ARENAS =
            Stream.generate(SlabArena::new).limit(16).toArray(SlabArena[]::new);

    /** Blocks that nothing else refers to any more, so that another thread may walk them. */
    interface Many {
        void forEach(LongConsumer freer);
    }

    private Blocks() {}

    static long allocate(long bytes) {
        long size = HEADER_BYTES + bytes;
        MemoryHelper helper = ProcessMemory.helper();
        if (helper != null && size <= Slab.BYTES) {
            SlabArena arena = ARENAS[(int) (helper.callerId() % ARENAS.length)];
            return arena.allocate((int) size) + HEADER_BYTES;
        }
        long start = Memory.allocate(size);
        Memory.putLong(start, -size);
        return start + HEADER_BYTES;
    }

    static long allocateZeroed(int bytes) {
        long address = allocate(bytes);
        Memory.zero(address, bytes);
        return address;
    }

    /** Any thread may free a block. */
    static void free(long address) {
        long start = address - HEADER_BYTES;
        long header = Memory.getLong(start);
        if (header >= 0) {
            Slab slab = Slab.numbered((int) header);
            slab.arena.free(slab, start);
        } else if (ProcessMemory.helper() == null) {
            Memory.free(start);
        } else {
            leaveToHelper(() -> {
                // In this order: once it is freed, the block may be somebody else's.
                Memory.discard(start, -header);
                Memory.free(start);
            });
        }
    }

    static void freeAll(Many blocks) {
        leaveToHelper(() -> blocks.forEach(Blocks::free));
    }

    /** The caller must let go of the array, in which 0 stands for none. */
    static void freeAll(long[] addresses) {
        if (addresses.length == 0) return;
        freeAll(freer -> {
            for (long address : addresses) if (address != 0) freer.accept(address);
        });
    }

    /** With no helper, the caller does it. */
    static void leaveToHelper(Runnable work) {
        MemoryHelper helper = ProcessMemory.helper();
        if (helper == null) work.run();
        else helper.add(work);
    }
}

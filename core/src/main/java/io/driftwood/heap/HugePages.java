package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.platform.MemoryHelper;
import io.driftwood.platform.ProcessMemory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Blocks for large heaps, cut from Linux's transparent huge pages. A cache miss in one has a shorter walk of the page tables,
 * and whoever fills it meets no page fault. A huge page can take milliseconds to fault in, so the process's
 * {@link MemoryHelper} does that beforehand (journal/node-cost.md).
 *
 * <ol>
 *   <li>A heap takes a block if one is ready, and otherwise goes to {@link Blocks}. So it never waits.
 *   <li>When few are ready, the helper faults in more <em>regions</em>, each of one huge page.
 *   <li>The helper gives each freed block back to the kernel, which splits its huge page.
 *   <li>A region is used again only when all its blocks have been freed, since only then can it be a huge page again.
 * </ol>
 */
final class HugePages {
    static final int BLOCK_BYTES = 64 << 10;

    /** What {@link #take} gives if no block is ready. */
    static final long NONE = 0;

    static final int REGION_BLOCKS = 32;
    static final int READY_BLOCKS = 4 * REGION_BLOCKS;

    private static final long REGION_BYTES = (long) REGION_BLOCKS * BLOCK_BYTES;

    /** Addresses are reserved for so many regions at a time. They take no memory until they are used. */
    private static final int RESERVED_REGIONS = 32;

    private static @Nullable HugePages ofProcess;

    private final MemoryHelper helper;
    private final Queue<Long> ready = new ConcurrentLinkedQueue<>();
    private final AtomicInteger readyCount = new AtomicInteger();
    private final AtomicBoolean isRefillDue = new AtomicBoolean();

    // Only the helper's thread touches these.
    private final LongArrayList emptyRegions = new LongArrayList();
    private final Long2LongHashMap blocksInUse = new Long2LongHashMap(0);
    private long usedBlocks;

    HugePages(MemoryHelper helper) {
        this.helper = helper;
    }

    /** Null if the process has no helper. */
    static synchronized @Nullable HugePages ofProcess() {
        MemoryHelper helper = ProcessMemory.helper();
        if (helper == null) return null;
        if (ofProcess == null || ofProcess.helper != helper) ofProcess = new HugePages(helper);
        return ofProcess;
    }

    /** Any thread may ask. {@link Pages#SLACK_BYTES} can be read past the block's end. */
    long take() {
        Long block = ready.poll();
        int left = block == null ? 0 : readyCount.decrementAndGet();
        if (left <= READY_BLOCKS - REGION_BLOCKS && !isRefillDue.getAndSet(true)) helper.add(this::refill);
        return block == null ? NONE : block;
    }

    /** Any thread may ask. */
    void free(long block) {
        helper.add(() -> giveBack(block));
    }

    private void refill() {
        isRefillDue.set(false);
        while (readyCount.get() <= READY_BLOCKS - REGION_BLOCKS && (!emptyRegions.isEmpty() || reserve())) {
            long region = emptyRegions.popLong();
            Memory.faultInHuge(region, REGION_BYTES);
            blocksInUse.put(region, REGION_BLOCKS);
            usedBlocks += REGION_BLOCKS;
            readyCount.addAndGet(REGION_BLOCKS);
            for (long block = region; block < region + REGION_BYTES; block += BLOCK_BYTES) ready.add(block);
        }
    }

    /** It refuses while the regions are less than half used, or a few lasting blocks could hold ever more addresses. */
    private boolean reserve() {
        if (2 * usedBlocks < (long) REGION_BLOCKS * blocksInUse.size()) return false;
        long start = Memory.allocate((RESERVED_REGIONS + 1) * REGION_BYTES + Pages.SLACK_BYTES);
        long first = (start + REGION_BYTES - 1) & -REGION_BYTES;
        // The C allocator may have had small pages here.
        Memory.discard(first, RESERVED_REGIONS * REGION_BYTES);
        for (int i = RESERVED_REGIONS - 1; i >= 0; i--) emptyRegions.addLong(first + i * REGION_BYTES);
        return true;
    }

    private void giveBack(long block) {
        Memory.discard(block, BLOCK_BYTES);
        usedBlocks--;
        long region = block & -REGION_BYTES;
        long left = blocksInUse.remove(region) - 1;
        check(left >= 0, "a block is freed once");
        if (left > 0) blocksInUse.put(region, left);
        else emptyRegions.addLong(region);
    }
}

package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.MemoryHelper;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HugePagesTest implements MemoryHelper {
    private final ArrayDeque<Runnable> work = new ArrayDeque<>();
    private final HugePages pages = new HugePages(this);

    @Test
    void nobodyWaitsForTheHelper() {
        assertEquals(HugePages.NONE, pages.take());
        assertEquals(HugePages.NONE, pages.take());
        assertEquals(1, work.size());
        help();
        assertNotEquals(HugePages.NONE, pages.take());
    }

    @Test
    void aFreedBlockGoesBackToTheKernelAndItsNeighboursKeepTheirBytes() {
        List<Long> blocks = take(3);
        int last = HugePages.BLOCK_BYTES - Long.BYTES;
        for (long block : blocks) for (int at : new int[] {0, last}) Memory.putLong(block + at, 7);
        pages.free(blocks.get(1));
        take(2 * HugePages.READY_BLOCKS).forEach(pages::free);
        help();
        assertEquals(7, Memory.getLong(blocks.get(0) + last));
        assertEquals(0, Memory.getLong(blocks.get(1)));
        assertEquals(0, Memory.getLong(blocks.get(1) + last));
        assertEquals(7, Memory.getLong(blocks.get(2)));
    }

    @Test
    void aRegionIsUsedAgainOnlyWhenAllOfItIsFree() {
        List<Long> region = take(HugePages.REGION_BLOCKS);
        region.subList(1, region.size()).forEach(pages::free);
        List<Long> later = take(2 * HugePages.READY_BLOCKS);
        assertEquals(later.size(), Set.copyOf(later).size());
        assertTrue(Collections.disjoint(region, later));
        pages.free(region.getFirst());
        assertTrue(take(2 * HugePages.READY_BLOCKS).containsAll(region));
    }

    @Test
    void aFewLastingBlocksDoNotHoldEverMoreAddresses() {
        boolean isGiving = true;
        for (int regions = 0; isGiving && regions < 100; regions++) {
            List<Long> region = take(HugePages.REGION_BLOCKS);
            region.stream().skip(1).forEach(pages::free);
            isGiving = !region.isEmpty();
        }
        assertFalse(isGiving);
    }

    /** Fewer, if the helper makes no more ready. */
    private List<Long> take(int count) {
        List<Long> blocks = new ArrayList<>();
        for (int misses = 0; blocks.size() < count && misses < 2; help()) {
            long block = pages.take();
            if (block == HugePages.NONE) misses++;
            else blocks.add(block);
        }
        return blocks;
    }

    private void help() {
        while (!work.isEmpty()) work.remove().run();
    }

    @Override
    public void add(Runnable task) {
        work.add(task);
    }
}

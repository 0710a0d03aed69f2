package io.driftwood.gc.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WeightedAllocationsTest {
    private static final int OBJECTS = 1_000_000;
    private static final long MEAN_BYTES = 32;
    private static final long BYTES = MEAN_BYTES * OBJECTS;

    private final WeightedAllocations allocations = new WeightedAllocations(0, BYTES);

    @Test
    void oneLargeObjectCountsAsManyInAShardThatIsFilling() {
        long count = allocations.count(1, BYTES + 1000 * MEAN_BYTES, OBJECTS + 1, BYTES * 3 / 2);

        assertEquals(1000.0, (double) count, 10.0);
    }

    @Test
    void itCountsAsOneWhileThereIsRoom() {
        assertEquals(1, allocations.count(1, BYTES + 1000 * MEAN_BYTES, OBJECTS + 1, 3 * BYTES));
    }

    @Test
    void usualObjectsCountOnceThoughTheyGrowAfterTheyWereLeased() {
        allocations.count(1000, BYTES, OBJECTS + 1000, BYTES * 3 / 2);

        assertEquals(1000, allocations.count(1000, BYTES + 1000 * MEAN_BYTES, OBJECTS + 1000, BYTES * 3 / 2));
    }
}

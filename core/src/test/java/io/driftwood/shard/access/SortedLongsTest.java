package io.driftwood.shard.access;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortedLongsTest {
    @Test
    void itKnowsItsExtremesAsItGrowsLargeAndEmptiesAgain() {
        var random = new SplittableRandom(1);
        var set = new SortedLongs();
        List<Long> all = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            if (all.isEmpty() || random.nextInt(10) < (step % 1000 < 400 ? 6 : 3)) {
                all.add(random.nextLong(-30, 30));
                set.add(all.getLast());
            } else {
                set.remove(all.remove(random.nextInt(all.size())));
            }
            assertEquals(all.isEmpty(), set.isEmpty());
            if (all.isEmpty()) continue;
            assertEquals(Collections.min(all), set.first());
            assertEquals(Collections.max(all), set.last());
        }
    }
}

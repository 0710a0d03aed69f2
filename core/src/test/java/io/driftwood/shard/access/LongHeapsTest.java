package io.driftwood.shard.access;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LongHeapsTest {
    private record Added(int heap, int node, long value) {}

    @Test
    void eachHeapKnowsItsGreatestAsItGrowsLargeAndEmptiesAgain() {
        var random = new SplittableRandom(1);
        var heaps = new LongHeaps();
        int[] tops = new int[3];
        List<Added> all = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            Added one;
            if (all.isEmpty() || random.nextInt(10) < (step % 2500 < 1000 ? 7 : 3)) {
                one = new Added(random.nextInt(tops.length), heaps.takeNodes(), random.nextLong(-60, 60));
                all.add(one);
                tops[one.heap] = heaps.add(tops[one.heap], one.node, one.value);
            } else {
                one = all.remove(random.nextInt(all.size()));
                tops[one.heap] = heaps.remove(tops[one.heap], one.node);
                heaps.giveBack(one.node);
            }
            int top = tops[one.heap];
            assertEquals(
                    all.stream()
                            .filter(each -> each.heap == one.heap)
                            .map(Added::value)
                            .max(Long::compare)
                            .orElse(null),
                    top == LongHeaps.EMPTY ? null : heaps.greatest(top));
        }
    }
}

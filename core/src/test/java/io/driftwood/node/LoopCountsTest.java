package io.driftwood.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopCountsTest {
    private static final long GIB = 1L << 30;

    @Test
    void aLargerMachineGetsMoreLoopsAndFromFiveOnTheMainOneTakesNoShards() {
        assertEquals(
                List.of(
                        LoopCounts.ONE,
                        LoopCounts.ONE,
                        new LoopCounts(2, 2),
                        new LoopCounts(5, 4),
                        new LoopCounts(9, 8)),
                Stream.of(1, 2, 4, 8, 64)
                        .map(cores -> LoopCounts.byDefault(cores, 64 * GIB, 16))
                        .toList());
    }

    @Test
    void littleMemoryOrAChosenNumberOfShardsLimitsThem() {
        assertEquals(LoopCounts.ONE, LoopCounts.byDefault(64, GIB / 2, 16));
        assertEquals(new LoopCounts(3, 3), LoopCounts.byDefault(64, 3 * GIB, 16));
        assertEquals(LoopCounts.ONE, LoopCounts.byDefault(64, 64 * GIB, 1));
    }
}

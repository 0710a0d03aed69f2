package io.driftwood.gc.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.gc.coordinator.GcCycle.Stage;
import org.junit.jupiter.api.Test;

class CycleTimesTest {
    private static final long MS = 1_000_000;

    private final CycleTimes times = new CycleTimes();

    @Test
    void aShardHasFinishedTheMarkOnceItIsPassiveForGood() {
        times.begin(Stage.MARK, 0);
        for (int shard = 1; shard <= 10; shard++) answer(shard, 1, 0, true, 100 * shard);
        answer(2, 2, 7, false, 2000);
        answer(2, 2, 7, true, 3000);
        answer(3, 1, 0, true, 3500);
        times.end(Stage.MARK, 3600 * MS);
        assertEquals(
                "MARK 3600: half 600, 90% 1000, all 3000, last shard 2 at 3000 (new leader at 2000, worked until 2000, slowest answer 20), "
                        + "shard 10 at 1000 (worked until 0, slowest answer 20), shard 9 at 900 (worked until 0, slowest answer 20)",
                times.toString());
    }

    private void answer(int shard, long term, int slices, boolean isPassive, int atMs) {
        var status = new ShardGcStatus(shard, term, 1, Phase.TRACING, slices, isPassive, 0, 0, 0, 0, 0, 0);
        times.answered(Stage.MARK, status, (atMs - 20) * MS, atMs * MS);
    }
}

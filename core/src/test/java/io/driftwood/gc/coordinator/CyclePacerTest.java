package io.driftwood.gc.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CyclePacerTest {
    private static final long MS = 1_000_000;

    private static boolean isDueAfter(long cycleMs, long rootsMs, long restMs) {
        CyclePacer pacer = new CyclePacer(CollectorSettings.DEFAULT);
        pacer.begun();
        pacer.onBarrierOn(Map.of(), 0);
        pacer.ended(List.of(), rootsMs * MS, 0, cycleMs * MS);
        return pacer.isDue(List.of(), (cycleMs + restMs) * MS);
    }

    @Test
    void markingEarnsARestAndWaitingForAProgramDoesNot() {
        assertFalse(isDueAfter(10_000, 50, 40_000));
        assertTrue(isDueAfter(10_000, 9_950, 2_000));
    }

    @Test
    void restsGrowWhileCyclesCannotHelpAFullShard() {
        assertEquals(List.of(200L, 400L, 800L, 800L), new PacedShard(980_000).restsMs(4, 0));
    }

    @Test
    void aTrickleOfAllocationsDoesNotShortenThem() {
        assertEquals(List.of(200L, 400L, 800L, 800L), new PacedShard(980_000).restsMs(4, 1));
    }

    @Test
    void aCycleThatFreesMuchOfAFullShardEndsTheBackoff() {
        PacedShard shard = new PacedShard(980_000);
        shard.restsMs(4, 0);
        shard.live = 930_000;
        assertEquals(List.of(100L, 200L), shard.restsMs(2, 0));
    }

    @Test
    void aBurstAfterTheBackoffIsCollectedBeforeItFillsTheShard() {
        PacedShard shard = new PacedShard(930_000);
        shard.restsMs(4, 0);
        shard.restsMs(20, 500);
        assertTrue(shard.most < PacedShard.LIMIT, shard.most + " bytes");
    }

    /** Ten million live objects of 30 bytes, cycles of 10 s, and 200 new objects of 100 KB a second, which soon die. */
    @Test
    void aFewLargeObjectsAmongManySmallOnesNeverFillTheShard() {
        long limit = 1000_000_000;
        long live = 10_000_000;
        CyclePacer pacer = new CyclePacer(CollectorSettings.DEFAULT);
        long allocated = 0;
        long large = 0;
        long largeAtStart = 0;
        long endsAtMs = -1;
        for (long nowMs = 0; nowMs < 300_000; nowMs += 5) {
            if (nowMs >= 30_000) {
                allocated++;
                large++;
            }
            if (nowMs == endsAtMs) large -= largeAtStart;
            long bytes = 30 * live + 100_000 * large;
            assertTrue(bytes < limit, "full after " + nowMs + " ms");
            var status = new ShardGcStatus(1, 1, 1, Phase.SWEPT, 0, true, 0, live + large, bytes, allocated, limit, 0);
            if (nowMs == endsAtMs) pacer.ended(List.of(status), 0, 0, nowMs * MS);
            if (nowMs < endsAtMs || !pacer.isDue(List.of(status), nowMs * MS)) continue;
            pacer.begun();
            pacer.onBarrierOn(Map.of(1, status), nowMs * MS);
            largeAtStart = large;
            endsAtMs = nowMs + 10_000;
        }
    }

    /** One shard whose objects take a byte each, and whose cycles take 50 ms. All that it allocates is garbage. */
    private static final class PacedShard {
        static final long LIMIT = 1_000_000;

        final CyclePacer pacer = new CyclePacer(CollectorSettings.DEFAULT);
        long live;
        long stored;
        long most;
        long allocated;
        long nowMs;

        /** It has been full for a minute, and had no backoff in the first half of that. */
        PacedShard(long live) {
            this.live = live;
            stored = live;
            assertEquals(Set.of(100L), Set.copyOf(restsMs(200, 0)));
            pass(30_000, 0);
        }

        /** Runs so many cycles, and gives the rest that follows each. */
        List<Long> restsMs(int cycles, long allocatedPerMs) {
            List<Long> rests = new ArrayList<>();
            while (rests.size() < cycles) {
                pacer.begun();
                pacer.onBarrierOn(Map.of(1, status()), nowMs * MS);
                long garbage = stored - live;
                pass(50, allocatedPerMs);
                stored -= garbage;
                pacer.ended(List.of(status()), 0, 0, nowMs * MS);
                long restMs = 0;
                for (; restMs < 10_000 && !pacer.isDue(List.of(status()), nowMs * MS); restMs++)
                    pass(1, allocatedPerMs);
                rests.add(restMs);
            }
            return rests;
        }

        private void pass(long ms, long allocatedPerMs) {
            nowMs += ms;
            allocated += ms * allocatedPerMs;
            stored += ms * allocatedPerMs;
            most = Math.max(most, stored);
        }

        private ShardGcStatus status() {
            return new ShardGcStatus(1, 1, 1, Phase.SWEPT, 0, true, 0, stored, stored, allocated, LIMIT, 0);
        }
    }
}

package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkPaceTest {
    private static final int LIVE = 400_000;

    @ParameterizedTest
    @CsvSource({"57000, true", "1000, false"})
    void aMarkMakesUpForABurstOfAllocationOverTheNextTurns(int burst, boolean endsSoon) {
        try (Rig rig = new Rig(1_000_000_000)) {
            rig.setRoot(chain(rig, LIVE));
            rig.barrierOn(1);
            rig.collects = false;
            rig.trace(1);
            chain(rig, burst);

            rig.leader.slice();
            assertFalse(rig.poll().passive(), "one slice is bounded");
            for (int turn = 0; turn < 25; turn++, rig.nowNs += 1_000_000) rig.leader.slice();
            assertEquals(endsSoon, rig.poll().passive());
        }
    }

    private static long chain(Rig rig, int length) {
        long head = Refs.NULL;
        for (int made = 0; made < length; made += 1000) {
            Writer request = Rig.allocation(new Writer(), head);
            for (int link = 0; link < 999; link++) Rig.allocation(request, Refs.name(link));
            for (Reader refs = rig.results(request); refs.hasMore(); ) head = refs.i64();
        }
        return head;
    }
}

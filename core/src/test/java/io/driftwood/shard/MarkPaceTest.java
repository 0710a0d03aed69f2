package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The clock stands still here, so only allocation moves a mark on by more than the least slice. */
class MarkPaceTest {
    private static final int LIVE = 20_000;

    @Test
    void aMarkMakesUpForABurstOfAllocationOverTheNextTurns() {
        try (Rig rig = new Rig(1_000_000_000)) {
            rig.setRoot(
                    rig.allocate(LongStream.generate(rig::allocate).limit(LIVE).toArray()));
            rig.barrierOn(1);
            rig.collects = false;
            rig.trace(1);
            for (int i = 0; i < LIVE / 7; i++) rig.allocate();

            rig.leader.slice();
            assertFalse(rig.poll().passive(), "one slice is bounded");
            for (int i = 0; i < 8; i++) rig.leader.slice();
            assertTrue(rig.poll().passive());
        }
    }
}

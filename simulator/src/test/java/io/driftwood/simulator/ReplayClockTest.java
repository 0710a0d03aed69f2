package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.Outlook;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayClockTest {
    private final ReplayClock clock = new ReplayClock(4 * MS);

    private long msAfter(long applied, long last) {
        List<Integer> none = List.of();
        var outlook = new Outlook(Outlook.Verdict.NEEDS_NOTHING, "");
        clock.look(
                List.of(new MemberStatus(
                        1,
                        MemberStatus.Role.FOLLOWER,
                        1,
                        1,
                        0,
                        0,
                        none,
                        none,
                        last,
                        applied,
                        true,
                        false,
                        false,
                        false,
                        none,
                        outlook,
                        "")),
                20 * MS);
        return clock.replayedNs() / MS;
    }

    @Test
    void anEntryEarnsOneReadButNoMoreThanHasPassed() {
        assertEquals(0, msAfter(10, 1000));
        assertEquals(8, msAfter(12, 1000));
        assertEquals(28, msAfter(500, 1000));
    }

    @Test
    void aReplayThatIsStuckOrBeginsAgainEarnsNothingAndNorDoNewEntries() {
        assertEquals(0, msAfter(0, 2));
        assertEquals(0, msAfter(0, 2));
        assertEquals(8, msAfter(2, 2));
        assertEquals(8, msAfter(0, 2));
        assertEquals(8, msAfter(2, 2));
        assertEquals(8, msAfter(9, 9));
    }
}

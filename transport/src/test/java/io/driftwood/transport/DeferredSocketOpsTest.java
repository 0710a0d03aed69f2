package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class DeferredSocketOpsTest {
    private static final long MS = 1_000_000;

    private long nowNs;
    private int done;
    private final DeferredSocketOps ops = new DeferredSocketOps(() -> nowNs);

    private int doneInSlice(long turnNs, long opNs) {
        for (int i = 0; i < 1000; i++) {
            ops.add(() -> {
                nowNs += opNs;
                done++;
            });
        }
        ops.doSlice(nowNs - turnNs);
        return done;
    }

    @Test
    void anIdleLoopGivesThemHalfAMillisecond() {
        assertEquals(5, doneInSlice(0, MS / 10));
    }

    @Test
    void aBusyLoopGivesThemAThirdOfItsTurn() {
        assertEquals(40, doneInSlice(8 * MS, MS / 10));
    }

    @Test
    void aStarvedLoopGivesThemTenMilliseconds() {
        assertEquals(10, doneInSlice(900 * MS, MS));
    }

    @Test
    void oneIsDoneHoweverSlow() {
        assertEquals(1, doneInSlice(0, 50 * MS));
    }
}

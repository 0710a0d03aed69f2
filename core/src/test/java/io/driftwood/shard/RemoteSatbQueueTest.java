package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.Phase;
import io.driftwood.wire.Refs;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G9: a cycle survives any number of writes, as long as their marks are acknowledged. */
class RemoteSatbQueueTest {
    private static final int MAX_QUEUED = 64;

    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(8192, 200_000_000, 1L << 40, 1L << 40, 42, 2000, MAX_QUEUED, 64, 24, 64, 1L << 30));
    private final long holder = rig.allocate(remote(0));
    private final Set<Long> cut = new HashSet<>();
    private final Set<Long> acknowledged = new HashSet<>();

    @AfterEach
    void close() {
        rig.close();
    }

    private static long remote(int slot) {
        return Refs.of(Rig.OTHER_SHARD, slot, 1);
    }

    private void cut(int count) {
        for (int i = 0; i < count; i++) {
            cut.add(remote(cut.size()));
            rig.nowNs += 1_000_000;
            rig.setRef(holder, 0, remote(cut.size()));
        }
    }

    private void cutFarMoreThanTheBound() {
        for (int i = 0; i < 100; i++) {
            cut(MAX_QUEUED / 4);
            acknowledged.addAll(rig.acknowledgeMarks());
        }
    }

    @Test
    void aLongWaitForProgramsLosesNeitherTheCycleNorAMark() {
        rig.barrierOn(1);
        cutFarMoreThanTheBound();
        rig.trace(1);
        acknowledged.addAll(rig.acknowledgeMarks());
        assertTrue(rig.poll().passive());
        assertEquals(cut, acknowledged);
    }

    @Test
    void earlyMarksDoNotDelayTheEnd() {
        rig.barrierOn(1);
        rig.trace(1);
        long work = rig.poll().activityCount();
        cutFarMoreThanTheBound();
        cut(MAX_QUEUED / 2);
        assertFalse(rig.otherShard.frames.isEmpty());
        assertTrue(rig.poll().passive());
        assertEquals(work, rig.poll().activityCount());
    }

    @Test
    void aNewLeaderSendsAnInstalmentThatWasNotAcknowledged() {
        rig.barrierOn(1);
        cutFarMoreThanTheBound();
        cut(MAX_QUEUED / 2);
        rig.trace(1);
        rig.otherShard.frames.clear();
        rig.failOver();
        assertFalse(rig.poll().passive());
        acknowledged.addAll(rig.acknowledgeMarks());
        assertTrue(rig.poll().passive());
        assertEquals(cut, acknowledged);
    }

    @Test
    void g7AShardThatIsNotAnsweredGivesUpTheCycleAndNotTheWrites() {
        rig.barrierOn(1);
        cut(2 * MAX_QUEUED);
        assertEquals(Phase.GAVE_UP, rig.poll().phase());
        rig.barrierOn(2);
        cutFarMoreThanTheBound();
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
    }
}

package io.driftwood.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.bench.load.Tally.Count;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlannerAccountTest {
    private static Tally oneMiss() {
        TallyRecorder recorder = new TallyRecorder();
        recorder.failed(Count.MISSED, "too much for shard 12");
        return Tally.fromBytes(recorder.take().toBytes());
    }

    @Test
    void onlyFailuresWhileHalfOfTheMachineIsTakenAreAStarvedPlanners() {
        PlannerAccount account = new PlannerAccount("a");
        // Over five seconds, the share is 0, 0, 0, 0, 0, 18, 36, 54, 54, 54, 36 and 18%.
        for (int stolenMs : new int[] {0, 0, 0, 0, 0, 900, 900, 900, 0, 0, 0, 0}) {
            account.addSecond(new MachineTime(1000, 1000, stolenMs, 0, 900), true);
            account.add(oneMiss());
        }
        assertEquals(12, account.failed());
        assertEquals(3, account.failedStarved());
        assertEquals(3, account.failedStarved("too much for shard N"));
        assertEquals(3, account.starvedSeconds());
        assertEquals(0.54, account.stolenAtWorst(), 1e-9);
    }

    @Test
    void theKindsOfFailureAddUpToAllThatFailed() {
        TallyRecorder recorder = new TallyRecorder();
        for (int i = 0; i < 5; i++) recorder.count(Count.OFFERED);
        recorder.failed(Count.MISSED, "too much for shard 3");
        recorder.failed(Count.WRONG, "damaged");
        Tally tally = recorder.take();
        tally.add(oneMiss());
        tally.settle();
        assertEquals(Map.of("too much for shard N", 2L, "damaged", 1L, Tally.NEVER_ENDED, 2L), tally.failures());
        assertEquals(5, tally.failed());
        assertEquals(Map.of(), recorder.take().failures());
    }

    @Test
    void everyFailureKeepsItsShard() {
        TallyRecorder recorder = new TallyRecorder();
        for (int shard = 1; shard <= 400; shard++)
            for (int i = 0; i < shard; i++)
                recorder.failed(Count.MISSED, "in " + i + " ms, shard " + shard + " failed");
        recorder.failed(Count.MISSED, "late");
        List<Failures.Cause> causes = Tally.fromBytes(recorder.take().toBytes()).causes();

        assertEquals(401, causes.size());
        assertEquals(new Failures.Cause("in N ms, shard N failed", 400, 400), causes.getFirst());
        assertEquals(new Failures.Cause("late", 0, 1), causes.getLast());
    }

    @Test
    void theKernelsFiguresAreReadFromTheirColumns() {
        MachineTime time = MachineTime.of(1000, "cpu  10 0 5 40 3 1 1 40 7 7", "250 500 9");
        assertEquals(new MachineTime(1000, 1000, 400, 250, 500), MachineTime.fromBytes(time.toBytes()));
    }
}

package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Options;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.wire.CycleStatus;
import java.time.Duration;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T3. {@code ProgramsTest} has the program that is to blame. */
class OverdueReportTest {
    /** A cycle is soon given up for stuck logs (Q1). Only a patient one waits for the report for longer than a lease. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportThatWaitsForStuckDisksCostsNoLease(boolean isPatient) {
        Tuning tuning = isPatient ? Tuning.PRODUCTION.withPatience(60 * SECOND) : Tuning.PRODUCTION;
        UnaryOperator<Options> shortLease = options -> options.lease(Duration.ofSeconds(3));
        try (var timed = new TimedCluster(3, 1, 128, CostModel.ORDINARY, 1, shortLease, tuning)) {
            int[] programs = timed.cluster.livePrograms();
            timed.offer(1000);
            while (!cycle(timed).phase().equals("ROOTS")) timed.run(10 * US);
            for (Machine machine : timed.cluster.machines()) machine.disk().setLatencyNs(40 * SECOND, 41 * SECOND);
            timed.offer(0);
            timed.run(35 * SECOND);
            assertEquals(isPatient ? "ROOTS" : "IDLE", cycle(timed).phase());
            assertArrayEquals(isPatient ? programs : new int[0], cycle(timed).waitingForPrograms());

            for (Machine machine : timed.cluster.machines()) machine.disk().setLatencyNs(MS, 2 * MS);
            timed.run(15 * SECOND);
            assertArrayEquals(programs, timed.cluster.livePrograms());
        }
    }

    private static CycleStatus cycle(TimedCluster timed) {
        return Objects.requireNonNull(timed.cluster.cycle());
    }
}

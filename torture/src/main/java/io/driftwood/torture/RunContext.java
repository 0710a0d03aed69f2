package io.driftwood.torture;

import io.driftwood.torture.fault.Nemesis;
import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What lasts from round to round.
 *
 * @param name begins the name of each of this run's roots
 * @param workers the programs that run the loads; the testbed has the probe's as well
 */
record RunContext(
        TortureOptions options,
        String name,
        Testbed testbed,
        ClusterAccess access,
        StatusPoller poller,
        List<ProgramProcess> workers,
        Nemesis nemesis,
        SplittableRandom random) {

    String sharedRoot() {
        return options.shared().isEmpty() ? "" : "torture-shared/" + options.shared();
    }
}

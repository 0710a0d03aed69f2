package io.driftwood.torture;

import io.driftwood.torture.fault.Nemesis;
import io.driftwood.torture.load.Access;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.ProgramProcess;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What lasts from round to round.
 *
 * @param name begins the name of each of this run's roots
 * @param workers the programs that run the loads; the lab has the probe's as well
 */
record Rig(
        Plan plan,
        String name,
        Lab lab,
        Access access,
        Watcher watcher,
        List<ProgramProcess> workers,
        Nemesis nemesis,
        SplittableRandom random) {

    String sharedRoot() {
        return plan.shared().isEmpty() ? "" : "torture-shared/" + plan.shared();
    }
}

package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.client.ClosedException;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;

/**
 * Gives programs up to three more loops, some at once and some in the middle of the run. Each call and each handle of a workload has a scope of
 * its own, and those go to the loops in turn, so most references then cross between loops.
 */
final class FurtherLoops {
    private final World world;
    private final SeededRandom random;

    FurtherLoops(World world, SeededRandom random) {
        this.world = world;
        this.random = random;
    }

    void giveTo(SimulatedProgram program) {
        for (int more = random.oneOf(1, 1, 2, 3); more > 0; more--)
            program.process().schedule(random.chance(60) ? 0 : random.spread(MS, 5000 * MS), () -> add(program));
    }

    void add(SimulatedProgram program) {
        SimulatedProcess loop = program.process().addLoopWithSameClock();
        // A slow loop takes its instant for a report long after the others, and is late with what they post to it.
        loop.turnNs(random.oneOf(50, 50, 1000, 5000) * US);
        try {
            loop.begin(program.heap().embedLoop(loop, loop, loop::wake), () -> {});
            world.count("programs: further loops");
        } catch (ClosedException ended) {
            world.count("programs: ended before a further loop");
        }
    }
}

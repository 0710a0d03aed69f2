package io.driftwood.simulator.timing;

import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.util.random.RandomGenerator;

/** Stops processes now and then, as a JVM's pause or a wait for a core does. The gaps and the lengths are exponential, with these means. */
public record Stalls(long gapNs, long lengthNs) {
    public static final Stalls NONE = new Stalls(World.SECOND, 0);

    public Stalls {
        if (gapNs <= 0 || lengthNs < 0)
            throw new IllegalArgumentException("the gap between stalls must be above 0, and their length at least 0");
    }

    /** From now on. */
    void afflict(SimulatedProcess process, World world, RandomGenerator random) {
        if (lengthNs > 0) once(process, world, random, () -> afflict(process, world, random));
    }

    /** One gap and one stall, from now. */
    void once(SimulatedProcess process, World world, RandomGenerator random, Runnable then) {
        world.after((long) (random.nextExponential() * gapNs), () -> {
            process.pause();
            world.after((long) (random.nextExponential() * lengthNs), () -> {
                process.resume();
                then.run();
            });
        });
    }
}

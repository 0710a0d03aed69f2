package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.faults.Fault;
import io.driftwood.simulator.workload.Habits;
import io.driftwood.simulator.world.Dice;
import java.util.EnumSet;
import java.util.Set;

/**
 * What a seed draws before its run begins.
 *
 * @param stormNs how long the faults go on
 * @param stormWhileForming whether they begin before the cluster has formed
 */
record Scenario(
        int nodes,
        long latencyNs,
        long stormNs,
        boolean stormWhileForming,
        Set<Fault> faults,
        Tuning tuning,
        Habits habits) {
    /** @param allowed a choice of a few kinds is taken whole, and of many is thinned out */
    static Scenario draw(Dice dice, Set<Fault> allowed) {
        Set<Fault> faults = EnumSet.noneOf(Fault.class);
        int percent = dice.oneOf(12, 25, 25, 50, 100);
        for (Fault fault : Fault.values()) {
            boolean drawn = dice.chance(percent);
            if (allowed.contains(fault) && (drawn || allowed.size() <= 3)) faults.add(fault);
        }
        return new Scenario(
                dice.chance(4) ? dice.oneOf(6, 7, 9, 12) : dice.oneOf(3, 3, 3, 3, 4, 4, 5),
                dice.oneOf(200, 1000, 1000, 4000) * US,
                dice.oneOf(1500, 3000, 3000, 6000) * MS,
                dice.chance(8),
                faults,
                Tuning.draw(dice),
                Habits.draw(dice));
    }

    @Override
    public String toString() {
        return "%d nodes, latency %d us, a storm of %d ms with %s%n%s%n%s"
                .formatted(
                        nodes,
                        latencyNs / US,
                        stormNs / MS,
                        faults.stream().map(Fault::word).toList(),
                        tuning,
                        habits);
    }
}

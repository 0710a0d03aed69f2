package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.node.LoopCounts;
import io.driftwood.platform.Grouping;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.simulator.workload.WorkloadMix;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.storage.StorageSettings;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a seed draws before its run begins.
 *
 * @param stormNs how long the faults go on
 * @param stormWhileForming whether they begin before the cluster has formed
 * @param groupings each process takes one of these
 * @param relinks whether the programs also relink long-lived trees, while collections crawl
 * @param loops each start of a node takes one of these
 */
record SeedPlan(
        int nodes,
        long latencyNs,
        long stormNs,
        boolean stormWhileForming,
        Set<FaultKind> faults,
        Tuning tuning,
        WorkloadMix mix,
        List<Grouping> groupings,
        boolean relinks,
        List<LoopCounts> loops) {
    private static final List<LoopCounts> SEVERAL_LOOPS =
            List.of(new LoopCounts(2, 1), new LoopCounts(2, 2), new LoopCounts(3, 2), new LoopCounts(4, 3));
    private static final List<List<Grouping>> GROUPINGS =
            List.of(List.of(Grouping.MEASURED), List.of(Grouping.ALWAYS), List.of(Grouping.MEASURED, Grouping.ALWAYS));

    /** @param allowed a choice of a few kinds is taken whole, and of many is thinned out */
    static SeedPlan draw(SeededRandom random, Set<FaultKind> allowed) {
        Set<FaultKind> faults = EnumSet.noneOf(FaultKind.class);
        int percent = random.oneOf(12, 25, 25, 50, 100);
        boolean drawn = false;
        for (FaultKind fault : FaultKind.values()) {
            // These go with the kind before them. A draw of their own would change the plan of every seed that a test
            // names.
            if (fault != FaultKind.LOST_END && fault != FaultKind.FOUNDING && fault != FaultKind.STOP_BESIDE_ABSENCE)
                drawn = random.chance(percent);
            if (allowed.contains(fault) && (drawn || allowed.size() <= 3)) faults.add(fault);
        }
        var plan = new SeedPlan(
                random.chance(4) ? random.oneOf(6, 7, 9, 12) : random.oneOf(3, 3, 3, 3, 4, 4, 5),
                random.oneOf(200, 1000, 1000, 4000) * US,
                random.oneOf(1500, 3000, 3000, 6000) * MS,
                random.chance(8),
                faults,
                Tuning.draw(random),
                WorkloadMix.draw(random),
                random.pick(GROUPINGS),
                false,
                List.of(LoopCounts.ONE));
        if (random.chance(30)) plan = plan.withTightDisks();
        else if (random.chance(15)) plan = plan.withRelinking(random);
        if (random.chance(35)) plan = plan.withSeveralLoops(random);
        return random.chance(25) ? plan.withThrift() : plan;
    }

    /** N8. Left to measure, a little cluster would never save packets. If processes differed before, they still do. */
    private SeedPlan withThrift() {
        List<Grouping> choices = groupings.size() == 1
                ? List.of(Grouping.THRIFTY)
                : List.of(Grouping.THRIFTY, Grouping.THRIFTY, Grouping.MEASURED, Grouping.ALWAYS);
        return new SeedPlan(nodes, latencyNs, stormNs, stormWhileForming, faults, tuning, mix, choices, relinks, loops);
    }

    private SeedPlan withSeveralLoops(SeededRandom random) {
        List<LoopCounts> choices = random.chance(50)
                ? List.of(random.pick(SEVERAL_LOOPS))
                : List.of(LoopCounts.ONE, random.pick(SEVERAL_LOOPS), random.pick(SEVERAL_LOOPS));
        return new SeedPlan(
                nodes, latencyNs, stormNs, stormWhileForming, faults, tuning, mix, groupings, relinks, choices);
    }

    /** Collections need more room than the games do, and more round trips for each call. In a few runs they fill the heap all the same. */
    SeedPlan forCollections(SeededRandom random) {
        Tuning roomy =
                tuning.withMemory(random.chance(12) ? 48 << 10 : 1 << 28).withDisk(StorageSettings.SMALL.diskBytes());
        long quickerNs = random.chance(85) ? Math.min(latencyNs, MS) : latencyNs;
        return new SeedPlan(
                nodes,
                quickerNs,
                stormNs,
                stormWhileForming,
                faults,
                roomy,
                WorkloadMix.NO_GAMES,
                groupings,
                false,
                loops);
    }

    private SeedPlan withRelinking(SeededRandom random) {
        Tuning slow = tuning.withMemory(1 << 28).withCrawlingTraces(random);
        return new SeedPlan(
                nodes, Math.min(latencyNs, MS), 6000 * MS, false, faults, slow, mix, groupings, true, loops);
    }

    /** A disk's size limits the heap, so a heap that is not meant to be cramped needs some megabytes. */
    private SeedPlan withTightDisks() {
        Tuning tight = tuning.withDisk(tuning.memoryLimitBytes() < 1 << 20 ? 256 << 10 : 3 << 20);
        return new SeedPlan(
                nodes, latencyNs, stormNs, stormWhileForming, faults, tight, mix, groupings, relinks, loops);
    }

    /** One would fill a cramped heap, and each write to it would overflow a tiny remote queue and so end the cycle (G7). */
    boolean hasRoomForWideObjects() {
        return tuning.memoryLimitBytes() >= 1 << 20 && tuning.collector().maxRemoteSatb() >= 1 << 14;
    }

    @Override
    public String toString() {
        return "%d nodes, latency %d us, a storm of %d ms with %s%n%s%n%s%ngrouping %s%s%n%s"
                .formatted(
                        nodes,
                        latencyNs / US,
                        stormNs / MS,
                        faults.stream().map(FaultKind::word).toList(),
                        tuning,
                        mix,
                        groupings,
                        relinks ? ", relinking" : "",
                        loops);
    }
}

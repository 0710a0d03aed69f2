package io.driftwood.simulator.check;

import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** Garbage must go within three complete cycles, counting the one in which it died as the first. */
public final class ReclamationCheck {
    public static final int PROMISED_CYCLES = 3;

    private final World world;
    private final String kind;
    private Map<Long, Integer> survived = new HashMap<>();
    /** What has outlived its cycles, unless one of these reads, which were open then, turns out to have held it. */
    private final Map<Long, Set<Object>> overdue = new TreeMap<>();

    private int cycles;

    public ReclamationCheck(World world, Oracle oracle, String kind) {
        this.world = world;
        this.kind = kind;
        // An object that only a reply on its way leads to looks like garbage. Its arrival proves that it was not.
        oracle.tapArrivals(ref -> {
            if (survived.isEmpty() && overdue.isEmpty()) return;
            Set<Long> live = oracle.reachedFrom(ref);
            survived.keySet().removeAll(live);
            overdue.keySet().removeAll(live);
        });
    }

    /** @param garbage what is left of it, now that a cycle is complete */
    public void cycleCompleted(LongArrayList garbage) {
        cycleCompleted(garbage, Set.of());
    }

    /** A read of a path holds what it has come to, which shows only in its result. So the verdict waits for the open ones. */
    public void cycleCompleted(LongArrayList garbage, Set<Object> openReads) {
        cycles++;
        Map<Long, Integer> next = new HashMap<>();
        garbage.forEachOrderedLong(ref -> {
            int times = survived.getOrDefault(ref, 0) + 1;
            next.put(ref, times);
            if (times == PROMISED_CYCLES) overdue.put(ref, new HashSet<>(openReads));
            else if (times == PROMISED_CYCLES - 1) world.count("garbage: needed a third " + kind + " cycle");
        });
        survived = next;
        judge(openReads);
    }

    /** Fails for what no read has brought, and none that is still open could. False if a verdict must wait. */
    public boolean judge(Set<Object> openReads) {
        overdue.forEach((ref, reads) -> {
            reads.retainAll(openReads);
            if (reads.isEmpty()) world.fail("garbage outlived three " + kind + " cycles", Refs.format(ref));
        });
        return overdue.isEmpty();
    }

    public int cycles() {
        return cycles;
    }
}

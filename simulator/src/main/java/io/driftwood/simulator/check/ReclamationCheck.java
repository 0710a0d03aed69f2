package io.driftwood.simulator.check;

import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/** Garbage must go within three complete cycles, counting the one in which it died as the first. */
public final class ReclamationCheck {
    public static final int PROMISED_CYCLES = 3;

    private final World world;
    private final String kind;
    private Map<Long, Integer> survived = new HashMap<>();
    private int cycles;

    public ReclamationCheck(World world, Oracle oracle, String kind) {
        this.world = world;
        this.kind = kind;
        // An object that only a reply on its way leads to looks like garbage. Its arrival proves that it was not.
        oracle.tapArrivals(ref -> {
            if (!survived.isEmpty()) survived.keySet().removeAll(oracle.reachedFrom(ref));
        });
    }

    /** @param garbage what is left of it, now that a cycle is complete */
    public void cycleCompleted(LongArrayList garbage) {
        cycles++;
        Map<Long, Integer> next = new HashMap<>();
        garbage.forEachOrderedLong(ref -> {
            int times = survived.getOrDefault(ref, 0) + 1;
            next.put(ref, times);
            if (times == PROMISED_CYCLES) world.fail("garbage outlived three " + kind + " cycles", Refs.format(ref));
            else if (times == PROMISED_CYCLES - 1) world.count("garbage: needed a third " + kind + " cycle");
        });
        survived = next;
    }

    public int cycles() {
        return cycles;
    }
}

package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A loop whose timers run when a test says so. */
public final class SteppedLoop implements Loop {
    private final TreeMap<Long, ArrayDeque<Runnable>> timers = new TreeMap<>();
    private final RandomGenerator random;
    private long nowNs;

    public SteppedLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.computeIfAbsent(nowNs + delayNs, _ -> new ArrayDeque<>()).addLast(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** Lets time pass, with a turn at the start and after each timer. */
    public void run(long forNs, Runnable endTurn) {
        long endNs = nowNs + forNs;
        for (endTurn.run(); !timers.isEmpty() && timers.firstKey() <= endNs; endTurn.run()) {
            var first = timers.firstEntry();
            nowNs = first.getKey();
            Runnable task = first.getValue().removeFirst();
            if (first.getValue().isEmpty()) timers.remove(nowNs);
            task.run();
        }
        nowNs = endNs;
    }
}

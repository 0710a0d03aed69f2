package io.driftwood.simulator.collections;

import io.driftwood.simulator.check.ModelHistory;
import io.driftwood.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What all the programs of a run write into. */
final class Books {
    private static final int TURNS_AT_FULL_PACE = 150;

    final World world;

    /** Whether the seed has given the nodes a tiny memory budget. */
    final boolean areBuffersScarce;

    final ModelHistory history = new ModelHistory();

    /** The ids of the records that the last reading found. */
    final Set<Long> audited = new HashSet<>();

    /** Whether the last reading has been refused for want of room, and so must do without what would take some. */
    boolean isHeapFull;

    private final Map<Long, Integer> firstCells = new HashMap<>();
    private long stamps;
    private long turns;

    Books(World world, boolean areBuffersScarce) {
        this.areBuffersScarce = areBuffersScarce;
        this.world = world;
    }

    /** Programs rest longer as a run goes on, so that one with a long repair does not cost many times the others. */
    long slowdown() {
        long rounds = ++turns / TURNS_AT_FULL_PACE;
        return Math.min(1 + rounds * rounds, 25);
    }

    long lastStamp() {
        return stamps;
    }

    long newStamp() {
        return ++stamps;
    }

    /** The first cell of the collection or object that has this id. One that is made again under its old name has new ones. */
    int cellsOf(long id, int count) {
        return firstCells.computeIfAbsent(id, _ -> history.newCells(count));
    }
}

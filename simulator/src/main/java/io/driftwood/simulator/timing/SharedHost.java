package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;

/**
 * Takes a process's time away as the hosts of rented machines did (journal/time-at-full-size.md), in spells of some seconds. The
 * stalls depend only on the seed, so two builds meet the same ones.
 */
final class SharedHost {
    private static final long SPELL_NS = 6 * SECOND;

    /** A tenth of the time. */
    private static final Stalls USUAL = new Stalls(72 * MS, 8 * MS);

    /** Three tenths. */
    private static final Stalls CROWDED = new Stalls(140 * MS, 60 * MS);

    /** Six tenths. */
    private static final Stalls STARVED = new Stalls(160 * MS, 240 * MS);

    /** A mark takes 38% of a node's loop, beside the host's tenth. */
    private static final Stalls MARKING = new Stalls(25 * MS, 20 * MS);

    private static final int CROWDED_PERCENT = 10;
    private static final int STARVED_PERCENT = 4;

    private final SimulatedProcess process;
    private final World world;
    private final SeededRandom random;
    private Stalls stalls = USUAL;
    private boolean isMarking;
    private long spellEndsNs;
    private long starvedUntilNs = Long.MIN_VALUE;

    /** From now on. */
    SharedHost(SimulatedProcess process, World world, SeededRandom random) {
        this.process = process;
        this.world = world;
        this.random = random;
        runAWhile();
    }

    /** Whether it has had under half of its time in a spell that lasted until then, or later. */
    boolean wasStarvedSince(long thenNs) {
        return starvedUntilNs >= thenNs;
    }

    /** The simulated heap is too small for its marks to take a node's time, so this stands in for them. */
    void setMarking(boolean isMarking) {
        this.isMarking = isMarking;
    }

    private void runAWhile() {
        if (stalls == STARVED) starvedUntilNs = world.nowNs();
        if (world.nowNs() >= spellEndsNs) {
            int lot = random.nextInt(100);
            stalls = lot < STARVED_PERCENT ? STARVED : lot < STARVED_PERCENT + CROWDED_PERCENT ? CROWDED : USUAL;
            spellEndsNs = world.nowNs() + SPELL_NS / 2 + random.below(SPELL_NS);
        }
        if (stalls == STARVED) starvedUntilNs = Long.MAX_VALUE;
        (isMarking && stalls == USUAL ? MARKING : stalls).once(process, world, random, this::runAWhile);
    }
}

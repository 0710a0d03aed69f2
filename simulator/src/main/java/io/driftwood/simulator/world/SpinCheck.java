package io.driftwood.simulator.world;

import static io.driftwood.simulator.world.World.SECOND;

/**
 * Tells a seed that spins from one that is only long. A seed has any number of scenes, and each may wait for many
 * seconds, so no total of events can tell those apart. A spin shows in one of two ways:
 *
 * <ol>
 *   <li>A loop takes turn after turn, and never sleeps.
 *   <li>Timers or frames beget each other, so that there are too many events in a stretch of time for the calls that end in it.
 * </ol>
 */
final class SpinCheck {
    /** The longest honest stretches are traces that take a turn for each object and each reference. */
    static final int MAX_TURNS_WITHOUT_SLEEP = 50_000;

    /** As long as the mean seed lasts. */
    static final int WINDOW_SECONDS = 20;

    /** About what a call costs, with its share of the collector. Programs call in bursts at each cycle, so some runs have very many. */
    static final int EVENTS_PER_CALL = 200;

    private final World world;

    /** How many events there had been as each of the latest seconds began. The current one comes on top of the window. */
    private final long[] eventsBefore = new long[WINDOW_SECONDS + 1];

    private long second;
    private long calls;

    SpinCheck(World world) {
        this.world = world;
    }

    void callEnded() {
        calls++;
    }

    void afterEvent() {
        long events = world.events() - EVENTS_PER_CALL * calls;
        while (world.nowNs() >= (second + 1) * SECOND) eventsBefore[place(++second)] = events;
        if (events - eventsBefore[place(second + 1)] > World.MAX_EVENTS)
            world.fail("the run spins", "over " + World.MAX_EVENTS + " events in " + WINDOW_SECONDS + " s");
    }

    private int place(long ofSecond) {
        return (int) (ofSecond % eventsBefore.length);
    }

    void beforeTurn(String host, int turnsWithoutSleep) {
        if (turnsWithoutSleep > MAX_TURNS_WITHOUT_SLEEP)
            world.fail("a loop spins", host + " has taken " + turnsWithoutSleep + " turns without sleeping");
    }
}

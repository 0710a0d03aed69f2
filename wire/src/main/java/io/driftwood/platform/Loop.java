package io.driftwood.platform;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The one thread that owns an {@link Actor}: its clock, its timers and its luck. */
public interface Loop {
    /** Monotonic, from an arbitrary origin. It paces things; no safety rule rests on it. */
    long nanoTime();

    /**
     * The processor time that the loop's thread has used, from an arbitrary origin, to within a quarter of a millisecond.
     * It is for statistics alone. A loop that can't tell counts all the time that passes.
     *
     * @param nowNs what {@link #nanoTime} has just said
     */
    default long cpuTime(long nowNs) {
        return nowNs;
    }

    /**
     * For how long, from an arbitrary origin, the loop has had something to do and has not been run: its core was another's, or its
     * process or machine was held up. Only differences over a good part of a second mean much. A loop that can't tell counts nothing.
     *
     * @param nowNs what {@link #nanoTime} has just said
     */
    default long starvedNs(long nowNs) {
        return 0;
    }

    /** Runs the task on this loop after at least the delay. There is no cancelling: tasks check if they still matter. */
    void schedule(long delayNs, Runnable task);

    /**
     * Takes a message from another loop of this process, and is the only method that another may call. Those from one loop run
     * in order, and none is lost. The sender must leave alone whatever it has put in one.
     */
    default void post(Runnable message) {
        schedule(0, message);
    }

    /** Seeded in the simulator, unguessable in production. Not for hot paths. */
    RandomGenerator random();

    /**
     * Runs the work on another thread, if this loop has one, and afterwards {@code then} on the loop. Until then the loop
     * must leave alone what the work touches. Of this interface the work may use only {@link #nanoTime}.
     */
    default void offload(Runnable work, Runnable then) {
        offloadSteps(
                () -> {
                    work.run();
                    return false;
                },
                then);
    }

    /** The same for work that is done a step at a time, for as long as the step returns true. Other work may come in between. */
    default void offloadSteps(BooleanSupplier step, Runnable then) {
        for (boolean more = true; more; ) more = step.getAsBoolean();
        schedule(0, then);
    }

    /** Sends what is queued on links now, instead of at the end of this turn. What follows goes at the next call, or in the next turn. */
    default void sendNow() {}

    /**
     * Marks a point between two pieces of a turn's work, such as two frames or two entries. If the turn is getting long, the
     * log's writes that have ended complete here, and {@link Actor#afterReap} runs. So a commit need not wait for the turn's end.
     *
     * @param nowNs what {@link #nanoTime} has just said
     */
    default void reap(long nowNs) {}
}

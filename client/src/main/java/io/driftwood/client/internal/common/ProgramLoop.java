package io.driftwood.client.internal.common;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Invariants;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The loop as the parts of one program see it: a clock that is read once for each piece of a turn, and timers that stop
 * when the program ends.
 */
public final class ProgramLoop {
    public static final long MS = 1_000_000;

    /** Its place among the program's loops. The first, which is 0, has the lease. */
    public final int index;

    private final Loop loop;
    private final Consumer<Runnable> mailbox;
    private final ArrayDeque<Runnable> beforeFlush = new ArrayDeque<>();
    private long nowNs;
    private @Nullable CallFailure ended;

    public ProgramLoop(Loop loop, int index, Consumer<Runnable> mailbox) {
        this.loop = loop;
        this.index = index;
        this.mailbox = mailbox;
        readClock();
    }

    /** The one method that the program's other loops may call. The task runs here, after all that any thread has posted before. */
    public void post(Runnable task) {
        mailbox.accept(task);
    }

    /** A shard knows claims by their program and a number, so each loop counts from a start of its own. */
    public long numbersFrom() {
        return (long) index << 56;
    }

    /** The time when the current piece of the turn began. */
    public long now() {
        return nowNs;
    }

    public void readClock() {
        nowNs = loop.nanoTime();
    }

    public RandomGenerator random() {
        return loop.random();
    }

    /** A timer that does not outlive the program. It counts from {@link #now}, which on a busy machine is long ago. */
    public void after(long delayNs, Runnable task) {
        afterEvenIfEnded(Math.max(0, delayNs - (loop.nanoTime() - nowNs)), () -> {
            if (ended == null) task.run();
        });
    }

    /** For the lease, which has yet to be given back when the program has ended. */
    public void afterEvenIfEnded(long delayNs, Runnable task) {
        loop.schedule(delayNs, () -> {
            readClock();
            task.run();
        });
    }

    /** Runs the task at the end of this turn, before its requests leave. */
    public void beforeFlush(Runnable task) {
        beforeFlush.add(task);
    }

    public void runBeforeFlush() {
        while (!beforeFlush.isEmpty()) beforeFlush.remove().run();
    }

    /** Why the program can do no more, or null. */
    public @Nullable CallFailure ended() {
        return ended;
    }

    public void end(CallFailure why) {
        Invariants.check(ended == null, "a program ends once");
        ended = why;
    }
}

package io.driftwood.transport;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tasks in the order of their deadlines, and of scheduling among equals. Entries are reused, so it makes no garbage. */
final class Timers {
    private static final int MAX_SPARE = 1024;

    private final PriorityQueue<Timer> waiting = new PriorityQueue<>();
    private final ArrayDeque<Timer> spare = new ArrayDeque<>();
    private long scheduled;

    private static final class Timer implements Comparable<Timer> {
        long dueNs;
        long number;

        @Nullable
        Runnable task;

        @Override
        public int compareTo(Timer other) {
            return dueNs != other.dueNs ? Long.signum(dueNs - other.dueNs) : Long.compare(number, other.number);
        }
    }

    void add(long dueNs, Runnable task) {
        Timer timer = spare.isEmpty() ? new Timer() : spare.pop();
        timer.dueNs = dueNs;
        timer.number = scheduled++;
        timer.task = task;
        waiting.add(timer);
    }

    long untilNextNs(long nowNs) {
        Timer next = waiting.peek();
        return next == null ? Long.MAX_VALUE : next.dueNs - nowNs;
    }

    /** What these tasks schedule waits for the next turn, so a task that repeats itself cannot starve the sockets. */
    void runDue(long nowNs) {
        long before = scheduled;
        for (Timer next; (next = waiting.peek()) != null && next.dueNs - nowNs <= 0 && next.number < before; ) {
            waiting.remove();
            Runnable task = Objects.requireNonNull(next.task);
            next.task = null;
            if (spare.size() < MAX_SPARE) spare.push(next);
            task.run();
        }
    }
}

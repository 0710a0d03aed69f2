package io.driftwood.simulator.world;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run's clock and queue of events, and the account of what happened in it. */
public final class World {
    public static final long US = 1_000;
    public static final long MS = 1_000_000;
    public static final long SECOND = 1_000_000_000;
    static final long MAX_EVENTS = 5_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, Long> counts = new HashMap<>();
    private final @Nullable Consumer<String> account;
    private long maxEvents = MAX_EVENTS;
    private @Nullable SpinCheck spins;
    private long nowNs;
    private long scheduled;
    private long hash;
    private @Nullable InvariantViolation violation;
    private boolean hasOnlyTimedOut;

    private record Event(long atNs, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
        }
    }

    /** @param account takes each line of the account, or null to keep none */
    public World(@Nullable Consumer<String> account) {
        this.account = account;
    }

    public long nowNs() {
        return nowNs;
    }

    public void after(long delayNs, Runnable task) {
        events.add(new Event(nowNs + Math.max(0, delayNs), scheduled++, task));
    }

    /** Runs until the goal is met, the time is up or something is violated. Returns whether the goal was met. */
    public boolean runUntil(BooleanSupplier goal, long limitNs) {
        long endNs = nowNs + limitNs;
        while (violation == null && !goal.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.atNs > endNs) {
                nowNs = endNs;
                return false;
            }
            events.remove();
            nowNs = next.atNs;
            try {
                next.task.run();
            } catch (RuntimeException | Error crash) {
                crashed(crash);
            }
            if (spins != null) spins.afterEvent();
            else if (scheduled > maxEvents) fail("the run spins", "over " + maxEvents + " events");
        }
        return violation == null;
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    public void allowEvents(long most) {
        maxEvents = most;
    }

    /** For a run of no set length: {@link SpinCheck} takes the place of the limit on all its events. */
    public void watchForSpins() {
        spins = new SpinCheck(this);
    }

    /** One of the workload's calls has its outcome. */
    public void callEnded() {
        if (spins != null) spins.callEnded();
    }

    void beforeTurn(String host, int turnsWithoutSleep) {
        if (spins != null) spins.beforeTurn(host, turnsWithoutSleep);
    }

    public long events() {
        return scheduled;
    }

    /** Ends the run after this event. It does not throw, because production code in between might catch that. */
    public void fail(String kind, String detail) {
        if (violation != null) return;
        violation = new InvariantViolation(kind, detail, nowNs, null);
        log("VIOLATION: " + kind + ": " + detail);
    }

    /** Fails for a wait that has lasted too long. That says nothing of safety, which can {@linkplain #despiteTimeOut still be checked}. */
    public void timedOut(String kind, String detail) {
        if (violation == null) hasOnlyTimedOut = true;
        fail(kind, detail);
    }

    /** Runs checks unless something worse than a time-out has ended the run. What they find replaces it, unless that is another. */
    public void despiteTimeOut(Runnable checks) {
        InvariantViolation timeOut = violation;
        if (timeOut == null) checks.run();
        if (timeOut == null || !hasOnlyTimedOut) return;
        violation = null;
        hasOnlyTimedOut = false;
        try {
            checks.run();
        } catch (RuntimeException | AssertionError crash) {
            crashed(crash);
        }
        InvariantViolation found = violation;
        hasOnlyTimedOut |= found == null;
        violation = found == null || hasOnlyTimedOut
                ? timeOut
                : new InvariantViolation(
                        found.kind(),
                        found.detail() + "\n  Before that, " + timeOut.kind(),
                        found.atNs(),
                        found.cause());
    }

    public void crashed(Throwable crash) {
        if (violation != null) return;
        Throwable cause = crash;
        while (cause.getCause() != null) cause = cause.getCause();
        String message = String.valueOf(cause.getMessage()).replaceAll("-?\\d+", "N");
        violation = new InvariantViolation(
                cause.getClass().getSimpleName() + ": " + message, crash.toString(), nowNs, crash);
        log("VIOLATION: " + crash);
    }

    public @Nullable InvariantViolation violation() {
        return violation;
    }

    /** Whether an account is kept. Ask first where building the line would cost. */
    public boolean logging() {
        return account != null;
    }

    public void log(String line) {
        if (account != null) account.accept(String.format(Locale.ROOT, "%10.3f ms  %s", nowNs / 1e6, line));
    }

    /** Folds something that happened into the run's hash, which the same seed must always reproduce. */
    public void mix(long value) {
        hash = Long.rotateLeft((hash ^ value ^ nowNs) * 0x9E3779B97F4A7C15L, 29);
    }

    public long hash() {
        return hash;
    }

    /** Counts an event, so that those which never happen show. */
    public void count(String event) {
        count(event, 1);
    }

    public void count(String event, long times) {
        counts.merge(event, times, Long::sum);
    }

    public Map<String, Long> counts() {
        return counts;
    }
}

package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the history of one register is linearizable, exactly, in O(n log n). The register starts at 0.
 *
 * <p>No value is written twice, so each read names its write, and each swap names the write before it. That joins the
 * calls into <i>chains</i>: a plain write, its reads, the swap that replaced it, that one's reads, and so on. In any
 * linearization a chain is unbroken and in that order. So it is enough that no chain runs against real time, and that
 * no two chains must each come before the other (Gibbons and Korach's test of zones, on chains).
 *
 * <p>A write with an unknown outcome happened if anything saw its value, at any time after its start. If nothing did,
 * leaving it out can only help.
 */
public final class RegisterCheck {
    private static final Call INITIAL =
            new Call("setup", 0, "", "write", "", 0, 0, 0, CallOutcome.DONE, 0, 0, 0, 0, "the first value");

    private final long clockErrorUs;
    private final Map<Long, Call> writers = new HashMap<>();
    private final Map<Long, List<Call>> readers = new HashMap<>();
    private final Map<Long, Call> replacers = new HashMap<>();
    private final Set<Call> happened = new HashSet<>();

    /** @param firstEnd the call of the chain that ended first */
    private record Chain(Call firstEnd, Call lastStart) {}

    private RegisterCheck(long clockErrorUs) {
        this.clockErrorUs = clockErrorUs;
    }

    /** @param clockErrorUs how far apart the callers' clocks may be; 0 on one machine */
    public static Optional<Violation> check(List<Call> calls, long clockErrorUs) {
        RegisterCheck check = new RegisterCheck(clockErrorUs);
        return check.match(calls).or(check::order);
    }

    private static boolean isFailedCas(Call call) {
        return call.op().equals("cas") && call.isDone() && call.result() != call.expect();
    }

    private static boolean writes(Call call) {
        return !call.op().equals("read") && !isFailedCas(call);
    }

    /** The value that a call which happened is known to have found. */
    private static @Nullable Long found(Call call) {
        if (call.op().equals("write")) return null;
        if (call.isDone()) return call.result();
        return call.op().equals("cas") ? call.expect() : null;
    }

    /** Ties each call that happened to the write whose value it found. */
    private Optional<Violation> match(List<Call> calls) {
        writers.put(0L, INITIAL);
        happened.add(INITIAL);
        List<Call> work = new ArrayList<>();
        for (Call call : calls) {
            if (!call.op().equals("read") && writers.put(call.value(), call) != null)
                throw new IllegalArgumentException("a value was written twice: " + call.describe());
            if (call.isDone() && happened.add(call)) work.add(call);
        }
        while (!work.isEmpty()) {
            Call call = work.removeLast();
            Long value = found(call);
            if (value == null) continue;
            Call writer = writers.get(value);
            if (writer == null) return violation(Promise.LINEARIZABLE, "a value that nobody wrote was read", call);
            if (writer.outcome() == CallOutcome.REFUSED || isFailedCas(writer))
                return violation(
                        Promise.OUTCOMES, "a write that was refused, or lost its race, was read", writer, call);
            if (happened.add(writer)) work.add(writer);
            if (!writes(call)) {
                readers.computeIfAbsent(value, _ -> new ArrayList<>()).add(call);
                continue;
            }
            Call rival = replacers.put(value, call);
            if (rival != null)
                return violation(Promise.DURABLE, "two calls replaced the same value, so one was lost", rival, call);
        }
        return Optional.empty();
    }

    private Optional<Violation> order() {
        List<Chain> chains = new ArrayList<>();
        Set<Call> unplaced = new HashSet<>(happened);
        for (Call head : happened) {
            if (!writes(head) || found(head) != null) continue;
            Call firstEnd = head;
            Call lastStart = head;
            for (List<Call> step : steps(head)) {
                for (Call call : step) {
                    if (before(call, lastStart))
                        return violation(
                                Promise.LINEARIZABLE,
                                "the values put these calls in the opposite order to the clock",
                                call,
                                lastStart);
                }
                for (Call call : step) {
                    unplaced.remove(call);
                    if (call.latest() < firstEnd.latest()) firstEnd = call;
                    if (call.start() > lastStart.start()) lastStart = call;
                }
            }
            chains.add(new Chain(firstEnd, lastStart));
        }
        if (unplaced.isEmpty()) return separate(chains);
        return violation(
                Promise.LINEARIZABLE,
                "swaps returned each other's values in a circle",
                unplaced.stream().limit(6).toArray(Call[]::new));
    }

    /** The chain from a plain write. The calls in one step may go in any order. */
    private List<List<Call>> steps(Call head) {
        List<List<Call>> steps = new ArrayList<>();
        for (Call write = head; write != null; write = replacers.get(write.value())) {
            steps.add(List.of(write));
            steps.add(readers.getOrDefault(write.value(), List.of()));
        }
        return steps;
    }

    /** Looks for two chains, each with a call that ended before one of the other's began. */
    private Optional<Violation> separate(List<Chain> chains) {
        chains.sort(Comparator.comparingLong(chain -> chain.firstEnd().latest()));
        List<Chain> lastStarters = new ArrayList<>(); // [i] is the one of chains[0..i] with the latest start
        for (Chain chain : chains) {
            int predecessors = countBefore(chains, lastStarters.size(), chain.lastStart());
            Chain rival = predecessors == 0 ? null : lastStarters.get(predecessors - 1);
            if (rival != null && before(chain.firstEnd(), rival.lastStart()))
                return violation(
                        Promise.LINEARIZABLE,
                        "a value was seen after another had replaced it: a stale read or a lost write",
                        rival.firstEnd(),
                        rival.lastStart(),
                        chain.firstEnd(),
                        chain.lastStart());
            boolean latest = lastStarters.isEmpty()
                    || chain.lastStart().start()
                            > lastStarters.getLast().lastStart().start();
            lastStarters.add(latest ? chain : lastStarters.getLast());
        }
        return Optional.empty();
    }

    /** How many of the first {@code limit} chains have a call that ended before this one began. */
    private int countBefore(List<Chain> chains, int limit, Call call) {
        int low = 0;
        int high = limit;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (before(chains.get(middle).firstEnd(), call)) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    private boolean before(Call first, Call second) {
        return first.latest() < second.start() - clockErrorUs;
    }

    private static Optional<Violation> violation(Promise promise, String what, Call... witnesses) {
        return Optional.of(new Violation(promise, what, witnesses));
    }
}

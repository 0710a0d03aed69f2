package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks a counter that starts at 0, to which each {@code add} adds one and returns the old value. A register forgets
 * a lost write as soon as it is overwritten; a counter remembers every one, and every call that ran twice.
 */
public final class CounterCheck {
    private CounterCheck() {}

    public static Optional<Violation> check(List<Call> calls) {
        // The results fix the order: the reads of n, then the add that found n.
        List<Call> done = calls.stream()
                .filter(Call::isDone)
                .sorted(Comparator.comparingLong(Call::result)
                        .thenComparing(CounterCheck::isAdd)
                        .thenComparingLong(Call::start))
                .toList();
        // Each gap needs an add whose outcome is unknown. The one that began first fits wherever any does.
        List<Call> open = calls.stream()
                .filter(call -> isAdd(call) && call.outcome().isOpen())
                .sorted(Comparator.comparingLong(Call::start))
                .toList();
        int used = 0;
        long count = 0;
        Call previous = null;
        Call lastStart = null;
        for (Call call : done) {
            if (call.result() < count && previous != null)
                return violation(Promise.DURABLE, "two adds found the same count, so one was lost", previous, call);
            for (; count < call.result(); count++) {
                if (used == open.size()) return surplus(calls, call);
                Call filler = open.get(used++);
                if (lastStart == null || filler.start() > lastStart.start()) lastStart = filler;
            }
            if (lastStart != null && call.end() < lastStart.start())
                return violation(
                        lastStart.isDone() ? Promise.LINEARIZABLE : Promise.OUTCOMES,
                        lastStart.isDone()
                                ? "the count went back: a stale read or a lost add"
                                : "the count includes an add that had not begun",
                        call,
                        lastStart);
            if (lastStart == null || call.start() > lastStart.start()) lastStart = call;
            if (isAdd(call)) count++;
            previous = call;
        }
        return Optional.empty();
    }

    private static Optional<Violation> surplus(List<Call> calls, Call witness) {
        long refused = calls.stream()
                .filter(call -> isAdd(call) && call.outcome() == CallOutcome.REFUSED && call.start() < witness.end())
                .count();
        return violation(
                Promise.OUTCOMES,
                "the count is too high: an add ran twice, or one of " + refused + " refused adds ran",
                witness);
    }

    private static boolean isAdd(Call call) {
        return call.op().equals("add");
    }

    private static Optional<Violation> violation(Promise promise, String what, Call... witnesses) {
        return Optional.of(new Violation(promise, what, witnesses));
    }
}

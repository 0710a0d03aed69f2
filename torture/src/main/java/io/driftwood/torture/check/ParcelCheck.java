package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks a channel whose receives are given up, so that messages are released. Each arrives once unless marked, and once the channel has been
 * emptied, one may be missing only for a take that said it may have had an effect.
 */
final class ParcelCheck {
    private ParcelCheck() {}

    static Optional<Violation> check(List<Call> calls) {
        return ChannelCheck.checkArrivals(calls).or(() -> noneMissing(calls));
    }

    private static Optional<Violation> noneMissing(List<Call> calls) {
        if (calls.stream().noneMatch(call -> call.op().equals("audit"))) return Optional.empty();
        List<Call> takes =
                calls.stream().filter(call -> call.op().equals("take")).toList();
        Set<Long> taken = takes.stream().filter(Call::isDone).map(Call::result).collect(Collectors.toSet());
        List<Call> missing = calls.stream()
                .filter(call -> call.op().equals("send") && call.isDone() && !taken.contains(call.value()))
                .toList();
        long inDoubt = takes.stream().filter(take -> take.outcome().isOpen()).count();
        if (missing.size() <= inDoubt) return Optional.empty();
        String what =
                "%d confirmed messages never arrived, and %d takes were in doubt".formatted(missing.size(), inDoubt);
        return Optional.of(new Violation(Promise.CHANNELS, what, missing.getFirst()));
    }
}

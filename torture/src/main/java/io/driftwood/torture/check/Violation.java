package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** @param witnesses the fewest lines of the record that show it */
public record Violation(Promise promise, String what, List<Call> witnesses) {
    public Violation(Promise promise, String what, Call... witnesses) {
        this(
                promise,
                what,
                Stream.of(witnesses)
                        .distinct()
                        .sorted(Comparator.comparingLong(Call::start))
                        .toList());
    }

    public String describe() {
        StringBuilder text = new StringBuilder("VIOLATION of " + promise.title() + ": " + what);
        witnesses.forEach(call -> text.append("\n    ").append(call.describe()));
        return text.toString();
    }
}

package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A receive acknowledges its message as soon as it has returned it. So to be marked as a repeat is not enough for that message to
 * come again: something must have been wrong at that moment.
 */
final class RepeatCheck {
    /** Longer than a close tries to send what it owes, and than the failover that may follow the end of a fault. */
    private static final long MOMENT_US = 5_000_000;

    private final History history;
    private final List<Call> troubles;

    RepeatCheck(History history) {
        this.history = history;
        troubles = Stream.of(
                        history.of(LoadNames.FAULT),
                        history.of(LoadNames.WATCH, "overload"),
                        history.of(LoadNames.WATCH, "backup"))
                .flatMap(List::stream)
                .toList();
    }

    boolean mayHaveLostItsAcknowledgement(Call take) {
        return troubles.stream()
                .anyMatch(trouble ->
                        trouble.start() < take.end() + MOMENT_US && take.start() - MOMENT_US < trouble.latest());
    }

    List<Violation> check() {
        List<Violation> violations = new ArrayList<>();
        for (String load : List.of(LoadNames.MAIL, LoadNames.PARCEL, LoadNames.RECEIPT)) {
            Map<Long, Call> latest = new HashMap<>();
            for (Call take : history.of(load, "take")) {
                if (!take.isDone() || take.result() == 0) continue;
                Call earlier = latest.put(take.result(), take);
                // ChannelCheck has the case in which neither is marked. Takes that overlap may have come in either
                // order.
                if (earlier == null || !(ChannelCheck.isRepeat(earlier) || ChannelCheck.isRepeat(take))) continue;
                boolean mayHaveComeFirst = take.start() <= earlier.end();
                if (mayHaveLostItsAcknowledgement(earlier) || (mayHaveComeFirst && mayHaveLostItsAcknowledgement(take)))
                    continue;
                violations.add(
                        new Violation(Promise.CHANNELS, "a message arrived twice, with no fault", earlier, take));
                break;
            }
        }
        return violations;
    }
}

package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A watch comes to the latest value. No fault excuses one that stays silent for seconds on end while its own program can read,
 * each second, that the value is another.
 */
final class WatchCheck {
    static final int MAX_SECONDS_BEHIND = 4;

    private WatchCheck() {}

    /** @param calls those of one watch, in order */
    static Optional<Violation> check(List<Call> calls) {
        List<Call> behind = new ArrayList<>();
        for (Call call : calls) {
            if (call.op().equals("is-behind") && call.isDone() && call.result() == 1) behind.add(call);
            else behind.clear();
            if (behind.size() > MAX_SECONDS_BEHIND)
                return Optional.of(new Violation(
                        Promise.WATCHES, "a watch was not told of a change", behind.getFirst(), behind.getLast()));
        }
        return Optional.empty();
    }
}

package io.driftwood.directory;

import io.driftwood.wire.activity.RecentAttempts;
import java.util.List;

/** How programs' attempts have ended: all that this coordinator has heard of, and each program's latest. */
public record AttemptTotals(long committed, long lost, List<RecentAttempts> recent) {
    public static final AttemptTotals NONE = new AttemptTotals(0, 0, List.of());
}

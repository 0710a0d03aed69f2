package io.driftwood.gc.coordinator;

import io.driftwood.gc.GcCommand;
import org.jspecify.annotations.Nullable;

/**
 * For how long one cycle's missing reports have been their programs' own fault (T3). A report also waits for the shards' logs,
 * and a shard whose log is stuck still answers polls. So once the wait is long, the shards are given something to log, again
 * and again, and the time starts afresh while any is slow with it.
 */
final class OverdueReports {
    private static final long USUAL_NS = 10_000_000_000L;
    private static final long CHECK_NS = 2_000_000_000L;

    private final DirectoryView directory;
    private final ShardStatusTracker tracker;
    private final int[] shards;
    private final long resendNs;
    private long sinceNs;
    private long checkedNs;
    private @Nullable PollRound unanswered;

    OverdueReports(DirectoryView directory, ShardStatusTracker tracker, int[] shards, long resendNs, long nowNs) {
        this.directory = directory;
        this.tracker = tracker;
        this.shards = shards;
        this.resendNs = resendNs;
        sinceNs = nowNs;
        checkedNs = nowNs;
    }

    void tick(long nowNs) {
        if (unanswered != null) {
            unanswered.repeatIfOlder(resendNs, nowNs);
            if (nowNs - checkedNs > CHECK_NS) sinceNs = nowNs;
        } else if (nowNs - sinceNs > USUAL_NS && nowNs - checkedNs > CHECK_NS) {
            checkedNs = nowNs;
            unanswered = tracker.ask(new GcCommand.Open(directory.programs()), shards, _ -> 0, _ -> unanswered = null);
        }
    }

    long overdueNs(long nowNs) {
        return nowNs - sinceNs;
    }

    void cancel() {
        if (unanswered != null) unanswered.cancel();
    }
}

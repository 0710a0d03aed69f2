package io.driftwood.gc.coordinator;

import io.driftwood.gc.GcCommand;
import io.driftwood.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * For how long one cycle's missing reports have been their programs' own fault (T3). A report also waits for the shards' logs,
 * and a shard whose log is stuck still answers polls. So while the wait lasts, the shards are given something to log, again
 * and again. Only the time between two prompt answers counts, and a late one starts it afresh, whoever stood still.
 */
final class OverdueReports {
    private static final long GAP_NS = 1_000_000_000L;
    private static final long PROMPT_NS = 2_000_000_000L;

    private final DirectoryView directory;
    private final ShardStatusTracker tracker;
    private final Loop loop;
    private final int[] shards;
    private final long resendNs;
    private long sinceNs;
    private long answeredNs;
    private @Nullable PollRound unanswered;

    OverdueReports(DirectoryView directory, ShardStatusTracker tracker, Loop loop, int[] shards, long resendNs) {
        this.directory = directory;
        this.tracker = tracker;
        this.loop = loop;
        this.shards = shards;
        this.resendNs = resendNs;
        sinceNs = loop.nanoTime();
        answeredNs = sinceNs;
    }

    void tick(long nowNs) {
        if (unanswered != null) unanswered.repeatIfOlder(resendNs, nowNs);
        else if (nowNs - answeredNs > GAP_NS)
            unanswered = tracker.ask(new GcCommand.Open(directory.programs()), shards, _ -> answered());
    }

    private void answered() {
        unanswered = null;
        if (isLate()) sinceNs = loop.nanoTime();
        answeredNs = loop.nanoTime();
    }

    private boolean isLate() {
        return loop.nanoTime() - answeredNs > GAP_NS + PROMPT_NS;
    }

    long overdueNs() {
        return isLate() ? 0 : answeredNs - sinceNs;
    }

    void cancel() {
        if (unanswered != null) unanswered.cancel();
    }
}

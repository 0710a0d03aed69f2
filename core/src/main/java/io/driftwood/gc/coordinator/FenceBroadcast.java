package io.driftwood.gc.coordinator;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.platform.Loop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells every shard who has expired, without waiting for a cycle to do so at TRACE. */
final class FenceBroadcast {
    /**
     * M2. A shard forgets a program when it is fenced. Programs can come and go far faster than cycles, and one that renews
     * its lease and never reports keeps any cycle from getting that far.
     */
    private static final int MAX_UNFENCED_PROGRAMS = 1024;

    /** Long enough for a failover. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private final DirectoryView directory;
    private final ShardStatusTracker tracker;
    private final Loop loop;
    private final long resendNs;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable PollRound round;

    /** How many programs the round's fence excludes. */
    private int fencedCount;

    private int fencedShards;

    private record Waiter(int expiredCount, long sinceNs, Consumer<int[]> then) {}

    FenceBroadcast(DirectoryView directory, ShardStatusTracker tracker, Loop loop, long resendNs) {
        this.directory = directory;
        this.tracker = tracker;
        this.loop = loop;
        this.resendNs = resendNs;
    }

    /** See {@link GcCoordinator#fence}. */
    void await(Consumer<int[]> then) {
        waiters.add(new Waiter(directory.programs().count(), loop.nanoTime(), then));
    }

    void tick(int[] open) {
        ExpiredPrograms fence = directory.programs();
        // G7: the count is of fences that every open shard has had, so it starts again when there is another.
        if (open.length != fencedShards) fencedCount = 0;
        fencedShards = open.length;
        boolean isAwaited = !waiters.isEmpty() && waiters.element().expiredCount > fencedCount;
        if (open.length > 0 && (isAwaited || fence.count() - fencedCount >= MAX_UNFENCED_PROGRAMS)) {
            fencedCount = fence.count();
            round = tracker.ask(new GcCommand.Open(fence), open, _ -> {});
        } else if (round != null) {
            round.repeatIfOlder(resendNs, loop.nanoTime());
        }
        if (!waiters.isEmpty()) answer(open);
    }

    private void answer(int[] open) {
        int[] silent = round == null ? open : round.waitingFor();
        while (!waiters.isEmpty()) {
            Waiter first = waiters.element();
            int[] unfenced = first.expiredCount > fencedCount ? open : silent;
            if (unfenced.length > 0 && loop.nanoTime() - first.sinceNs < PATIENCE_NS) return;
            waiters.remove().then.accept(unfenced);
        }
    }
}

package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.ProgramLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * X16: the requests that wait for a transaction to let go of its locks. Its shard says when, with a wake whose token is the holder's rank.
 * That is only a hint, which a failover or a full leader loses, so each wait also has a timer.
 */
public final class LockWaits {
    private static final int RECENT_WAKES = 256;

    private final ProgramLoop loop;
    private final Map<Holder, Set<Runnable>> waiting = new HashMap<>();

    /** A wake can overtake the refusal, while that waits for its leader to be confirmed (R2). The latest are kept, by their hash. */
    private final Holder[] gone = new Holder[RECENT_WAKES];

    private final long[] goneAtNs = new long[RECENT_WAKES];

    private record Holder(int shard, long rank) {}

    LockWaits(ProgramLoop loop) {
        this.loop = loop;
    }

    /**
     * Runs the task once, when the holder has gone or the time is up.
     *
     * @param askedNs when the request set out. A wake from before that says nothing: a deposed leader may go on showing the lock
     */
    void await(int shard, long rank, long askedNs, long mostNs, Runnable task) {
        Holder holder = new Holder(shard, rank);
        if (holder.equals(gone[placeOf(holder)]) && goneAtNs[placeOf(holder)] - askedNs > 0) {
            loop.after(0, task);
            return;
        }
        Set<Runnable> tasks = waiting.computeIfAbsent(holder, none -> new LinkedHashSet<>());
        tasks.add(task);
        loop.after(mostNs, () -> {
            if (!tasks.remove(task)) return;
            if (tasks.isEmpty()) waiting.remove(holder);
            task.run();
        });
    }

    public void woken(int shard, long token) {
        Holder holder = new Holder(shard, token);
        gone[placeOf(holder)] = holder;
        goneAtNs[placeOf(holder)] = loop.now();
        Set<Runnable> tasks = waiting.remove(holder);
        if (tasks == null) return;
        List<Runnable> due = List.copyOf(tasks);
        tasks.clear();
        due.forEach(Runnable::run);
    }

    private static int placeOf(Holder holder) {
        return (holder.hashCode() >>> 8) & (RECENT_WAKES - 1);
    }
}

package io.driftwood.client.internal.rpc;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A2: what all of a program's sessions have waiting, at one tick. Among hundreds of shards some are always slow, so the longest
 * wait says little by itself. Each counts by its shard's share of the program's requests.
 */
final class QueueCensus {
    /** To refuse work everywhere, for shards that get less of it than this, would lose far more than it saved. */
    private static final double MIN_SHARE = 0.125;

    int requests;

    private final List<Queue> queues = new ArrayList<>();

    private record Queue(long waitNs, long begunWaitNs, double share) {}

    /** @param share of the program's requests, since work began to wait at this shard */
    void add(int outstanding, long newWorkWaitNs, long begunWaitNs, double share) {
        long waitNs = Math.max(newWorkWaitNs, begunWaitNs);
        requests += outstanding;
        if (waitNs >= LoadShedder.QUEUE_NS) queues.add(new Queue(waitNs, begunWaitNs, share));
    }

    boolean hasQueue() {
        return !queues.isEmpty();
    }

    /** How long work waits in the program as a whole, or 0 if that keeps up. */
    long commonWaitNs() {
        return common(Queue::waitNs);
    }

    /** The same for commits and later reads. They may have begun at any shard, so this counts at all. */
    long begunWaitNs() {
        return common(Queue::begunWaitNs);
    }

    /** The longest wait that shards with {@link #MIN_SHARE} between them have reached. */
    private long common(ToLongFunction<Queue> waitNs) {
        queues.sort(Comparator.comparingLong(waitNs).reversed());
        double share = 0;
        for (Queue queue : queues) {
            share += queue.share;
            if (share >= MIN_SHARE) return waitNs.applyAsLong(queue);
        }
        return 0;
    }
}

package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

/**
 * A2 and A3: when new work is refused, rather than left to wait for credit. The shards keep their own queues short, so any excess
 * gathers in the program, which has only to look at how long it waits there. A call is refused as it comes, or not at all.
 *
 * <p>The states are those of the program as a whole. A shard whose queue is much longer than the common one is judged alone.
 *
 * <pre>
 * FLOWING --- work waits ---> QUEUEING --- the backlog has doubled, and the wait is long ---> SHEDDING
 *    ^------- none does ---------'------------------- nothing is refused ------------------------'
 * </pre>
 */
final class LoadShedder {
    static final long QUEUE_NS = 20 * MS;

    /** What comes within this time of a queue's beginning is a burst. */
    private static final long BURST_NS = 500 * MS;

    /** No queue is taken for an overload before it has stood for so long. */
    private static final long PATIENCE_NS = 400 * MS;

    /** Nor before one part in so many of a call's time, which is longer only for a deadline beyond the default. */
    private static final int PATIENCE_PARTS = 13;

    /** An overload is over when nothing has been refused for so long. */
    private static final long CALM_NS = 2000 * MS;

    /** New work may wait for one part in so many of its time: in a queue that has grown, and while shedding. */
    private static final int GROWN_PARTS = 10;

    private static final int SHEDDING_PARTS = 50;

    /** A shorter wait is no proof of an overload by itself, however short a call's deadline is. */
    private static final long MIN_HOPELESS_NS = 1000 * MS;

    /** While only a few shards of many are behind, or in a slow spell, new work may wait there for this share of its time. Its commit needs the rest. */
    private static final double LOCAL_SHARE = 0.4;

    /** New work that comes so many times as fast as usual may be more than can be done. */
    private static final double RISE = 1.25;

    /** The usual rate is the mean over about so long. */
    private static final long USUAL_NS = 1000 * MS;

    private enum State {
        FLOWING,
        QUEUEING,
        SHEDDING
    }

    private State state = State.FLOWING;

    /** When it was last seen to flow, or the queue began, or a call was last refused. */
    private long sinceNs;

    // The most that there were in the first half of its patience, and during the burst.
    private int firstRequests;
    private int burstRequests;

    // The most that there have been since the queue began, and when there first were so many.
    private int mostRequests;
    private long grewNs;

    private int requests;
    private long begunWaitNs;
    private long commonWaitNs;
    private boolean hasQueue;

    /** Since {@link #sinceNs}. */
    private long resolved;

    private double flowingRate;

    // When it was last seen to flow, the new work since then, and how much came in a nanosecond while it flowed.
    private long flowedNs;
    private long offered;
    private double usualRate;

    /** The new work that would have come while the program stood still. It comes all at once, and is no rise. */
    private long overdue;

    // When a review last found more resolved, and how many. And whether this queue has ever gone long with none.
    private long progressNs;
    private long reviewedResolved;
    private boolean hasStalled;

    LoadShedder(long nowNs) {
        sinceNs = nowNs;
        flowedNs = nowNs;
    }

    /** A queue's limit has refused a request, without which the backlog would have grown. */
    void overflowed(long nowNs) {
        grewNs = nowNs;
    }

    void resolved(int count) {
        resolved += count;
    }

    /** A3: the program has not run for so long, which does not count towards a queue's age. */
    void stoodStill(long ns) {
        flowedNs += ns;
        overdue = (long) (usualRate * ns);
        if (state != State.QUEUEING) return;
        sinceNs += ns;
        grewNs += ns;
        progressNs += ns;
    }

    /** At each tick. */
    void review(QueueCensus queues, long nowNs) {
        requests = queues.requests;
        begunWaitNs = queues.begunWaitNs();
        commonWaitNs = queues.commonWaitNs();
        hasQueue = queues.hasQueue();
        if (isShedding(nowNs)) return;
        if (resolved != reviewedResolved) progressNs = nowNs;
        reviewedResolved = resolved;
        hasStalled |= nowNs - progressNs > Lane.STALL_NS;
        if (state != State.QUEUEING || requests > mostRequests) {
            mostRequests = requests;
            grewNs = nowNs;
        }
        if (commonWaitNs == 0) {
            if (state == State.FLOWING)
                flowingRate = (flowingRate * PATIENCE_NS + resolved) / (PATIENCE_NS + nowNs - sinceNs);
            // A queue that has gone with nothing refused was kept up with too.
            if (state != State.SHEDDING) usualRate = (usualRate * USUAL_NS + offered) / (USUAL_NS + nowNs - flowedNs);
            flowedNs = nowNs;
            offered = 0;
            enter(State.FLOWING, nowNs);
        } else if (state != State.QUEUEING) {
            enter(State.QUEUEING, nowNs);
            burstRequests = requests;
            firstRequests = requests;
        } else if (nowNs - sinceNs < BURST_NS) {
            burstRequests = Math.max(burstRequests, requests);
            if (nowNs - sinceNs < PATIENCE_NS / 2) firstRequests = burstRequests;
        }
    }

    /** Whether to refuse new work that would join the lane. */
    boolean refuses(Request request, Lane lane, long nowNs) {
        if (overdue > 0) overdue--;
        else offered++;
        if (!hasQueue) return false;
        long timeLeftNs = request.deadlineNs - nowNs;
        long waitedNs = Math.max(lane.newWorkWaitNs(nowNs), lane.begunWaitNs(nowNs));
        boolean isCommon = commonWaitNs > 0 && waitedNs <= 2 * commonWaitNs + QUEUE_NS;
        if (!isCommon || isSlowSpell(timeLeftNs, nowNs)) return isFarBehind(waitedNs, timeLeftNs);
        if (!isTooLong(lane, Math.max(waitedNs, begunWaitNs), timeLeftNs, nowNs)) return false;
        enter(State.SHEDDING, nowNs);
        return true;
    }

    private void enter(State next, long nowNs) {
        state = next;
        sinceNs = nowNs;
        resolved = 0;
        progressNs = nowNs;
        hasStalled = false;
    }

    /** Such a shard has more often a slow machine than too much to do, and then soon catches up or loses its lead. */
    private static boolean isFarBehind(long waitedNs, long timeLeftNs) {
        return waitedNs > Math.max(PATIENCE_NS, LOCAL_SHARE * timeLeftNs);
    }

    /**
     * A3: whether the program asks no more than was being done, and has yet to fall far behind. Then the cluster has become slow, as
     * when nodes restart or a mark begins, and that mostly passes before a deadline does.
     */
    private boolean isSlowSpell(long timeLeftNs, long nowNs) {
        if (isShedding(nowNs) || offered > RISE * usualRate * (nowNs - flowedNs)) return false;
        boolean hasCollapsed = commonWaitNs > MIN_HOPELESS_NS
                && !hasStalled
                && 2.0 * requests * (nowNs - sinceNs) > (double) resolved * timeLeftNs;
        return !hasCollapsed && !isFarBehind(commonWaitNs, timeLeftNs);
    }

    private boolean isTooLong(Lane lane, long waitedNs, long timeLeftNs, long nowNs) {
        if (waitedNs < QUEUE_NS) return false;
        // Behind the oldest there may be several times as much as has gone meanwhile.
        long expectedNs = Math.max(waitedNs, lane.drainNs());
        // Credit comes with replies, so on a slow way even a short queue waits for a good part of a round trip.
        if (isShedding(nowNs)) return expectedNs > Math.max(lane.roundTripNs() / 2, timeLeftNs / SHEDDING_PARTS);
        // Deadlines cap a backlog, so one that began long could never double.
        if (waitedNs > Math.max(MIN_HOPELESS_NS, timeLeftNs / 4 * 3)) return true;
        // Callers who wait for their answers keep their number, whichever shard they gather at. An overload adds to it.
        if (state != State.QUEUEING || nowNs - sinceNs < Math.max(PATIENCE_NS, timeLeftNs / PATIENCE_PARTS))
            return false;
        // They may have been slow to gather, but by now they all have.
        if (nowNs - grewNs > PATIENCE_NS) return false;
        if (requests > 2 * burstRequests && waitedNs > timeLeftNs / GROWN_PARTS) return true;
        // The round trip that ends a stall says nothing of how fast the queue will empty.
        if (hasStalled || lane.hasResumedSince(sinceNs)) expectedNs = waitedNs;
        // A steep overload can't be given so long, or what it let in meanwhile would reach its deadline.
        return 2 * requests > 3 * firstRequests
                && (3.0 * requests > bestRate(nowNs) * timeLeftNs || 2 * expectedNs > timeLeftNs);
    }

    /** Requests in a nanosecond, since the queue began or before. A way that has just become slow does less for a moment. */
    private double bestRate(long nowNs) {
        return Math.max(flowingRate, (double) resolved / (nowNs - sinceNs));
    }

    private boolean isShedding(long nowNs) {
        return state == State.SHEDDING && nowNs - sinceNs < CALM_NS;
    }
}

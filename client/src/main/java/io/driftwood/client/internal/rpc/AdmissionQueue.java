package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A1 to A3: where new work waits while a shard can't keep up with the program, and when it is refused instead.
 *
 * <p>As in CoDel, a queue is bad only if it has stood for a whole interval; until then this does nothing. As in BBR and
 * PIE, lengths are turned into times by the rate at which answers come (Little's law). It measures from end to end, so it
 * need not know whether the program's loop, the network, the leader or the disk is what is full.
 *
 * <pre>
 * FLOWING --- a queue has stood ---> QUEUEING --- it has grown long ---> SHEDDING
 *    ^------- it has gone ---------------'------- nothing is refused -------'
 * </pre>
 */
final class AdmissionQueue {
    private static final long INTERVAL_NS = 100 * MS;

    /** How long the window lets a request queue beyond this program, besides two of the least round trips. */
    private static final long TARGET_NS = 20 * MS;

    private static final int MIN_WINDOW = 16;
    private static final int MIN_WAITING = 4;

    /** A3: what comes within this time of a queue's beginning is a burst. */
    private static final long BURST_NS = 500 * MS;

    /** An overload is over when nothing has been refused for so long. */
    private static final long CALM_NS = 2000 * MS;

    /** The parts of its time for which a request may wait: in a queue that has grown, and while shedding. */
    private static final double GROWN_PART = 0.2;

    private static final double SHEDDING_PART = 0.02;

    /** However much work that has begun comes to the shard, new work gets one place for so many answers. */
    private static final int ANSWERS_PER_PLACE = 8;

    private enum State {
        FLOWING,
        QUEUEING,
        SHEDDING
    }

    /** In the order that it came. */
    final ArrayDeque<Request> waiting = new ArrayDeque<>();

    private final Backlog backlog;
    private State state = State.FLOWING;
    /** When it left FLOWING, or last refused while SHEDDING. */
    private long sinceNs;
    /** The most requests that the program had, for any shards, during the burst. */
    private int burst;

    private int window = MIN_WINDOW;
    private int answersToSpend;
    private double answersPerNs;
    private double newWorkPerNs;

    /** The least round trip there has been, and the least lately with the least window. */
    private long floorNs = Long.MAX_VALUE;

    private long loadedFloorNs;
    private Interval interval;

    private static final class Interval {
        final long startNs;
        int answers;
        int answersToNewWork;
        int leastOutstanding;
        long leastReadNs = Long.MAX_VALUE;
        long leastWriteNs = Long.MAX_VALUE;

        Interval(long startNs, int outstanding) {
            this.startNs = startNs;
            leastOutstanding = outstanding;
        }
    }

    AdmissionQueue(Backlog backlog, long nowNs) {
        this.backlog = backlog;
        interval = new Interval(nowNs, 0);
    }

    /** A1: whether a piece of new work may go at once, behind so many requests that are queued or in flight. */
    boolean letsPass(int underWay) {
        return waiting.isEmpty() && !isFull(underWay) && backlog.newWorkThisTurn++ < Backlog.MAX_NEW_WORK_A_TURN;
    }

    /** The next that may go, or null. */
    @Nullable
    Request release(int underWay) {
        if (waiting.isEmpty() || isFull(underWay) && answersToSpend < ANSWERS_PER_PLACE) return null;
        answersToSpend = Math.max(0, answersToSpend - ANSWERS_PER_PLACE);
        return waiting.remove();
    }

    /** A2: the next that came before the overload was known for one, and is now to be refused after all; or null. */
    @Nullable
    Request shed(long nowNs) {
        Request oldest = state == State.SHEDDING ? waiting.peek() : null;
        if (oldest == null || nowNs - oldest.queuedNs < GROWN_PART * (oldest.deadlineNs - oldest.queuedNs)) return null;
        return waiting.remove();
    }

    private boolean isFull(int underWay) {
        return state != State.FLOWING && underWay >= window;
    }

    /** A2: whether a request is to be refused. */
    boolean refuses(Request request, int underWay, long nowNs) {
        if (state == State.SHEDDING && nowNs - sinceNs > CALM_NS) enter(State.FLOWING, nowNs);
        if (state == State.QUEUEING && nowNs - backlog.overloadedUntilNs < 0) enter(State.SHEDDING, nowNs);
        if (state == State.FLOWING || request.stage == Request.Stage.ESSENTIAL) return false;
        if (state == State.QUEUEING && nowNs - sinceNs < BURST_NS) {
            burst = Math.max(burst, backlog.requests);
            return false;
        }
        boolean isNew = request.stage == Request.Stage.NEW;
        if (isNew ? waiting.size() < MIN_WAITING : underWay < 2 * window) return false;
        // Callers who wait for their answers keep their number, whichever shard they gather at. An overload adds to it.
        if (state == State.QUEUEING && backlog.requests <= 2 * burst) return false;
        double part = state == State.SHEDDING && isNew ? SHEDDING_PART : GROWN_PART;
        double aheadNs = state == State.SHEDDING && isNew ? 0 : underWay / answersPerNs;
        if (isNew) aheadNs += waiting.size() / newWorkPerNs;
        // Rates are rough after a stall, and no queue has kept anyone for longer than it has stood.
        if (state == State.QUEUEING) aheadNs = Math.min(aheadNs, (double) (nowNs - sinceNs));
        if (aheadNs < part * (request.deadlineNs - nowNs)) return false;
        enter(State.SHEDDING, nowNs);
        backlog.overloadedUntilNs = nowNs + CALM_NS;
        return true;
    }

    /** @param underWay how many are left */
    void answered(RequestFrame frame, int underWay, long nowNs) {
        int outstanding = underWay + waiting.size();
        long roundTripNs = nowNs - frame.firstSentNs;
        answersToSpend = waiting.isEmpty() ? 0 : answersToSpend + frame.size();
        interval.answers += frame.size();
        interval.answersToNewWork += frame.newWork;
        interval.leastOutstanding = Math.min(interval.leastOutstanding, outstanding);
        if (frame.writes) interval.leastWriteNs = Math.min(interval.leastWriteNs, roundTripNs);
        else interval.leastReadNs = Math.min(interval.leastReadNs, roundTripNs);
        // There may be no further answer for a long time, and the next burst must not be taken for this queue.
        if (outstanding == 0 && state == State.QUEUEING) enter(State.FLOWING, nowNs);
        if (nowNs - interval.startNs < INTERVAL_NS) return;

        measure(nowNs - interval.startNs);
        if (state == State.FLOWING && interval.leastOutstanding > window) {
            enter(State.QUEUEING, nowNs);
            burst = backlog.requests;
        } else if (state == State.QUEUEING && interval.leastOutstanding < windowFor(floorNs) / 2) {
            enter(State.FLOWING, nowNs);
        }
        interval = new Interval(nowNs, outstanding);
    }

    private void measure(long elapsedNs) {
        // One stall says little of what the shard can do, so a rate falls slowly.
        answersPerNs = Math.max((double) interval.answers / elapsedNs, 0.75 * answersPerNs);
        newWorkPerNs = Math.max(Math.max(1.0, interval.answersToNewWork) / elapsedNs, 0.75 * newWorkPerNs);
        long leastNs = interval.leastWriteNs != Long.MAX_VALUE ? interval.leastWriteNs : interval.leastReadNs;
        floorNs = Math.min(floorNs, leastNs);
        loadedFloorNs = Math.min(loadedFloorNs, leastNs);
        // What is slow with the least window is not of this program's making, and a larger one would get more done. But
        // in an overload it is of all programs' making, unless only writes are slow: one sync serves any number.
        boolean isLeast = state != State.FLOWING && window == MIN_WINDOW;
        boolean areReadsQuick = interval.leastReadNs < TARGET_NS;
        if (isLeast || areReadsQuick) loadedFloorNs = leastNs;
        if (isLeast && areReadsQuick) floorNs = leastNs;
        window = windowFor(state == State.QUEUEING ? Math.max(floorNs, loadedFloorNs) : floorNs);
    }

    private int windowFor(long roundTripNs) {
        return (int) Math.max(MIN_WINDOW, answersPerNs * (2 * roundTripNs + TARGET_NS));
    }

    /** A3: a shard that has stopped is not overloaded, and its stuck writes must hold up no read. */
    void stalled(long nowNs) {
        interval.leastOutstanding = 0;
        enter(State.FLOWING, nowNs);
    }

    private void enter(State next, long nowNs) {
        state = next;
        sinceNs = nowNs;
    }
}

package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A1 to A3: where new work waits while a shard can't keep up with the program, and when it is refused instead.
 *
 * <p>As in CoDel, a queue is bad only if it has stood for a whole interval; until then this does nothing. As in BBR and
 * PIE, lengths are turned into times by the rate at which answers come (Little's law). It measures from end to end, so it
 * need not know whether the program's loop, the network, the leader or the disk is what is full. A request is refused as
 * it comes, or not at all.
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

    /** A3: what comes within this time of a queue's beginning is a burst. */
    private static final long BURST_NS = 500 * MS;

    /** An overload is over when nothing has been refused for so long. */
    private static final long CALM_NS = 2000 * MS;

    /** The parts of its time for which new work may have to wait: in a queue that has grown, and while shedding. */
    private static final double GROWN_PART = 0.1;

    private static final double SHEDDING_PART = 0.02;

    /** Work that has begun is never refused. If it grows to wait so long, new work is, at every shard. */
    private static final long SWAMPED_NS = 1000 * MS;

    /** Each piece of new work leads to several requests, so a turn fills only this part of the window with it. */
    private static final int TURNS_TO_FILL = 4;

    /** New work is crowded out of a shard where it gets less than one of so many answers. */
    private static final int CROWDED_ANSWERS = 3;

    /** A write that takes as long as so many reads has waited for a disk. On a full loop it takes two turns, and a read one. */
    private static final int SLOW_WRITE_READS = 3;

    /** Where there are no reads to tell that by, so many pings in a row do. One may slip through a leader that is full. */
    private static final int PINGS = 4;

    private enum State {
        FLOWING,
        QUEUEING,
        SHEDDING
    }

    /** In the order that it came. */
    final ArrayDeque<Request> waiting = new ArrayDeque<>();

    private final Backlog backlog;
    private final UsualRate usual = new UsualRate(TARGET_NS);
    private State state = State.FLOWING;
    /** When it left FLOWING. */
    private long sinceNs;
    /** The most requests that the program had, for any shards, during the burst. */
    private int burst;

    private int window = MIN_WINDOW;
    private boolean isCrowdedOut;
    private double answersPerNs;

    /** Its part of {@link Backlog#excess}. */
    private int excess;

    /** The least round trips there have been. A read's must not size a window of writes, which may wait for a slow disk. */
    private long readFloorNs = Long.MAX_VALUE;

    private long writeFloorNs = Long.MAX_VALUE;

    /** The least lately with the least window. */
    private long loadedFloorNs;

    /** When more than twice the least window were last under way. */
    private long manyAtNs;

    private Interval interval;

    private static final class Interval {
        final long startNs;
        int answers;
        int answersToNewWork;
        int reads;
        long allReadsNs;
        long allAnswersNs;
        long firstAdmittedNs;
        int leastOutstanding;
        long leastReadNs = Long.MAX_VALUE;
        long leastWriteNs = Long.MAX_VALUE;
        int pings;
        long longestPingNs;

        /** The number of the one that is unanswered, or 0. */
        long ping;

        long pingedNs;

        Interval(long startNs, int outstanding) {
            this.startNs = startNs;
            firstAdmittedNs = startNs;
            leastOutstanding = outstanding;
        }

        boolean hasWrites() {
            return leastWriteNs != Long.MAX_VALUE;
        }

        void noteReads(int count, long roundTripNs) {
            reads += count;
            allReadsNs += count * roundTripNs;
            leastReadNs = Math.min(leastReadNs, roundTripNs);
        }

        /** By their mean. A queue of the program's own making, in its loop or at the leader, holds up all but a few. */
        boolean areReadsQuickerThan(long writeNs) {
            return allReadsNs < reads * Math.min(TARGET_NS, writeNs / SLOW_WRITE_READS);
        }

        boolean arePingsQuickerThan(long writeNs) {
            return hasWrites() && pings == PINGS && longestPingNs < Math.min(TARGET_NS, writeNs / SLOW_WRITE_READS);
        }
    }

    AdmissionQueue(Backlog backlog, long nowNs) {
        this.backlog = backlog;
        interval = new Interval(nowNs, 0);
        manyAtNs = nowNs;
    }

    /** A1: whether a piece of new work may go at once, behind so many requests that are queued or in flight. */
    boolean letsPass(int underWay) {
        return waiting.isEmpty() && !mustWait(underWay, 0) && backlog.newWorkThisTurn++ < Backlog.MAX_NEW_WORK_A_TURN;
    }

    /** How many of those that wait may go in this turn, at most. Past that, answers bring further turns. */
    int mostThisTurn(int share) {
        return state == State.FLOWING ? share : Math.min(share, window / TURNS_TO_FILL);
    }

    /** The next that may go, or null. What was let in before an overload was known for one goes when half its time has. */
    @Nullable
    Request release(int underWay, long nowNs) {
        Request oldest = waiting.peek();
        if (oldest == null) return null;
        long waitedNs = nowNs - oldest.queuedNs;
        if (mustWait(underWay, waitedNs) && waitedNs < oldest.deadlineNs - nowNs) return null;
        oldest.admittedNs = nowNs;
        return waiting.remove();
    }

    /**
     * Work that begins here goes on at other shards. So the shards that have queues pool their windows, and give way to much
     * older work that is crowded out elsewhere.
     */
    private boolean mustWait(int underWay, long waitedNs) {
        recount(underWay);
        if (state == State.FLOWING) return false;
        return backlog.excess - excess + underWay >= window || 2 * waitedNs < backlog.crowdedOutNs;
    }

    /** At each tick. Returns its part in {@link Backlog#crowdedOutNs}: a shard that is full of its own new work has none. */
    long review(int underWay, long nowNs) {
        follow(nowNs);
        recount(underWay);
        boolean hasGrown = hasGrown(nowNs);
        if (state == State.FLOWING || !isCrowdedOut) return 0;
        // Rates are rough after a stall, and no queue has kept anyone for longer than it has stood.
        long begunNs = (long) Math.min(Math.max(0, underWay - 2 * window) / answersPerNs, (double) (nowNs - sinceNs));
        if (begunNs > SWAMPED_NS && hasGrown) backlog.overloadedUntilNs = nowNs + CALM_NS;
        return Math.max(begunNs, waitedNs(nowNs));
    }

    private long waitedNs(long nowNs) {
        Request oldest = waiting.peek();
        return oldest == null ? 0 : nowNs - oldest.queuedNs;
    }

    /** A shard lends the room in its window only while it has work waiting, or idle ones would lend without end. */
    private void recount(int underWay) {
        int next = state == State.FLOWING || underWay < window && waiting.isEmpty() ? 0 : underWay - window;
        backlog.excess += next - excess;
        excess = next;
    }

    /** A2: whether a request is to be refused. */
    boolean refuses(Request request, long nowNs) {
        if (state == State.FLOWING || !request.isNewWork) return false;
        follow(nowNs);
        if (!hasGrown(nowNs)) return false;
        double part = state == State.SHEDDING ? SHEDDING_PART : GROWN_PART;
        double mostNs = Math.max((double) usual.harmlessWaitNs(), part * (request.deadlineNs - nowNs));
        if (Math.max(waitedNs(nowNs), backlog.crowdedOutNs) <= mostNs) return false;
        backlog.overloadedUntilNs = nowNs + CALM_NS;
        return true;
    }

    /** A3: callers who wait for their answers keep their number, whichever shard they gather at. An overload adds to it. */
    private boolean hasGrown(long nowNs) {
        if (state != State.QUEUEING) return state == State.SHEDDING;
        if (nowNs - sinceNs < BURST_NS) burst = Math.max(burst, backlog.requests);
        return backlog.requests > 2 * burst;
    }

    /** An overload is the whole program's, once any shard has found it. */
    private void follow(long nowNs) {
        boolean isOverloaded = backlog.isOverloaded(nowNs);
        if (state == State.QUEUEING && isOverloaded) state = State.SHEDDING;
        if (state == State.SHEDDING && !isOverloaded) enter(State.FLOWING, nowNs);
    }

    /** @param underWay how many are left */
    void answered(RequestFrame frame, int underWay, boolean awaitsWrites, long nowNs) {
        int outstanding = underWay + waiting.size();
        long roundTripNs = nowNs - frame.firstSentNs;
        recount(underWay);
        if (underWay > 2 * MIN_WINDOW) manyAtNs = nowNs;
        interval.answers += frame.size();
        // A few large requests fill a session's frames, and then the window's queue is all before the sending.
        long admittedNs = frame.firstSentNs - frame.unsentNs;
        interval.allAnswersNs += frame.size() * (nowNs - admittedNs);
        if (admittedNs - interval.firstAdmittedNs < 0) interval.firstAdmittedNs = admittedNs;
        interval.answersToNewWork += frame.newWork;
        interval.leastOutstanding = Math.min(interval.leastOutstanding, outstanding);
        if (frame.writes) interval.leastWriteNs = Math.min(interval.leastWriteNs, roundTripNs);
        else interval.noteReads(frame.size(), roundTripNs);
        // There may be no further answer for a long time, and the next burst must not be taken for this queue.
        if (outstanding == 0 && state == State.QUEUEING) enter(State.FLOWING, nowNs);
        if (nowNs - interval.startNs < INTERVAL_NS) return;
        // Slow writes may all span an interval. A window that was sized for its reads alone would have no room for
        // them.
        if (awaitsWrites && !interval.hasWrites()) return;

        measure(nowNs - interval.startNs);
        // A shard with no queue of its own may be where the work begins that swamps another.
        boolean isSuspect = backlog.crowdedOutNs > 0 && backlog.isOverloaded(nowNs);
        if (state == State.FLOWING && (interval.leastOutstanding > window || isSuspect)) {
            enter(State.QUEUEING, nowNs);
            burst = backlog.requests;
        } else if (state == State.QUEUEING && interval.leastOutstanding < windowFor(floorNs()) / 2) {
            enter(State.FLOWING, nowNs);
        }
        interval = new Interval(nowNs, outstanding);
    }

    /** A3: without a read, a program that only writes could not tell a slow disk from a full leader. */
    boolean wantsPing(int underWay) {
        boolean isOwed = interval.reads == 0 && interval.ping == 0 && interval.pings < PINGS;
        return isOwed && state != State.FLOWING && underWay > 0 && underWay <= 2 * MIN_WINDOW;
    }

    void pinged(long number, long nowNs) {
        interval.ping = number;
        interval.pingedNs = nowNs;
    }

    /** A reply that is to no frame. */
    void pingAnswered(long number, long nowNs) {
        if (interval.ping == 0 || number != interval.ping) return;
        interval.ping = 0;
        interval.pings++;
        interval.longestPingNs = Math.max(interval.longestPingNs, nowNs - interval.pingedNs);
    }

    private void measure(long elapsedNs) {
        // One stall says little of what the shard can do, so a rate falls slowly.
        answersPerNs = Math.max((double) interval.answers / elapsedNs, 0.75 * answersPerNs);
        if (state == State.FLOWING && interval.leastOutstanding <= window)
            usual.noteRate((double) interval.answers / elapsedNs);
        isCrowdedOut = CROWDED_ANSWERS * interval.answersToNewWork < interval.answers;
        long leastNs = interval.hasWrites() ? interval.leastWriteNs : interval.leastReadNs;
        readFloorNs = Math.min(readFloorNs, interval.leastReadNs);
        writeFloorNs = Math.min(writeFloorNs, interval.leastWriteNs);
        loadedFloorNs = Math.min(loadedFloorNs, leastNs);
        // What is slow with the least window is not of this program's making, and a larger one would get more done. But
        // in an overload it is of all programs' making, unless only writes are slow: one sync serves any number.
        boolean isLeast = state != State.FLOWING && window == MIN_WINDOW;
        boolean areReadsQuick = interval.areReadsQuickerThan(leastNs);
        if (isLeast || areReadsQuick) loadedFloorNs = leastNs;
        // For all of the interval's answers: the last of a long backlog would spoil their mean.
        boolean wereFew = isLeast && manyAtNs - interval.firstAdmittedNs < 0;
        if (isLeast && areReadsQuick || wereFew && interval.arePingsQuickerThan(leastNs)) writeFloorNs = leastNs;
        usual.noteRoundTrip(interval.allAnswersNs / Math.max(1, interval.answers), wereFew);
        window = windowFor(state == State.QUEUEING ? Math.max(floorNs(), loadedFloorNs) : floorNs());
        if (state != State.FLOWING) window = usual.widen(window);
    }

    private long floorNs() {
        return interval.hasWrites() ? writeFloorNs : readFloorNs;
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

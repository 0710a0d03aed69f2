package io.driftwood.gc.shard;

/**
 * Decides how much a leader traces in each turn. Work is counted in objects and references visited.
 *
 * <p>A request passes through many turns, and waits for a slice in each. So a trace is spread as thinly as will keep up with
 * allocation. A loop that has time to spare takes more turns, with the least slice in each.
 */
final class SlicePacer {
    /** With two or three references in an object, the heap is marked by the time that it has grown by a seventh. */
    private static final long WORK_PER_ALLOCATION = 22;

    /** However little is allocated, a trace gets about a twentieth of the loop's time. */
    private static final long NS_PER_MIN_WORK = 400;

    /** References are leased in bursts, so the work that they bring is spread over about this long. */
    private static final long SMOOTHING_NS = 20_000_000;

    /** The work that may be due at once, which is a few milliseconds' worth. The rest stays owed. */
    private static final long MAX_CREDIT = 1 << 18;

    private static final long MIN_SLICE_NS = 100_000;

    /** A4: a turn gets another slice's worth for each time this long, or an overload's long turns would starve collection. */
    private static final long TURN_NS_PER_SLICE = 3_000_000;

    private static final int MAX_SLICES_IN_ONE = 6;

    private static final int MIN_LOAN_OBJECTS = 16;
    /** Loans may be behind by allocations of this part of the heap. */
    private static final int TOLERATED_PART = 32;

    private final int sliceWork;

    /** Work that allocation has brought, and that has not become credit yet. */
    private long owed;

    /** Below zero while a loan has yet to be paid for. */
    private long credit;

    /** How far the trace is behind the least pace. */
    private long late;

    private long allocated;
    private long startNs;
    private long endNs;
    private boolean wasTracing;

    /** @param allocated how many objects the shard has ever allocated, here and below */
    SlicePacer(int sliceWork, long allocated, long nowNs) {
        this.sliceWork = sliceWork;
        this.allocated = allocated;
        this.startNs = nowNs;
        this.endNs = nowNs;
    }

    /** Begins a slice, and returns the most work for it. */
    int begin(long allocatedNow, long nowNs) {
        owed += WORK_PER_ALLOCATION * (allocatedNow - allocated);
        allocated = allocatedNow;
        long elapsedNs = nowNs - startNs;
        long due = Math.max(owed * Math.min(elapsedNs, SMOOTHING_NS) / SMOOTHING_NS, elapsedNs / NS_PER_MIN_WORK);
        if (wasTracing) late += elapsedNs / NS_PER_MIN_WORK;
        if (isInDebt() && isLate()) credit = 0;
        long earned = Math.min(due, MAX_CREDIT - credit);
        credit += earned;
        owed = Math.max(0, owed - earned);
        startNs = nowNs;
        int slices = Math.clamp(othersNs() / TURN_NS_PER_SLICE, 1, MAX_SLICES_IN_ONE);
        return Math.clamp(credit, Math.ceilDiv(sliceWork, 256), slices * sliceWork);
    }

    /** The most time for the slice, given what is left of the turn's budget. A trace that is behind takes a third of the loop. */
    long lengthNs(long leftNs) {
        return Math.max(MIN_SLICE_NS, Math.min(othersNs() / 2, leftNs));
    }

    /**
     * G15: how many objects a loan should have, or 0 for no loan. Credit gathers while one is away, so the longer that takes,
     * the larger the next. If even the largest can't keep up, the loop does the rest itself. That makes every request
     * slower, so the second thread may first fall some way behind, as it often does for a moment.
     *
     * <p>On a machine that is short of time, most of a loan goes in the two threads' waiting for their cores, one after the other. The
     * whole cluster waits for that mark, so one that is late takes far fewer loans, and larger.
     */
    int loanObjects(int heapObjects) {
        if (credit == MAX_CREDIT && backlog() >= heapObjects / TOLERATED_PART) return 0;
        int objects = isLate() ? 2 * sliceWork : Math.clamp(credit / 2, sliceWork / 8, sliceWork / 2);
        return Math.max(MIN_LOAN_OBJECTS, objects);
    }

    private boolean isLate() {
        return late > MAX_CREDIT;
    }

    /** G15. A loan's work is paid for as if the loop had done it, or a short turn would begin one whatever had been allocated. */
    boolean isInDebt() {
        return credit < 0;
    }

    private long othersNs() {
        return wasTracing ? startNs - endNs : 0;
    }

    /** @param isTracing whether there is more that could be done at once */
    void end(int work, int lentWork, boolean isTracing, long nowNs) {
        long left = isInDebt() ? Math.min(0, credit + work) : Math.max(0, credit - work);
        credit = isTracing ? left - lentWork : 0;
        late = isTracing ? Math.max(0, late - work - lentWork) : 0;
        if (!isTracing) owed = 0;
        wasTracing = isTracing;
        endNs = nowNs;
    }

    /** By how many allocations the trace is behind. */
    long backlog() {
        return owed / WORK_PER_ALLOCATION;
    }
}

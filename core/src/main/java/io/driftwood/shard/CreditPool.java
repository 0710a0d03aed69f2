package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.Demand;
import io.driftwood.wire.message.ProgramHeader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A1: how much a shard's sessions may have unanswered, together and each. A leader has one pool for reads and one for writes, so
 * that a stuck log holds up no read.
 *
 * <ol>
 *   <li>Sessions report their round trips, which take in every queue on the way: links, loops, disks and followers. Their mean
 *       is taken over a <em>round</em>. The <em>target</em> is twice the least mean that there has been, and 25 ms.
 *   <li>While round trips take under half of that, there is no queue. The pool then holds as much as has been answered in the last
 *       target's time, which by Little's law is several times what is in flight, and an allowance for a burst to begin with.
 *   <li>Otherwise it holds a window. After a round in which some session was short of credit, that is the usual rate times a
 *       <em>ceiling</em> somewhat above the target. So it grows until a queue makes round trips as long as that.
 *   <li>The way itself may have become slow, and then the target must rise. It does if round trips are long though nobody is
 *       short, or if the rate has fallen as they grew. Otherwise the pool now and then <em>probes</em> with twice the window, and
 *       sees whether the rate follows. No one session could tell that, since it would only gain at the others' expense.
 *   <li>The leader times the requests that it runs, and the pool never holds more than it could run in the ceiling's time.
 *   <li>The pool is shared by max-min fairness. A <em>light</em> session gets what it wants and some room to grow, and the
 *       <em>heavy</em> ones divide the rest equally.
 * </ol>
 *
 * <p>Only speed depends on this. A program that ignores its credit meets the node's memory budget (M1).
 */
final class CreditPool {
    private static final long MS = 1_000_000;
    private static final long QUEUE_NS = 25 * MS;
    private static final long MAX_TARGET_NS = 1000 * MS;
    private static final long MIN_ROUND_NS = 50 * MS;

    /** A session that has been silent for so long, and for two round trips, has no share. */
    private static final long IDLE_NS = 1000 * MS;

    private static final int BURST_BYTES = 128 << 10;
    private static final int STEP_BYTES = 2 << 10;

    /** How much a round counts for in the usual rate. Behind a queue frames come in lumps, and a lump is not a high rate. */
    private static final double RATE_GAIN = 0.35;

    private static final int STEADY_ROUNDS = 3;
    private static final int FIRST_ROUNDS_TO_PROBE = 6;
    private static final int MAX_ROUNDS_TO_PROBE = 48;
    private static final int PROBE_ROUNDS = 4;

    /** One of three pools on a full link gains half as much again by a probe, at the expense of the other two. */
    private static final double PROBE_GAIN = 1.6;

    /** A probe is given up as soon as it has made round trips so many times as long. */
    private static final double PROBE_DELAY = 1.3;

    /** So many quick round trips end a round at once, so that a stall is not followed by a round of short credit. */
    private static final int QUICK_ROUND_TRIPS = 4;

    /** Less than may wait for the log, so that nothing within its credit is dropped. */
    private static final int MAX_BYTES = 6 << 20;

    /** While there is no queue, each session may send a few requests at once, however many sessions there are. */
    private static final int MIN_CALM_BYTES = 4 << 10;

    /** However long round trips are. A frame has an eighth of a window and runs in one turn, which must not cost an election. */
    private static final long MAX_WORK_NS = 250 * MS;

    /** What a new leader grants until it has timed a frame: as much as a session has without asking. */
    private static final int UNTIMED_BYTES = 16 << 10;

    private static final double UNTIMED = 0;

    private final List<Share> shares = new ArrayList<>();
    private long lightBytes;
    private int heavyCount;

    private double answeredBytes;
    private long updatedNs;
    private int framesInside;
    private Round round;

    private long targetNs = QUEUE_NS;
    private long usualRoundTripNs;
    private double usualBytesPerNs;

    /** The usual rate when there was last no queue, and enough credit. */
    private double calmBytesPerNs;

    private double windowBytes;
    private int steadyRounds;
    private int shortRounds;
    private int roundsToProbe = FIRST_ROUNDS_TO_PROBE;
    private @Nullable Probe probe;

    // Of the latest round. The first is 0 until there has been one.
    private long roundTripNs;
    private double bytesPerWorkNs = UNTIMED;
    private double runnableBytes = UNTIMED_BYTES;
    private Bottleneck bottleneck = Bottleneck.NONE;

    /** A trial of twice the window. Its first round does not count, since that only fills it. */
    private static final class Probe {
        final double bytesPerNsBefore;
        final double windowBytesBefore;
        final long roundTripNsBefore;
        int rounds;
        long answeredBytes;
        long lengthNs;

        Probe(double bytesPerNsBefore, double windowBytesBefore, long roundTripNsBefore) {
            this.roundTripNsBefore = roundTripNsBefore;
            this.bytesPerNsBefore = bytesPerNsBefore;
            this.windowBytesBefore = windowBytesBefore;
        }
    }

    /** One session's part. */
    static final class Share {
        private long wantedBytes;
        private long heardNs;
        private boolean isHeavy;
        private boolean isListed;
    }

    /** What is measured over a round trip, or 50 ms if that is longer. */
    private static final class Round {
        final long startNs;
        long roundTripsNs;
        int roundTrips;
        long answeredBytes;
        /** Those of them that cross a link, and are not just charged for each request. */
        long carriedBytes;

        int frames;
        long insideNs;
        long workNs;
        boolean wasShort;

        Round(long startNs) {
            this.startNs = startNs;
        }

        long meanNs() {
            return roundTripsNs / roundTrips;
        }
    }

    CreditPool(long nowNs) {
        updatedNs = nowNs;
        round = new Round(nowNs);
    }

    void asked(Share share, ProgramHeader demand, long nowNs) {
        advance(nowNs);
        if (demand.roundTripUs() > 0) {
            // One program that was paused, or that lies, must not pass for a queue.
            round.roundTripsNs += Math.min(1000L * demand.roundTripUs(), 16 * targetNs);
            round.roundTrips++;
        }
        if (!share.isListed) shares.add(share);
        share.isListed = true;
        share.heardNs = nowNs;
        want(share, demand.wantedBytes());
        if (isRoundOver(nowNs)) endRound(nowNs);
    }

    /** A frame has begun to wait on this node, or with -1 has stopped. */
    void countInside(int frames, long nowNs) {
        advance(nowNs);
        framesInside += frames;
    }

    /** A frame took so long to run and to answer. */
    void worked(long ns) {
        round.workNs += ns;
        // The end of the round is too late: by then each reply has granted credit for calls as cheap as they used to
        // be.
        double bytes = runnableBytes((double) round.answeredBytes / Math.max(1, round.workNs));
        boolean isCostlier = round.workNs > QUEUE_NS && 2 * bytes < totalBytes();
        if (isCostlier) bottleneck = Bottleneck.LOOP;
        if (isCostlier || bytesPerWorkNs == UNTIMED) runnableBytes = bytes;
    }

    /** A frame is about to be answered. */
    void answered(Share share, long bytes, int requests, long nowNs) {
        advance(nowNs);
        long costBytes = Demand.cost(bytes, requests);
        round.carriedBytes += bytes;
        answeredBytes += costBytes;
        round.answeredBytes += costBytes;
        round.frames++;
        want(share, share.wantedBytes - costBytes);
    }

    int grant(Share share) {
        long bytes = share.isHeavy
                ? level(lightBytes, heavyCount)
                : Math.min(share.wantedBytes + evenBytes(), level(lightBytes - share.wantedBytes, heavyCount + 1));
        long calmBytes = (long) Math.min(MIN_CALM_BYTES, 2 * runnableBytes / Math.max(1, shares.size()));
        return (int) Math.max(1 + bytes, isQueueing(roundTripNs) ? 0 : calmBytes);
    }

    /** How long it would take to answer all that the sessions want, or 0 if that is too little to be a queue. */
    long backlogNs(long nowNs) {
        long wantedBytes = 0;
        for (Share share : shares) if (!isIdle(share, nowNs)) wantedBytes += share.wantedBytes;
        return wantedBytes < UNTIMED_BYTES ? 0 : (long) (wantedBytes / usualBytesPerNs);
    }

    private boolean isIdle(Share share, long nowNs) {
        return nowNs - share.heardNs >= IDLE_NS + 2 * roundTripNs;
    }

    Bottleneck bottleneck() {
        return bottleneck;
    }

    /** A session is classed anew whenever it is heard or answered. That converges on the fair shares (Charny, Clark and Jain). */
    private void want(Share share, long bytes) {
        if (share.isHeavy) heavyCount--;
        else lightBytes -= share.wantedBytes;
        check(heavyCount >= 0 && lightBytes >= 0, "A1: each session is counted once");
        share.wantedBytes = Math.max(0, bytes);
        share.isHeavy = bytes > level(lightBytes, heavyCount + 1);
        if (share.isHeavy) heavyCount++;
        else lightBytes += share.wantedBytes;
        round.wasShort |= share.isHeavy;
    }

    /** What each of so many heavy sessions gets, beside light ones that want so much. */
    private long level(long takenBytes, int heavy) {
        return Math.max((totalBytes() - takenBytes) / heavy, evenBytes());
    }

    private long evenBytes() {
        return totalBytes() / Math.max(1, shares.size());
    }

    private long totalBytes() {
        return (long) Math.min(runnableBytes, isQueueing(roundTripNs) ? windowBytes : answeredBytes + BURST_BYTES);
    }

    private boolean isQueueing(long meanNs) {
        return 2 * meanNs > targetNs;
    }

    private void advance(long nowNs) {
        long gapNs = nowNs - updatedNs;
        updatedNs = nowNs;
        answeredBytes *= (double) targetNs / (targetNs + gapNs);
        round.insideNs += framesInside * gapNs;
    }

    private boolean isRoundOver(long nowNs) {
        if (round.roundTrips == 0) return false;
        if (nowNs - round.startNs >= Math.max(MIN_ROUND_NS, roundTripNs)) return true;
        return isQueueing(roundTripNs) && round.roundTrips >= QUICK_ROUND_TRIPS && 2 * round.meanNs() < QUEUE_NS;
    }

    private void endRound(long nowNs) {
        Round ended = round;
        round = new Round(nowNs);
        long lengthNs = Math.max(1, nowNs - ended.startNs);
        double bytesPerNs = (double) ended.answeredBytes / lengthNs;
        usualBytesPerNs += RATE_GAIN * Math.min(1, (double) lengthNs / MIN_ROUND_NS) * (bytesPerNs - usualBytesPerNs);
        if (!isQueueing(roundTripNs)) windowBytes = usualBytesPerNs * targetNs + BURST_BYTES;
        targetNs = Math.min(2 * ended.meanNs() + QUEUE_NS, roundTripNs == 0 ? MAX_TARGET_NS : targetNs);
        long previousNs = roundTripNs;
        roundTripNs = ended.meanNs();
        usualRoundTripNs += (roundTripNs - usualRoundTripNs) / 2;

        // A node has three members for each that it leads, so this much work for one of them fills most of its loop.
        boolean isLoopFull = 4 * ended.workNs > lengthNs;
        if (ended.frames > 0) noteWork((double) ended.answeredBytes / Math.max(1, ended.workNs), isLoopFull);
        if (!isQueueing(roundTripNs) || !ended.wasShort) bottleneck = Bottleneck.NONE;
        else if (isLoopFull) bottleneck = Bottleneck.LOOP;
        else bottleneck = 2 * ended.insideNs > ended.frames * roundTripNs ? Bottleneck.LOG : Bottleneck.NETWORK;

        if (!ended.wasShort) {
            noteAmple(previousNs);
        } else {
            steadyRounds = 0;
            if (probe == null) resize(isLoopFull, (double) ended.carriedBytes / Math.max(1, ended.answeredBytes));
            else judge(probe, ended.answeredBytes, lengthNs);
        }
        dropIdleShares(nowNs);
    }

    /** A loop that is not full goes by the quicker of two rounds, since it may have lost its processor in one. */
    private void noteWork(double nextBytesPerWorkNs, boolean isLoopFull) {
        double speed = isLoopFull ? nextBytesPerWorkNs : Math.max(bytesPerWorkNs, nextBytesPerWorkNs);
        runnableBytes = runnableBytes(speed);
        bytesPerWorkNs = nextBytesPerWorkNs;
    }

    private double runnableBytes(double speed) {
        return Math.clamp(speed * Math.min(ceilingNs(), MAX_WORK_NS), STEP_BYTES, MAX_BYTES);
    }

    private double ceilingNs() {
        return 1.25 * targetNs + 2 * QUEUE_NS;
    }

    /**
     * Nobody was short of credit. So if round trips are long and steady, that is what the way takes, unless more is in flight than the
     * pool holds, at a rate that is new. Many sessions can fill a link while each seems light, since a reply stops counting as it leaves.
     */
    private void noteAmple(long previousNs) {
        probe = null;
        shortRounds = 0;
        boolean isOwnQueue = !isOldRate() && usualBytesPerNs * roundTripNs > totalBytes();
        boolean isSteady = roundTripNs < 1.25 * previousNs && isQueueing(roundTripNs) && !isOwnQueue;
        steadyRounds = isSteady ? steadyRounds + 1 : 0;
        if (steadyRounds >= STEADY_ROUNDS) raiseTarget();
        if (isQueueing(roundTripNs) && steadyRounds < STEADY_ROUNDS) return;
        calmBytesPerNs += (usualBytesPerNs - calmBytesPerNs) / 8;
        roundsToProbe = FIRST_ROUNDS_TO_PROBE;
    }

    private void resize(boolean isLoopFull, double carriedShare) {
        // Less is done than before, so it is not that more is asked. That is taken on trust once, and must then be
        // proved.
        if (roundTripNs > ceilingNs() && !isLoopFull && usualBytesPerNs < 0.8 * calmBytesPerNs)
            acceptSlowWay(calmBytesPerNs);
        // The constant favours the smaller of the pools that have a link or a disk in common.
        windowBytes = Math.max(windowBytes / 2, usualBytesPerNs * ceilingNs() + STEP_BYTES);
        // A large probe could hold up a full link for as long as an election. But this rate has filled none before.
        boolean isSafe = isOldRate() || carriedShare * usualBytesPerNs * roundTripNs < BURST_BYTES;
        if (isLoopFull || !isSafe || roundTripNs < 0.8 * ceilingNs()) return;
        // Well over the ceiling, the window shrinks in every round, so a probe that has failed by chance must soon be
        // repeated.
        if (++shortRounds < (usualRoundTripNs > 1.25 * ceilingNs() ? STEADY_ROUNDS : roundsToProbe)) return;
        probe = new Probe(usualBytesPerNs, windowBytes, usualRoundTripNs);
        windowBytes = 2 * Math.max(windowBytes, usualBytesPerNs * roundTripNs);
    }

    private boolean isOldRate() {
        return usualBytesPerNs < 1.1 * calmBytesPerNs;
    }

    private void judge(Probe trial, long answeredBytes, long lengthNs) {
        if (trial.rounds++ == 0) return;
        trial.answeredBytes += answeredBytes;
        trial.lengthNs += lengthNs;
        double gain = trial.answeredBytes / (trial.lengthNs * trial.bytesPerNsBefore);
        boolean hasQueued = usualRoundTripNs > PROBE_DELAY * trial.roundTripNsBefore;
        if (trial.rounds < PROBE_ROUNDS && !hasQueued) return;
        probe = null;
        shortRounds = 0;
        if (gain > PROBE_GAIN && !hasQueued) {
            acceptSlowWay(gain * trial.bytesPerNsBefore);
        } else {
            windowBytes = trial.windowBytesBefore;
            usualBytesPerNs = trial.bytesPerNsBefore;
            roundsToProbe = Math.min(4 * roundsToProbe, MAX_ROUNDS_TO_PROBE);
        }
    }

    private void raiseTarget() {
        targetNs = Math.clamp(roundTripNs + roundTripNs / 4, targetNs, MAX_TARGET_NS);
    }

    private void acceptSlowWay(double bytesPerNs) {
        raiseTarget();
        usualBytesPerNs = bytesPerNs;
        calmBytesPerNs = 0;
    }

    private void dropIdleShares(long nowNs) {
        for (Share share : shares) {
            share.isListed = !isIdle(share, nowNs);
            if (!share.isListed) want(share, 0);
        }
        shares.removeIf(share -> !share.isListed);
    }
}

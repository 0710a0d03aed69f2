package io.driftwood.routing;

import java.util.Arrays;

/**
 * N2: how many packets a process may send. As in TCP Vegas, it aims to keep a few packets in the network's queues, and
 * takes the queueing delay to be how far round trips are above their least. The rate is then Little's law.
 *
 * <p>The delay may be of others' making, such as a host that takes the processor away, and then sending less would not
 * shorten it. So the budget stays at what the poorest network that was measured could bear, until the delay is so long that a
 * wait in line adds little to it. The machine is then short of time, or shared by many processes, and packets are most of its work.
 *
 * <p>That delay includes jitter, and even an idle network has some. So a process with many links, whose line would be long, has no
 * budget until {@link Congestion} calls for one.
 */
final class PacketBudget {
    private static final int QUEUED_PACKETS = 8;
    /** So 4,000 packets a second. */
    private static final long LONG_QUEUEING_NS = 2_000_000;
    /** Beyond so many times that, the budget falls again. A round of 40 links then takes a third of the delay. */
    private static final int OVERLOAD_FACTOR = 16;
    /** So at least 1,000 packets a second. */
    private static final long MAX_QUEUEING_NS = 8_000_000;
    /** The limit is the machine's, so its nodes share so many times what one alone would have. */
    private static final double BUDGETS_OF_A_HOST = 1.5;

    private static final int PACKETS_IN_A_SWAMPED_LINK = 4;
    /** Without a sample for this long, nothing is known and nothing waits. */
    private static final long STALE_NS = 1_000_000_000;

    private final Median queueing = new Median();
    private final Median floor = new Median();
    private final Median roundTrip = new Median();
    private final Congestion congestion;
    private long measuredNs;
    private long paidToNs;

    /** On a near network nothing waits, whatever its slower links measure. */
    boolean isLifted;

    /** Among few links a needless budget costs little, and less than the trials that would show it to be needless. */
    boolean hasManyLinks;

    int nodesOnHost;

    /** Of the latest samples, so that one slow neighbor does not slow the links to all the others. */
    private static final class Median {
        final long[] samples = new long[15];
        final long[] sorted = new long[samples.length];
        int next;

        void add(long sample) {
            samples[next] = sample;
            next = (next + 1) % samples.length;
            System.arraycopy(samples, 0, sorted, 0, samples.length);
            Arrays.sort(sorted);
        }

        long get() {
            return sorted[sorted.length / 2];
        }
    }

    PacketBudget(long nowNs) {
        congestion = new Congestion(nowNs);
        measuredNs = nowNs;
        paidToNs = nowNs;
    }

    void measured(long roundTripNs, long floorNs, long nowNs) {
        queueing.add(roundTripNs - floorNs);
        floor.add(floorNs);
        roundTrip.add(roundTripNs);
        measuredNs = nowNs;
        // Jitter grows with distance, so as much again as the floor is allowed for it. What is left must be a queue
        // that would call for the least budget.
        if (roundTrip.get() - 2 * floor.get() > LONG_QUEUEING_NS) congestion.queueSeen(nowNs);
    }

    boolean isInForce(long nowNs) {
        return !isLifted && (!hasManyLinks || congestion.isHeld(nowNs)) && isFresh(nowNs);
    }

    boolean isFresh(long nowNs) {
        return nowNs - measuredNs < STALE_NS;
    }

    long roundTripNs() {
        return roundTrip.get();
    }

    /** What one more hop would add to a round trip, once the network is no longer overloaded. */
    long hopNs() {
        return floor.get() + Math.min(queueing.get(), LONG_QUEUEING_NS);
    }

    /** The time between packets that the network can bear, or 0 if they are not scarce. */
    long packetNs(long nowNs) {
        return queueingNs(nowNs) / QUEUED_PACKETS;
    }

    private long queueingNs(long nowNs) {
        if (!isInForce(nowNs)) return 0;
        long delayNs = queueing.get();
        long aloneNs = Math.max(Math.min(delayNs, LONG_QUEUEING_NS), delayNs / OVERLOAD_FACTOR);
        double sharing = hasManyLinks ? Math.max(1, nodesOnHost / BUDGETS_OF_A_HOST) : 1;
        return Math.min((long) (aloneNs * sharing), MAX_QUEUEING_NS);
    }

    /**
     * N10: the least time between packets on a link with so much queueing. Far more than on the others is the far end's own, and its
     * budget can't shorten that, since half of its packets come in. The rest adds little to a wait that is already so long.
     */
    long restNs(long linkQueueingNs, long nowNs) {
        if (!hasManyLinks || !isInForce(nowNs)) return 0;
        return Math.max(0, linkQueueingNs - 2 * queueing.get()) / PACKETS_IN_A_SWAMPED_LINK;
    }

    /** How long until a packet may go. Not positive if one may now. */
    long waitNs(long nowNs) {
        return paidToNs - nowNs;
    }

    /**
     * A process that has been quiet has saved up for a burst, so a light load never waits.
     *
     * @param wantedSinceNs since when some link has been waiting. None of that time is lost, or a loop whose turns are few would send
     *     only one burst in each, and its line would take seconds
     */
    void spend(long wantedSinceNs, long nowNs) {
        long queueingNs = queueingNs(nowNs);
        paidToNs = wantedSinceNs + Math.max(paidToNs - wantedSinceNs, -queueingNs) + queueingNs / QUEUED_PACKETS;
    }
}

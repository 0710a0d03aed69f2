package io.driftwood.routing;

import io.driftwood.platform.Grouping;

/**
 * N3: whether a process sends through relay groups. A relay costs a round trip more, and saves waiting for a turn among
 * very many links. So it pays only where packets are scarce, and this process has many of them for many nodes.
 */
final class GroupingRule {
    /** Each change has requests sent again, so a load near the threshold must not make one in every period. */
    private static final int PERIODS_TO_BEGIN = 2;

    private static final int PERIODS_TO_END = 8;
    private static final int MARGIN_TO_END = 2;
    /** Of its budget, what a node's own frames may take going direct. The rest is for answering and relaying. */
    private static final double NODE_SHARE = 0.25;
    /** A program does neither. With fewer frames than this, few would share a packet, and relays would only add theirs. */
    private static final double PROGRAM_SHARE = 0.75;
    /** There and back, a relayed frame waits among as many links as this many groups have nodes. */
    private static final int GROUPS_WAITED_FOR = 4;

    /** A relayed frame travels twice, so groups save packets only if at least so many frames share each. */
    private static final int MIN_FRAMES_PER_PACKET = 2;

    /** After that they are tried again at twice the load, or at the same load in about a minute. */
    private static final int MARGIN_TO_RETRY = 2;

    private static final double FORGETTING = 0.997;

    private static final int LARGE_FRAME_BYTES = 4 << 10;
    private static final int BULK_BYTES = 256 << 10;

    private final Grouping grouping;
    private boolean isOn;
    private int periodsAgainst;
    private long busyFrames;

    /** The rate at which groups were last found to save nothing. It fades, since the network may have changed. */
    private double futileFramesPerS;

    GroupingRule(Grouping grouping) {
        this.grouping = grouping;
        isOn = grouping == Grouping.ALWAYS;
    }

    boolean isOn() {
        return isOn;
    }

    /** Takes what was sent in a period, and to how many nodes. */
    void review(
            boolean isNode, long frames, int nodes, long periodNs, long packetNs, long hopNs, double framesPerPacket) {
        if (grouping != Grouping.MEASURED) return;
        double groupSize = Math.sqrt(nodes);
        busyFrames = (long) (frames / Math.max(1, groupSize));
        long costNs = isOn ? MARGIN_TO_END * packetNs : packetNs;
        boolean isScarce = frames * costNs > periodNs * (isNode ? NODE_SHARE : PROGRAM_SHARE);
        boolean isQuicker = (nodes - GROUPS_WAITED_FOR * groupSize) * costNs > hopNs;
        boolean isFutile = isOn
                ? framesPerPacket < MIN_FRAMES_PER_PACKET
                : frames * 1e9 / periodNs < MARGIN_TO_RETRY * futileFramesPerS;

        // Sent direct, frames beyond the budget wait until they share packets. Among hundreds of links that takes far
        // longer than a relay.
        double linksInLine = nodes * (1 - periodNs / Math.max(1.0, frames * (double) packetNs));
        // Near links wait for no turn, so a process that sends far more packets than its budget has no such line.
        boolean keepsToBudget = frames * packetNs < 2 * framesPerPacket * periodNs;
        isFutile &= !keepsToBudget || linksInLine * costNs <= GROUPS_WAITED_FOR * groupSize * packetNs + hopNs;
        futileFramesPerS *= FORGETTING;
        periodsAgainst = (isScarce && isQuicker && !isFutile) == isOn ? 0 : periodsAgainst + 1;
        if (periodsAgainst < (isOn ? PERIODS_TO_END : PERIODS_TO_BEGIN)) return;
        if (isOn && isFutile) futileFramesPerS = frames * 1e9 / periodNs;
        isOn = !isOn;
        periodsAgainst = 0;
    }

    /** A link that carries as much as a whole group's would, or whose frames fill packets, gains nothing by sharing. */
    boolean wantsRelay(RoutedLink link) {
        if (!isOn || grouping == Grouping.ALWAYS) return isOn;
        boolean isBusy = link.frames > (link.relay() == null ? busyFrames / MARGIN_TO_END : busyFrames);
        return !isBusy && link.bytes < Math.max(BULK_BYTES, (long) LARGE_FRAME_BYTES * link.frames);
    }
}

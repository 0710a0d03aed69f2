package io.driftwood.routing;

/**
 * N8: whether a process sends many frames, and spreads them over many nodes. Nearly every
 * frame is then a packet, and packets take most of its loop's time. A small cluster's frames share packets as they are, and a quiet
 * process has time to spare.
 */
final class ThinTraffic {
    private static final int MIN_NODES = 16;

    /** For each link that deferred frames would use. With fewer they would seldom meet, and their second hop would be wasted. */
    private static final int MIN_FRAMES_PER_LINK_PER_S = 20;

    private static final int MARGIN_TO_END = 2;

    private boolean isThin;

    /** Takes what was sent in a period, and to how many nodes. */
    boolean review(long frames, int nodes, long periodNs) {
        int margin = isThin ? MARGIN_TO_END : 1;
        double links = 2 * Math.sqrt(nodes);
        isThin = margin * nodes >= MIN_NODES && margin * frames * 1e9 / periodNs >= MIN_FRAMES_PER_LINK_PER_S * links;
        return isThin;
    }
}

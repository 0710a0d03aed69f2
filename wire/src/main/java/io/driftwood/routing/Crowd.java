package io.driftwood.routing;

/**
 * N10: how a process holds back from a silent node, since every other process is doing the same. Such a node is more often short of
 * time than cut off. If hundreds turned to it on links of their own, their pings alone would keep it from catching up.
 *
 * <p>Among 20 nodes or fewer, neither of these times is longer than the limit that holds anyway.
 */
final class Crowd {
    private static final long GAP_NS_PER_NODE = 2_000_000;
    private static final long PATIENCE_NS_PER_NODE = 25_000_000;
    private static final int FEW_NODES = 20;

    private int nodes;

    void resize(int count) {
        nodes = count;
    }

    /** The least time between one process's pings of a silent node, direct or through others. So all send some hundreds a second. */
    long gapNs() {
        return nodes * GAP_NS_PER_NODE;
    }

    /** For how long a relay keeps its senders from a silent node that nobody has been shown to reach. They might reach it themselves. */
    long patienceNs() {
        return Math.max(0, nodes - FEW_NODES) * PATIENCE_NS_PER_NODE;
    }
}

package io.driftwood.raft;

import java.util.List;

/** The partners that have been silent to this node for the grace period. It needs no directory, which may be among what they stop. */
final class Outwaited {
    private List<Integer> nodes = List.of();
    private boolean hasCoordinator = true;

    void set(List<Integer> silent, boolean coordinated) {
        nodes = silent;
        hasCoordinator = coordinated;
    }

    boolean isEmpty() {
        return nodes.isEmpty();
    }

    boolean contains(int node) {
        return nodes.contains(node);
    }

    /** R9. Those that a leader must drop by itself, since there is no coordinator to suspend them. */
    List<Integer> leftToLeaders() {
        return hasCoordinator ? List.of() : nodes;
    }
}

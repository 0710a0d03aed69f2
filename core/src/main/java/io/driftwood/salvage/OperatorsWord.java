package io.driftwood.salvage;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.Set;

/**
 * What only an operator can tell a salvage. Nodes are named by their ids or addresses.
 *
 * @param without the listed nodes that take no part
 * @param stopped those of them that are known not to be running. Silence does not show that
 */
public record OperatorsWord(Set<String> without, Set<String> stopped) {
    /** For nodes that have all stopped. */
    public static OperatorsWord gone(Set<String> nodes) {
        return new OperatorsWord(nodes, nodes);
    }

    boolean leavesOut(NodeEntry node) {
        return names(without, node);
    }

    boolean hasStopped(NodeEntry node) {
        return names(stopped, node);
    }

    static boolean names(Set<String> words, NodeEntry node) {
        return words.contains(node.address()) || words.contains(String.valueOf(node.id()));
    }
}

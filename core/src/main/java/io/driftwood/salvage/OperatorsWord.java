package io.driftwood.salvage;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.Set;

/**
 * What only an operator can tell a salvage. Nodes are named by their ids or addresses.
 *
 * @param without the listed nodes that take no part
 * @param stopped those of them that are known not to be running. Silence does not show that
 */
public record OperatorsWord(Set<String> without, Set<String> stopped, OldProtocol oldProtocol) {
    /** H10: what to do about a loss while the protocol in force is too old for a hold. Either way gives something up for good. */
    public enum OldProtocol {
        REFUSE,
        /** It holds, and programs and nodes of the earlier release can no longer join. */
        FINISH_UPGRADE,
        /** They still can, and whatever only lost data led to is freed at once. */
        NO_HOLD
    }

    /** For nodes that have all stopped. */
    public static OperatorsWord gone(Set<String> nodes, OldProtocol oldProtocol) {
        return new OperatorsWord(nodes, nodes, oldProtocol);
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

package io.driftwood.freight;

import io.driftwood.client.Node;
import java.util.BitSet;
import java.util.List;

/**
 * The neighbouring nodes whose orders one planner keeps to, so that it has few links to take turns among. The planners
 * share out the nodes, unless they outnumber them.
 */
final class Territory {
    /** The place of its first node, among those that lead shards. */
    final int first;

    private final BitSet shards = new BitSet();

    Territory(List<Node> nodes, Share seat) {
        List<Node> serving =
                nodes.stream().filter(node -> !node.shards().isEmpty()).toList();
        first = (int) seat.piece(0, serving.size());
        int count = (int) Math.max(1, seat.count(serving.size()));
        for (Node node : serving.subList(first, first + count)) node.shards().forEach(shards::set);
    }

    /** That of the first of so many planners who owns the shard, or of the last if it is in nobody's. */
    static Territory around(int shard, List<Node> nodes, int planners) {
        for (int index = 0; ; index++) {
            Territory territory = new Territory(nodes, new Share(index, planners));
            if (territory.has(shard) || index == planners - 1) return territory;
        }
    }

    boolean has(int shard) {
        return shards.get(shard);
    }
}

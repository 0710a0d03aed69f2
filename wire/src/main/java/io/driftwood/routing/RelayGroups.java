package io.driftwood.routing;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * N1: the nodes as the rows of a grid, each about the square root of their number long. A sender keeps to one column to
 * reach other rows, so it needs a link for each row, and not for each node. Nobody has to agree on the grid.
 */
final class RelayGroups {
    /** Each that is passed over is pinged. If so many are poor, it is the network or the sender that is slow. */
    private static final int MAX_TRIED = 3;

    private final Map<Integer, List<Integer>> groupOf = new HashMap<>();
    private final Set<Integer> slow = new HashSet<>();
    private final int self;
    private final int column;

    /** @param self a node's id, or a program's negated */
    RelayGroups(List<NodeEntry> nodes, int self) {
        this.self = self;
        for (NodeEntry node : nodes) if (node.isSlow()) slow.add(node.id());
        int size = (int) Math.ceil(Math.sqrt(nodes.size()));
        Map<String, List<Integer>> byHost = new LinkedHashMap<>();
        for (NodeEntry node : nodes)
            byHost.computeIfAbsent(node.host(), host -> new ArrayList<>()).add(node.id());
        List<Integer> group = new ArrayList<>();
        for (List<Integer> ofHost : byHost.values()) {
            if (group.size() >= size) group = new ArrayList<>();
            for (int node : ofHost) {
                // The second hop is cheap within a host, so only a very large one is split.
                if (group.size() >= 2 * size) group = new ArrayList<>();
                group.add(node);
                groupOf.put(node, group);
            }
        }
        column = self < 0 ? -self : groupOf.getOrDefault(self, List.of(self)).indexOf(self);
    }

    /**
     * The node at which this sender's frames enter the node's group. It is that node itself if they go direct. A poor relay is better
     * than none, which would make a link of each of the group's nodes.
     */
    int entryFor(int node, IntPredicate isGood, IntPredicate isHeard) {
        List<Integer> group = groupOf.get(node);
        if (group == null || group.contains(self)) return node;
        int good = first(group, MAX_TRIED, entry -> entry == node || (!slow.contains(entry) && isGood.test(entry)));
        if (good != 0) return good;
        return first(group, group.size(), entry -> entry == node || (!slow.contains(entry) && isHeard.test(entry)));
    }

    /** From this sender's own column on; or 0. */
    private int first(List<Integer> group, int tries, IntPredicate isFit) {
        for (int i = 0; i < tries; i++) {
            int entry = group.get(Math.floorMod(column + i, group.size()));
            if (isFit.test(entry)) return entry;
        }
        return 0;
    }
}

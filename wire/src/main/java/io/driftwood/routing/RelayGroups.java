package io.driftwood.routing;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * N1: the nodes as the rows of a grid, each about the square root of their number long. A sender keeps to one column to
 * reach other rows, so it needs a link for each row, and not for each node. Nobody has to agree on the grid.
 *
 * <p>A node goes back to its column as soon as it can, since the nodes of a column share their links. A program has no such reason, and
 * sends its requests again at each change. So it keeps a relay for as long as that is good, and then tries the others in an order of
 * its own, or programs that had met at one relay would move on together for ever.
 */
final class RelayGroups {
    /** Each that is passed over is pinged. If so many are poor, it is the network or the sender that is slow. */
    private static final int MAX_TRIED = 3;

    /** Each group is in the order in which this sender tries it. */
    private final Map<Integer, List<Integer>> groupOf = new HashMap<>();

    private final Set<Integer> slow = new HashSet<>();
    private final int self;

    /**
     * @param self a node's id, or a program's negated
     * @param earlier those of the last map, whose relays a program keeps
     */
    RelayGroups(List<NodeEntry> nodes, int self, @Nullable RelayGroups earlier) {
        this.self = self;
        for (NodeEntry node : nodes) if (node.isSlow()) slow.add(node.id());
        int size = (int) Math.ceil(Math.sqrt(nodes.size()));
        Map<String, List<Integer>> byHost = new LinkedHashMap<>();
        for (NodeEntry node : nodes)
            byHost.computeIfAbsent(node.host(), host -> new ArrayList<>()).add(node.id());
        List<List<Integer>> groups = new ArrayList<>();
        List<Integer> group = new ArrayList<>();
        for (List<Integer> ofHost : byHost.values()) {
            if (group.size() >= size) group = new ArrayList<>();
            for (int node : ofHost) {
                // The second hop is cheap within a host, so only a very large one is split.
                if (group.size() >= 2 * size) group = new ArrayList<>();
                if (group.isEmpty()) groups.add(group);
                group.add(node);
                groupOf.put(node, group);
            }
        }
        int column =
                self < 0 ? -self : groupOf.getOrDefault(self, List.of(self)).indexOf(self);
        for (List<Integer> row : groups) {
            Collections.rotate(row, -column);
            if (self >= 0) continue;
            Collections.shuffle(row.subList(1, row.size()), new Random(self));
            List<Integer> before = earlier == null || earlier.self != self ? null : earlier.groupOf.get(row.get(0));
            if (before != null) keep(row, before.get(0));
        }
    }

    private static void keep(List<Integer> group, int relay) {
        Collections.rotate(group, -Math.max(0, group.indexOf(relay)));
    }

    /**
     * The node at which this sender's frames enter the node's group. It is that node itself if they go direct. A poor relay is better
     * than none, which would make a link of each of the group's nodes.
     */
    int entryFor(int node, IntPredicate isGood, IntPredicate isHeard) {
        List<Integer> group = groupOf.get(node);
        if (group == null || group.contains(self)) return node;
        int good = first(group, MAX_TRIED, entry -> entry == node || (!slow.contains(entry) && isGood.test(entry)));
        int chosen = good != 0
                ? good
                : first(group, group.size(), entry -> entry == node || (!slow.contains(entry) && isHeard.test(entry)));
        if (self < 0 && chosen != node) keep(group, chosen);
        return chosen;
    }

    /** Or 0. */
    private static int first(List<Integer> group, int tries, IntPredicate isFit) {
        for (int i = 0; i < Math.min(tries, group.size()); i++) {
            int entry = group.get(i);
            if (isFit.test(entry)) return entry;
        }
        return 0;
    }
}

package io.driftwood.freight;

import io.driftwood.client.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Chooses shards for the objects of plans: each goes with its parent seven times in ten, and otherwise on another node.
 *
 * <p>Those other nodes are a few neighbours on the ring of nodes, so that a planner's writes share packets. Whoever
 * makes a picker moves it round the ring now and then. A scattering workload uses them all.
 */
public final class ShardPicker {
    private static final int FEW = 4;
    private static final int[] PARENTS =
            PlanPart.ALL.stream().mapToInt(part -> part.parent().ordinal()).toArray();

    /** One shard on each of the nodes in use. */
    private final int[] shards;

    private final int[] nodeOfShard;

    /** Where an order is, and where the objects of its next plan go. */
    static final class Layout {
        private final int[] shards = new int[PlanPart.ALL.size()];

        int shard(PlanPart part) {
            return shards[part.ordinal()];
        }
    }

    public ShardPicker(List<Node> nodes, long turn, boolean scatter) {
        List<Node> serving = new ArrayList<>(nodes);
        serving.removeIf(node -> node.shards().isEmpty());
        shards = new int[scatter ? serving.size() : Math.min(FEW, serving.size())];
        for (int i = 0; i < shards.length; i++) {
            List<Integer> led =
                    serving.get(Math.floorMod(turn + i, serving.size())).shards();
            shards[i] = led.get(Math.floorMod(turn + turn / serving.size(), led.size()));
        }
        nodeOfShard = new int
                [1
                        + serving.stream()
                                .flatMap(node -> node.shards().stream())
                                .max(Integer::compare)
                                .orElse(0)];
        for (Node node : serving) node.shards().forEach(shard -> nodeOfShard[shard] = node.id());
    }

    Layout choose(int orderShard, RandomGenerator random) {
        Layout layout = new Layout();
        layout.shards[PlanPart.ORDER.ordinal()] = orderShard;
        for (int part = 1; part < PARENTS.length; part++)
            layout.shards[part] = below(layout.shards[PARENTS[part]], orderShard, random);
        return layout;
    }

    /** A shard on another node, if there is one. */
    public int awayFrom(int shard, RandomGenerator random) {
        if (shards.length < 2) return shards[0];
        while (true) {
            int other = shards[random.nextInt(shards.length)];
            if (node(other) != node(shard)) return other;
        }
    }

    private int below(int parent, int orderShard, RandomGenerator random) {
        if (random.nextDouble() < FreightWorkload.LOCALITY) return parent;
        int shard = awayFrom(parent, random);
        // Back on the order's node, its shard saves a request.
        return node(shard) == node(orderShard) ? orderShard : shard;
    }

    private int node(int shard) {
        return shard < nodeOfShard.length ? nodeOfShard[shard] : 0;
    }
}

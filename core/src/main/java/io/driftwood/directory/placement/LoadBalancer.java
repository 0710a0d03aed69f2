package io.driftwood.directory.placement;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The moves that are made for the sake of requests: a busy node exchanges a member of a busy shard for one of a quiet shard
 * on an idle node. A leader goes for a leader and a follower for a follower, so the {@link Balancer}'s counts stay as they
 * are, and it is made only if a rehearsal leaves the other balancers nothing to do. Each exchange evens the load, so they come to an end.
 */
final class LoadBalancer {
    /** A node with less work than this is not worth a copy. */
    private static final long BUSY_PER_SECOND = 5000;

    /** A follower applies every write, but has no programs to talk to and serves no reads. */
    private static final double FOLLOWER_SHARE = 0.5;

    /** An exchange must lower the busier node's load by this part, since rates are noisy. */
    private static final double MIN_GAIN = 0.1;

    private static final int MAX_EXCHANGES_AT_ONCE = 8;
    private static final int MAX_TARGETS = 4;
    private static final int MAX_REHEARSALS = 16;

    /** @param peak the load of the busier of the two nodes afterwards */
    private record Exchange(MemberMove hot, MemberMove cold, double peak) {}

    private final PlacementModel model;
    private final DirectorySettings settings;
    private final CapacityGauge gauge;
    private int rehearsals;

    LoadBalancer(PlacementModel model, DirectorySettings settings) {
        this.model = model;
        this.settings = settings;
        gauge = new CapacityGauge(model, settings.shardCapBytes());
    }

    void balance() {
        if (!model.isStill()) return;
        List<NodeModel> busiestFirst = new ArrayList<>(model.usable);
        busiestFirst.sort(Comparator.comparingDouble(node -> -load(node)));
        List<NodeModel> idlestFirst = new ArrayList<>(busiestFirst.reversed());
        int made = 0;
        for (NodeModel busy : busiestFirst) {
            if (made == MAX_EXCHANGES_AT_ONCE || load(busy) < BUSY_PER_SECOND) return;
            Exchange exchange = best(busy, idlestFirst.subList(0, Math.min(MAX_TARGETS, idlestFirst.size())));
            if (exchange == null) continue;
            make(exchange.hot, model);
            make(exchange.cold, model);
            idlestFirst.remove(exchange.hot.to());
            made++;
        }
    }

    private static double load(NodeModel node) {
        return node.shards.stream().mapToDouble(shard -> load(shard, node)).sum();
    }

    private static double load(GroupModel shard, NodeModel member) {
        return shard.requestsPerSecond * (shard.home() == member ? 1 : FOLLOWER_SHARE);
    }

    private @Nullable Exchange best(NodeModel busy, List<NodeModel> targets) {
        double most = load(busy);
        List<Exchange> found = new ArrayList<>();
        for (NodeModel idle : targets) {
            double least = load(idle);
            if (least > most / 2) continue;
            for (GroupModel hot : busy.shards) {
                for (GroupModel cold : idle.shards) {
                    if ((hot.home() == busy) != (cold.home() == idle)) continue;
                    double shift = load(hot, busy) - load(cold, idle);
                    var exchange = new Exchange(
                            new MemberMove(hot, busy, idle),
                            new MemberMove(cold, idle, busy),
                            Math.max(most - shift, least + shift));
                    if (exchange.peak <= (1 - MIN_GAIN) * most
                            && exchange.hot.isPossible(model.separation)
                            && exchange.cold.isPossible(model.separation)) found.add(exchange);
                }
            }
        }
        found.sort(Comparator.comparingDouble(Exchange::peak).thenComparingLong(each -> each.hot.shard().bytes));
        return found.stream()
                .filter(this::suitsMemory)
                .filter(this::wouldLast)
                .findFirst()
                .orElse(null);
    }

    /** Whether it wastes no memory, and either evens the data or leaves it too even to be spread. */
    private boolean suitsMemory(Exchange exchange) {
        MemberMove hot = exchange.hot;
        MemberMove cold = exchange.cold;
        if (!gauge.hasTrials()) return false;
        double unevenness = model.unevenness();
        model.suppose(hot.shard(), hot.from(), hot.to());
        model.suppose(cold.shard(), cold.from(), cold.to());
        long capacity = gauge.shares().capacityBytes();
        var fills = model.usable.stream().mapToDouble(node -> node.fill(0)).summaryStatistics();
        boolean isEven = model.unevenness() <= unevenness || fills.getMax() - fills.getMin() < MemberMove.MAX_FILL_GAP;
        model.suppose(cold.shard(), cold.to(), cold.from());
        model.suppose(hot.shard(), hot.to(), hot.from());
        return isEven && gauge.isNoLoss(capacity);
    }

    /** Whether the other balancers would rest after it. A move of theirs could undo it, and the two go round for ever. */
    private boolean wouldLast(Exchange exchange) {
        if (rehearsals++ >= MAX_REHEARSALS) return false;
        PlacementModel rehearsal = model.whenSettled();
        make(exchange.hot, rehearsal);
        make(exchange.cold, rehearsal);
        rehearsal = rehearsal.whenSettled();
        new Balancer(rehearsal, settings, MAX_EXCHANGES_AT_ONCE).balance();
        new MemoryBalancer(rehearsal, settings).balance();
        return rehearsal.isStill();
    }

    /** In the move's own model, or in a copy of it. */
    private static void make(MemberMove move, PlacementModel model) {
        GroupModel shard = model.shard(move.shard().id);
        NodeModel from = model.node(move.from().id());
        NodeModel to = model.node(move.to().id());
        boolean leads = shard.home() == from;
        model.replace(shard, from, to);
        if (leads) model.makeHome(shard, to);
    }
}

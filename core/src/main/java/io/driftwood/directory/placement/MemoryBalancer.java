package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The moves that are made for the sake of memory: those that let the shards use what the nodes have, and those that spread
 * the data. Only whole members move, so no reference changes. It acts only when the {@link Balancer} has finished, and each
 * step either adds capacity, which no other move gives up, or leaves the data more even. So they come to an end.
 */
final class MemoryBalancer {
    /** Shards are added for memory that would go unused until there are this many times the usual number. */
    private static final int MAX_SHARDS_FACTOR = 2;

    private static final int MAX_MOVES_AT_ONCE = 16;

    /** How many of the emptiest nodes are tried for each full one, so that a plan doesn't look at every pair. */
    private static final int MAX_TARGETS = 4;

    private static final int MAX_REHEARSED_PLANS = 8;

    /** Rehearsals times nodes, in one plan. */
    private static final int MAX_REHEARSED_NODES = 128;

    private final PlacementModel model;
    private final DirectorySettings settings;
    private final CapacityGauge gauge;

    MemoryBalancer(PlacementModel model, DirectorySettings settings) {
        this.model = model;
        this.settings = settings;
        gauge = new CapacityGauge(model, settings.shardCapBytes());
    }

    void balance() {
        if (model.isStill() && model.usable.size() >= REPLICATION_FACTOR && !useIdleMemory()) spread();
    }

    /** Takes one step towards memory that no shard can use, once the heap is large enough to need it. */
    private boolean useIdleMemory() {
        MemoryShares shares = gauge.shares();
        long capacity = shares.capacityBytes();
        if (gauge.isEnough(capacity) || model.heapBytes < capacity / 4) return false;
        long minGainBytes = gauge.idealBytes / model.shards.size() / 16;
        List<NodeModel> idlestFirst = new ArrayList<>(model.usable);
        idlestFirst.sort(Comparator.comparingLong(node -> -shares.unusedBytes(node)));
        List<NodeModel> idle = idlestFirst.stream()
                .filter(node -> shares.unusedBytes(node) > minGainBytes)
                .toList();
        MemberMove best = bestMoveTo(idle, capacity + minGainBytes);
        if (best != null) model.replace(best.shard(), best.from(), best.to());
        return best != null || addShard(idlestFirst, idle);
    }

    /** The move that leaves the most capacity, if any leaves more than so much. */
    private @Nullable MemberMove bestMoveTo(List<NodeModel> targets, long capacityBytes) {
        List<GroupModel> smallestFirst = new ArrayList<>(model.shards);
        smallestFirst.sort(Comparator.comparingLong(shard -> shard.bytes));
        MemberMove best = null;
        for (NodeModel to : targets) {
            for (GroupModel shard : smallestFirst) {
                for (NodeModel from : List.copyOf(shard.members)) {
                    MemberMove move = new MemberMove(shard, from, to);
                    if (!gauge.hasTrials()) return best;
                    if (from.load() == 1 || !move.isPossible(model.separation)) continue;
                    long after = gauge.bytesAfter(move);
                    if (after <= capacityBytes) continue;
                    best = move;
                    capacityBytes = after;
                }
            }
            if (best != null) break;
        }
        return best;
    }

    /** If fewer than three nodes have memory to spare, the shard gains nothing until a move has made room on the others. */
    private boolean addShard(List<NodeModel> idlestFirst, List<NodeModel> idle) {
        int maxShards = MAX_SHARDS_FACTOR * model.shardsPerNode(settings) * model.usable.size();
        if (idle.isEmpty() || model.shards.size() >= maxShards || !model.hasShardIds()) return false;
        if (model.separation.places(model.usable) < REPLICATION_FACTOR) return false;
        model.fill(model.newShard(idle.getFirst()), Comparator.comparingInt(idlestFirst::indexOf));
        return true;
    }

    /**
     * Moves large members from full nodes to empty ones. The Balancer will then find the counts uneven, and send small ones
     * back. The two don't go at once, since the small one would have no room until the large one had left.
     */
    private void spread() {
        List<NodeModel> fullestFirst = new ArrayList<>(model.usable);
        fullestFirst.sort(Comparator.comparingDouble(node -> -node.fill(0)));
        List<MemberMove> together = new ArrayList<>();
        List<MemberMove> singly = new ArrayList<>();
        for (NodeModel from : fullestFirst) {
            int targets = 0;
            for (NodeModel to : fullestFirst.reversed()) {
                if (from.fill(0) - to.fill(0) < MemberMove.MAX_FILL_GAP || together.size() == MAX_MOVES_AT_ONCE) break;
                if (together.stream().anyMatch(move -> isIn(move, from) || isIn(move, to))) continue;
                if (++targets > MAX_TARGETS) break;
                List<MemberMove> moves = spreadingMoves(from, to);
                singly.addAll(moves);
                moves.stream()
                        .filter(move -> !disturbsLead(move))
                        .filter(move -> together.stream().noneMatch(other -> other.shard() == move.shard()))
                        .findFirst()
                        .ifPresent(together::add);
            }
        }
        if (together.size() > 1 && makeIfBetter(together)) return;
        singly.sort(Comparator.comparing(MemoryBalancer::disturbsLead));
        int rehearsals = Math.min(singly.size(), Math.max(1, MAX_REHEARSED_NODES / model.nodes.size()));
        for (MemberMove move : singly.subList(0, rehearsals)) {
            if (makeIfBetter(List.of(move))) return;
        }
    }

    private static boolean isIn(MemberMove move, NodeModel node) {
        return move.from() == node || move.to() == node;
    }

    /** A change of leader holds up the shard's writes for a moment, so such a move comes last. */
    private static boolean disturbsLead(MemberMove move) {
        return move.shard().home() == move.from() && !sharesLead(move);
    }

    /** The best first. */
    private List<MemberMove> spreadingMoves(NodeModel from, NodeModel to) {
        return from.shards.stream()
                .map(shard -> new MemberMove(shard, from, to))
                .filter(move -> move.isPossible(model.separation) && move.narrowsGap())
                .sorted(Comparator.<MemberMove, Boolean>comparing(move -> !sharesLead(move))
                        .thenComparingLong(move -> -move.shard().bytes))
                .toList();
    }

    /** Rehearses the moves, and all that the Balancer would do about them. Without that, the two can go round in circles. */
    private boolean makeIfBetter(List<MemberMove> moves) {
        PlacementModel rehearsal = model.whenSettled();
        for (MemberMove move : moves) make(move, rehearsal);
        for (int plan = 0; plan < MAX_REHEARSED_PLANS; plan++) {
            rehearsal = rehearsal.whenSettled();
            new Balancer(rehearsal, settings, MAX_MOVES_AT_ONCE).balance();
            if (!rehearsal.isStill()) continue;
            long capacity =
                    MemoryShares.foresee(rehearsal, settings.shardCapBytes()).capacityBytes();
            if (rehearsal.unevenness() >= model.unevenness() - minGain(moves) || !gauge.isNoLoss(capacity))
                return false;
            for (MemberMove move : moves) make(move, model);
            return true;
        }
        return false;
    }

    private static double minGain(List<MemberMove> moves) {
        return moves.stream().mapToLong(move -> move.shard().bytes).sum() * MemberMove.MAX_FILL_GAP / 8;
    }

    /** In the move's own model, or in a copy of it. */
    private static void make(MemberMove move, PlacementModel model) {
        GroupModel shard = model.shard(move.shard().id);
        NodeModel to = model.node(move.to().id());
        boolean takesLead = sharesLead(move);
        model.replace(shard, model.node(move.from().id()), to);
        if (takesLead) model.makeHome(shard, to);
    }

    /** Requests follow data, so a node that leads several large shards gives up the lead with the member. */
    private static boolean sharesLead(MemberMove move) {
        return move.shard().home() == move.from()
                && move.from().ledBytes() - move.to().ledBytes() >= move.shard().bytes * 3 / 2;
    }
}

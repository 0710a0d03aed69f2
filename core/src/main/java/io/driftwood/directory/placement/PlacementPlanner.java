package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where members should be (R3): a pure function from a map and some observations to a better map. It takes a
 * few steps at a time and remembers nothing, so a new coordinator simply carries on.
 */
public final class PlacementPlanner {
    /** Each step looks at every node. This bounds the looks in one plan, and so the length of that turn. */
    private static final int MAX_NODE_VISITS = 32_000;

    /** Of a node's memory. A repair does not wait for limits to be lowered (M5), so a node can be a little too full. */
    public static final double MAX_FILL = 1.03;

    /** Of a node's memory, for a repair that only lasts out an outage. Garbage needs half as much again as the live objects. */
    private static final double MAX_STOPGAP_FILL = 2.0 / 3;

    private static final int MAX_NEW_SHARDS = 192;
    private static final int DIRECTORY_MEMBERS = 5;

    private final PlacementModel model;
    private final DirectorySettings settings;
    private final ZoneLosses losses;
    private final int shardsPerNode;
    private int steps;

    private PlacementPlanner(PlacementModel model, DirectorySettings settings) {
        this.model = model;
        this.settings = settings;
        losses = new ZoneLosses(model);
        shardsPerNode = model.shardsPerNode(settings);
        steps = Math.clamp(MAX_NODE_VISITS / Math.max(1, model.nodes.size()), REPLICATION_FACTOR, MAX_NEW_SHARDS);
    }

    /** @param calm false while nodes are still arriving: then only repairs are made, as the rest would be redone */
    public static ClusterMap plan(ClusterMap map, NodeObservations seen, DirectorySettings settings, boolean calm) {
        PlacementModel model = new PlacementModel(map, seen);
        PlacementPlanner planner = new PlacementPlanner(model, settings);
        planner.dropUnopenable();
        planner.repairDirectory();
        for (GroupModel shard : model.shards) planner.repair(shard);
        for (GroupModel shard : model.shards) planner.moveRefused(shard);
        for (NodeModel node : model.usable) planner.shed(node);
        MemoryHandover handover = new MemoryHandover(model);
        if (calm) {
            model.setSparesAside();
            planner.resizeDirectory();
            for (GroupModel shard : model.shards) planner.resize(shard);
            boolean allPlaced = planner.placeNewShards();
            // Balancing before every new shard has its place would copy members to nodes that are about to fill.
            if (allPlaced && model.shards.stream().noneMatch(PlacementPlanner::awaitsLeaderForRepair)) {
                new Balancer(model, settings, planner.steps).balance();
                new MemoryBalancer(model, settings).balance();
                new LoadBalancer(model, settings).balance();
            }
        }
        MemoryShares.assign(model, settings.shardCapBytes());
        handover.holdBack();
        Suspensions.assign(model);
        return model.toMap().withLoneDeaths(planner.losses.toRecord());
    }

    /** Balancing meanwhile could spread the free memory so thin that no node had room for its new member. */
    private static boolean awaitsLeaderForRepair(GroupModel shard) {
        return shard.isUnheard() && first(shard, node -> node.liveness == Liveness.DEAD) != null;
    }

    /** The shards that could replace a dead or draining member, if any node could take one. */
    public static int[] strandedShards(ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        return model.shards.stream()
                .filter(shard ->
                        shard.open && shard.isLed() && shard.members.stream().anyMatch(NodeModel::isLeaving))
                .filter(shard -> model.usable.stream()
                        .noneMatch(node -> !shard.members.contains(node) && node.hasMemoryFor(shard)))
                .mapToInt(shard -> shard.id)
                .toArray();
    }

    /** Whether some node that is up, and has no member of the group, has room for one. */
    public static boolean hasSpareFor(int id, ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        GroupModel group = id == Refs.DIRECTORY ? model.directory : model.shard(id);
        return model.nodes.stream()
                .anyMatch(node ->
                        node.liveness == Liveness.UP && !group.members.contains(node) && node.hasMemoryFor(group));
    }

    /** The nodes for a group that goes on from its last member: that one's, and others to make three. */
    public static int[] placeRecovered(ClusterMap map, int heir, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        List<NodeModel> chosen = new ArrayList<>();
        model.nodes.stream().filter(node -> node.id() == heir).forEach(chosen::add);
        Comparator<NodeModel> best = Comparator.<NodeModel, Boolean>comparing(
                        node -> chosen.stream().anyMatch(other -> other.host == node.host))
                .thenComparingInt(NodeModel::load);
        while (chosen.size() < REPLICATION_FACTOR) {
            NodeModel next = model.usable.stream()
                    .filter(node -> !chosen.contains(node))
                    .min(best)
                    .orElse(null);
            if (next == null) break;
            chosen.add(next);
        }
        return chosen.stream().mapToInt(NodeModel::id).toArray();
    }

    public static boolean areSame(ClusterMap one, ClusterMap other) {
        return Arrays.equals(encode(one), encode(other));
    }

    private static byte[] encode(ClusterMap map) {
        Writer out = new Writer(128 * map.nodes().size());
        map.write(out);
        return out.toArray();
    }

    /** A shard that has not opened holds nothing, so it is dropped rather than repaired. Its id is never used again. */
    private void dropUnopenable() {
        for (GroupModel shard : List.copyOf(model.shards)) {
            if (!shard.open && hasLostFounder(shard)) model.drop(shard);
        }
    }

    private static boolean hasLostFounder(GroupModel shard) {
        for (int i = 0; i < shard.members.size(); i++) {
            NodeModel node = shard.members.get(i);
            if (node.isLeaving() || (node.incarnation != 0 && node.incarnation != shard.founders[i])) return true;
        }
        return false;
    }

    /** Replaces one member that is dead or draining, or can't join. Returns it if it found nowhere to put it. */
    private @Nullable NodeModel repair(GroupModel group) {
        // Without a leader the group can't change its members, and naming others would only hide where its data is.
        if (!group.open || !group.isLed() || steps == 0) return null;
        NodeModel leaving = first(group, node -> node.liveness == Liveness.DEAD);

        if (leaving == null && isCopied(group)) leaving = first(group, NodeModel::isLeaving);
        if (leaving == null) return null;
        NodeModel target = bestEffort(group, leaving);
        if (target != null && isWorthWaiting(group, leaving, target)) return null;
        if (target != null && isStopgap(group, leaving, target)) target = bestStopgap(group, leaving);
        if (target == null && leaving.liveness == Liveness.DEAD) target = lastResort(group);
        if (target == null) return leaving;
        model.replace(group, leaving, target);
        steps--;
        return null;
    }

    /** For a member that the group needs. It may wait at a node that refuses it, which then says that it lacks room. */
    private @Nullable NodeModel bestEffort(GroupModel group, @Nullable NodeModel replaced) {
        return bestNow(group, replaced, _ -> true);
    }

    /** For a move that is not worth making to a node that is sure to refuse it. */
    private @Nullable NodeModel bestTarget(GroupModel group, NodeModel replaced, Predicate<NodeModel> suits) {
        return bestNow(group, replaced, suits.and(node -> node.isWorthTrying(group)));
    }

    /** The best of the candidates that are not busy with copies. */
    private @Nullable NodeModel bestNow(GroupModel group, @Nullable NodeModel replaced, Predicate<NodeModel> suits) {
        return best(
                model,
                group,
                replaced,
                candidates(model, group, replaced, suits).and(node -> node.mayTry(group)));
    }

    /**
     * The suitable nodes with room for a member. One whose disk is not sure to hold it counts if it is further from the other members than
     * any that is. It may hold it, and refuses a copy that it can't (S9).
     */
    static Predicate<NodeModel> candidates(
            PlacementModel model, GroupModel group, @Nullable NodeModel replaced, Predicate<NodeModel> suits) {
        Predicate<NodeModel> isSure = node -> node.canTake(group) || node.hasRoomFor(group);
        NodeModel sure = best(model, group, replaced, suits.and(isSure));
        int sharing = sure == null ? Integer.MAX_VALUE : group.sharing(sure, replaced);
        return suits.and(isSure.or(node -> group.sharing(node, replaced) < sharing && node.hasMemoryFor(group)));
    }

    /** It goes only to a disk with more room, so that it can't go to and fro between two that refuse it. */
    private void moveRefused(GroupModel shard) {
        if (!shard.open || !shard.isLed() || shard.moved || steps == 0) return;
        NodeModel full =
                first(shard, node -> node.liveness == Liveness.UP && model.seen.hasRefused(node.id(), shard.id));
        if (full == null) return;
        Predicate<NodeModel> suits = node -> shard.votes(node)
                || (node.isWorthTrying(shard) && node.room.freeDiskBytes() > full.room.freeDiskBytes());
        NodeModel target = best(model, shard, full, candidates(model, shard, full, suits));
        if (target == null || !target.mayTry(shard)) return;
        model.replace(shard, full, target);
        steps--;
    }

    /** Whether the member's whole zone is down, or the repair would put two members in one. */
    private static boolean isStopgap(GroupModel group, NodeModel leaving, NodeModel target) {
        return leaving.liveness == Liveness.DEAD
                && target.zone != leaving.zone
                && (leaving.zone.isDown() || group.membersIn(target.zone) >= group.membersIn(leaving.zone));
    }

    /**
     * A zone's worth of such repairs must leave the rest room to work, and the directory must not come to depend on one zone while
     * another is only down. The death of a zone's last node is no outage, and a node that is drained is not coming back.
     */
    private @Nullable NodeModel bestStopgap(GroupModel group, NodeModel leaving) {
        boolean awaitsZone = losses.hasCompany(leaving) && !leaving.entry.draining();
        Predicate<NodeModel> suits = group.id == Refs.DIRECTORY
                ? node -> !awaitsZone
                        || group.members.size() <= REPLICATION_FACTOR
                        || 2 * (group.membersIn(node.zone) + 1) <= group.members.size()
                : node -> node.fill(group.bytes) <= MAX_STOPGAP_FILL;
        return bestTarget(group, leaving, suits);
    }

    /**
     * Whether a node on a better host is only busy with copies; or, in a drain, has only just fallen silent. With two voters
     * on one host, a write could be confirmed on that host alone.
     */
    private boolean isWorthWaiting(GroupModel group, NodeModel leaving, NodeModel target) {
        int sharing = group.sharing(target, leaving);
        return sharing > 0
                && model.nodes.stream()
                        .filter(node -> leaving.liveness == Liveness.DEAD ? node.isUsable() : !node.isLeaving())
                        .anyMatch(node -> !group.members.contains(node)
                                && group.sharing(node, leaving) < sharing
                                && node.hasMemoryFor(group));
    }

    /** A node that has come back with less memory than its members take gives them up, the largest first. */
    private void shed(NodeModel node) {
        if (node.fill(0) <= MAX_FILL) return;
        List<GroupModel> largestFirst = new ArrayList<>(node.shards);
        largestFirst.sort(Comparator.comparingLong(shard -> -shard.bytes));
        for (GroupModel shard : largestFirst) {
            if (steps == 0 || node.fill(0) <= 1) return;
            boolean canMove = shard.isAtRest() || shard.lacksOnly(node);
            NodeModel target = canMove && shard.bytes > 0 ? bestTarget(shard, node, _ -> true) : null;
            if (target == null || shard.sharing(target, node) > shard.sharing(node, node)) continue;
            model.replace(shard, node, target);
            steps--;
        }
    }

    /** A drain is allowed only while three other nodes are left. If they no longer are, a third copy matters more. */
    private @Nullable NodeModel lastResort(GroupModel group) {
        if (model.usable.size() >= REPLICATION_FACTOR || group.members.size() > REPLICATION_FACTOR) return null;
        if (!group.members.containsAll(model.usable)) return null;
        return model.nodes.stream()
                .filter(node -> node.liveness == Liveness.UP && !group.members.contains(node))
                .filter(node -> node.mayTry(group))
                .min(Comparator.comparing(node -> !node.canTake(group)))
                .orElse(null);
    }

    /** Whether every member is up and votes. A draining member waits for that: it is a good copy meanwhile. */
    private static boolean isCopied(GroupModel group) {
        return group.members.stream().allMatch(node -> node.liveness == Liveness.UP && group.votes(node));
    }

    private static @Nullable NodeModel first(GroupModel group, Predicate<NodeModel> wanted) {
        for (NodeModel member : group.members) {
            if (wanted.test(member)) return member;
        }
        return null;
    }

    /** A node that is short of members and shares other shards with these comes before an idler one, so that trios form again. */
    static @Nullable NodeModel best(
            PlacementModel model, GroupModel group, @Nullable NodeModel replaced, Predicate<NodeModel> allowed) {
        return model.usable.stream()
                .filter(node -> !group.members.contains(node) && allowed.test(node))
                .min(Comparator.<NodeModel>comparingInt(node -> group.sharing(node, replaced))
                        .thenComparing(node -> !group.votes(node)) // It was on its way out, and has the data still.
                        .thenComparingInt(node -> model.isShortOfMembers(node) ? -node.ties(group, replaced) : 0)
                        .thenComparingDouble(node -> node.burden(node.load() + 1))
                        .thenComparing(node -> !node.isPartnerOf(group.home())))
                .orElse(null);
    }

    private void repairDirectory() {
        GroupModel directory = model.directory;
        NodeModel stuck = repair(directory);
        // After a power cut a group waits for all its members (R4), so a dead one is worse than none.
        boolean nobodyElse = directory.members.containsAll(model.usable);
        if (stuck != null && nobodyElse && directory.members.size() > REPLICATION_FACTOR)
            model.remove(directory, stuck);
    }

    /** Three members in three zones outlive any one of them, and five don't if three must share a zone. */
    private boolean suitsFullDirectory() {
        if (model.usableZones() < REPLICATION_FACTOR) return model.usable.size() >= DIRECTORY_MEMBERS;
        int places = model.usable.stream()
                .map(node -> node.zone)
                .distinct()
                .mapToInt(zone -> Math.min(zone.usableNodes, DIRECTORY_MEMBERS / 2))
                .sum();
        return places >= DIRECTORY_MEMBERS;
    }

    private void resizeDirectory() {
        GroupModel directory = model.directory;
        if (!directory.isAtRest()) return;
        int size = directory.members.size();
        int wanted = suitsFullDirectory() ? DIRECTORY_MEMBERS : REPLICATION_FACTOR;
        boolean isCrowded = 2 * directory.membersIn(directory.mostCrowded().zone) >= size
                && model.usableZones() >= REPLICATION_FACTOR;
        // The data that a cluster is founded on may list more members than a group should have.
        if (size > DIRECTORY_MEMBERS || (size > wanted && isCrowded)) model.remove(directory, directory.mostCrowded());
        if (size >= wanted) return;
        NodeModel target = model.usable.stream()
                .filter(node -> !directory.members.contains(node))
                .min(Comparator.comparingInt(node -> directory.sharing(node, null)))
                .orElse(null);
        if (target == null) return;
        model.add(directory, target);
    }

    /** A recovery or a founding makes do with whatever nodes there are, which may not come to three. */
    private void resize(GroupModel shard) {
        if (shard.members.size() == REPLICATION_FACTOR || !shard.isAtRest()) return;
        if (shard.members.size() > REPLICATION_FACTOR) {
            model.remove(shard, shard.members.getLast());
            return;
        }
        NodeModel target = bestEffort(shard, null);
        if (target != null) model.add(shard, target);
    }

    /** Returns whether the cluster now has all the shards that it should. */
    private boolean placeNewShards() {
        int usable = model.usable.size();
        if (usable < REPLICATION_FACTOR) return true;
        int wanted = Math.max(usable * shardsPerNode, model.shards.size() + outgrown());
        int fairLoad = Math.ceilDiv(wanted * REPLICATION_FACTOR, usable);
        steps -= steps % REPLICATION_FACTOR; // Stop between trios rather than in the middle of one.
        while (model.shards.size() < wanted && model.hasShardIds()) {
            if (steps == 0) return false;
            steps--;
            GroupModel shard = model.newShard(bestHome(fairLoad));
            while (shard.members.size() < REPLICATION_FACTOR) model.add(shard, bestFollower(shard, fairLoad));
        }
        return true;
    }

    /**
     * How many more shards the heap needs. When all that a node leads are nearing the cap, and it has memory that the
     * cap leaves unused, every node gets one more: growing together keeps the members even without any copying. A node that missed
     * such a round gets just its own.
     *
     * <p>That is put off while a node is away. Shards made then can't keep to trios, so more pairs of nodes would share one, and an
     * outage of any pair holds up the cycle that would have made room (journal/waiting-cycles.md).
     */
    private int outgrown() {
        long cap = settings.shardCapBytes();
        int usable = model.usable.size();
        int perNode = model.shards.size() / usable;
        boolean isAnyAway = model.nodes.stream().anyMatch(node -> node.liveness == Liveness.SUSPECT);
        long crampedBytes = cap - cap / (isAnyAway ? 8 : 4);
        for (NodeModel node : model.usable) {
            if (node.homes == 0 || node.homes > perNode) continue;
            boolean cramped = node.shards.stream()
                    .filter(shard -> shard.home() == node)
                    .allMatch(shard -> shard.bytes >= crampedBytes);
            if (cramped && node.entry.memoryLimitBytes() / node.load() >= cap + cap / 8)
                return node.homes < perNode ? 1 : (perNode + 1) * usable - model.shards.size();
        }
        return 0;
    }

    private NodeModel bestHome(int fairLoad) {
        return model.usable.stream()
                .min(Comparator.<NodeModel>comparingInt(node -> node.homes)
                        .thenComparingLong(node -> sharingLoop(node, model.nextShardId())
                                .filter(shard -> shard.home() == node)
                                .count())
                        .thenComparing(node -> node.load() >= fairLoad)
                        .thenComparingInt(node -> -node.load()) // Finish a trio before starting another.
                        .thenComparingInt(node -> -spare(node, fairLoad)))
                .orElseThrow();
    }

    /**
     * Partners come before idler nodes, so that new nodes fall into trios that hold the same three shards: each then
     * replicates to just two others, and its groups share their packets and fsyncs.
     */
    private NodeModel bestFollower(GroupModel shard, int fairLoad) {
        return model.usable.stream()
                .filter(node -> !shard.members.contains(node))
                .min(Comparator.<NodeModel>comparingInt(node -> shard.sharing(node, null))
                        .thenComparing(node -> node.load() >= fairLoad)
                        .thenComparing(node -> !shard.home().isPartnerOf(node))
                        .thenComparingInt(NodeModel::load)
                        .thenComparingInt(node -> -spare(node, fairLoad)))
                .orElseThrow();
    }

    /** A node puts a new member on a loop by its shard's number. With a loop for each shard that it leads, these are on the same one. */
    private Stream<GroupModel> sharingLoop(NodeModel node, int id) {
        return node.shards.stream().filter(shard -> (shard.id - id) % shardsPerNode == 0);
    }

    /** Room left in the node's zone. Filling the emptiest zones first leaves the last trio three zones to be in. */
    private static int spare(NodeModel node, int fairLoad) {
        return node.zone.usableNodes * fairLoad - node.zone.members;
    }
}

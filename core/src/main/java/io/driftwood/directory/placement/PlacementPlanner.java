package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.FailureDomain;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.LoneDeaths;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Site;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

    private static final int MAX_NEW_SHARDS = 192;
    private static final int DIRECTORY_MEMBERS = 5;

    private final PlacementModel model;
    private final DirectorySettings settings;
    private final int shardsPerNode;
    private int steps;

    /** The balancers would fill the room again. */
    private boolean isMakingRoom;

    private PlacementPlanner(PlacementModel model, DirectorySettings settings) {
        this.model = model;
        this.settings = settings;
        shardsPerNode = model.shardsPerNode(settings);
        steps = Math.clamp(MAX_NODE_VISITS / Math.max(1, model.nodes.size()), REPLICATION_FACTOR, MAX_NEW_SHARDS);
    }

    /** @param calm false while nodes are still arriving: then only repairs are made, as the rest would be redone */
    public static ClusterMap plan(ClusterMap map, NodeObservations seen, DirectorySettings settings, boolean calm) {
        PlacementModel model = new PlacementModel(map, seen);
        PlacementPlanner planner = new PlacementPlanner(model, settings);
        planner.dropUnopenable();
        planner.repairDirectory();
        for (GroupModel shard : model.shards) {
            List<NodeModel> stuck = planner.repair(shard);
            if (!stuck.isEmpty()) planner.makeRoom(shard, stuck.getFirst());
        }
        for (GroupModel shard : model.shards) planner.moveRefused(shard);
        for (NodeModel node : model.usable) planner.shed(node);
        MemoryHandover handover = new MemoryHandover(model);
        if (calm) {
            model.setSparesAside();
            planner.resizeDirectory();
            for (GroupModel shard : model.shards) planner.resize(shard);
            boolean allPlaced = planner.placeNewShards();
            // Balancing before every new shard has its place would copy members to nodes that are about to fill.
            if (allPlaced
                    && !planner.isMakingRoom
                    && model.shards.stream().noneMatch(PlacementPlanner::awaitsLeaderForRepair)) {
                new Balancer(model, settings, planner.steps).balance();
                new MemoryBalancer(model, settings).balance();
                new LoadBalancer(model, settings).balance();
            }
        }
        MemoryShares.assign(model, settings.shardCapBytes());
        handover.holdBack();
        Suspensions.assign(model);
        return model.toMap().withLoneDeaths(LoneDeaths.NONE);
    }

    /** Balancing meanwhile could spread the free memory so thin that no node had room for its new member. */
    private static boolean awaitsLeaderForRepair(GroupModel shard) {
        return shard.isUnheard() && first(shard, node -> node.liveness == Liveness.DEAD) != null;
    }

    /**
     * The shards that could replace a dead or draining member, if any node could take one. They are listed by the zone, rack or host in
     * which one more node would do, or by "" if it could be anywhere.
     */
    public static SortedMap<String, List<Integer>> strandedShards(ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        SortedMap<String, List<Integer>> stranded = new TreeMap<>();
        for (GroupModel shard : model.shards) {
            NodeModel leaving = leaving(shard).stream().findFirst().orElse(null);
            if (shard.open && shard.isLed() && leaving != null && !canReplace(model, shard, leaving))
                stranded.computeIfAbsent(lacking(model, shard, leaving), _ -> new ArrayList<>())
                        .add(shard.id);
        }
        return stranded;
    }

    private static boolean canReplace(PlacementModel model, GroupModel group, NodeModel leaving) {
        Targets targets = new Targets(model, group, leaving);
        return targets.nodes().anyMatch(node -> targets.hasRoom(node) && suitsRepair(group, leaving, node))
                || roomFor(model, group, leaving) != null;
    }

    /** A zone's worth of stopgaps must leave the rest room to work. */
    private static boolean suitsRepair(GroupModel group, NodeModel leaving, NodeModel target) {
        return !isStopgap(group, leaving, target) || target.fill(group.bytes) <= Targets.COMFORTABLE_FILL;
    }

    /** The member's own domain, at the largest level at which R15 rules out some node. */
    private static String lacking(PlacementModel model, GroupModel shard, NodeModel leaving) {
        for (Site.Level level : model.separation.levels()) {
            Set<FailureDomain> taken = shard.members.stream()
                    .filter(member -> member != leaving)
                    .map(member -> member.domain(level))
                    .collect(Collectors.toSet());
            if (model.usable.stream()
                    .anyMatch(node -> !shard.members.contains(node) && taken.contains(node.domain(level))))
                return leaving.entry.site().domain(level);
        }
        return "";
    }

    /** Whether some node that is up could take the place of a member that is gone. The map must list the gone nodes as draining. */
    public static boolean hasSpareFor(int id, int gone, ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        GroupModel group = id == Refs.DIRECTORY ? model.directory : model.shard(id);
        NodeModel leaving = model.node(gone);
        return canReplace(model, group, leaving)
                || lastResorts(model, group, leaving).anyMatch(node -> node.hasMemoryFor(group));
    }

    /** The largest level at which the node is the last in one of only three domains. */
    public static Optional<Site.Level> lastOfAThird(int id, ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        return model.separation.needs(model.node(id));
    }

    /** Whether some group depends on one domain, and a move that would end that is under way or has room to begin. */
    public static boolean isSpreading(ClusterMap map, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        return Stream.concat(Stream.of(model.directory), model.shards.stream())
                .filter(group -> group.open && first(group, NodeModel::isLeaving) == null)
                .anyMatch(group -> isSpreading(model, group));
    }

    private static boolean isSpreading(PlacementModel model, GroupModel group) {
        // A move may hand the lead over, and only a leader says who votes.
        if (!group.isLed()) return !model.separation.levels().isEmpty();
        List<NodeModel> voters =
                model.membersAndVoters(group).stream().filter(group::votes).toList();
        if (!group.members.containsAll(voters) && model.separation.needOneDomain(voters)) return true;
        return model.separation.isCrowded(group)
                && group.members.stream().anyMatch(member -> Balancer.furtherApart(model, group, member) != null);
    }

    /** The nodes for a group that goes on from its last member: that one's, and others to make three, if they can be kept apart. */
    public static int[] placeRecovered(ClusterMap map, int heir, NodeObservations seen) {
        PlacementModel model = new PlacementModel(map, seen);
        GroupModel shard = model.newShard(model.node(heir));
        model.fill(shard, Comparator.comparingInt(NodeModel::load));
        return shard.members.stream().mapToInt(NodeModel::id).toArray();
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

    /** Replaces one member that is dead or draining. If it finds nowhere to put any of them, it returns them. */
    private List<NodeModel> repair(GroupModel group) {
        // Without a leader the group can't change its members, and naming others would only hide where its data is.
        if (!group.open || !group.isLed() || steps == 0) return List.of();
        List<NodeModel> leaving = leaving(group);
        if (leaving.isEmpty() || (leaving.getFirst().liveness != Liveness.DEAD && !isCopied(group))) return List.of();
        for (NodeModel member : leaving) if (replace(group, member)) return List.of();
        return leaving;
    }

    /** The dead members, or else the draining ones. */
    private static List<NodeModel> leaving(GroupModel group) {
        boolean hasDead = first(group, node -> node.liveness == Liveness.DEAD) != null;
        return group.members.stream()
                .filter(node -> hasDead ? node.liveness == Liveness.DEAD : node.isLeaving())
                .toList();
    }

    /** Returns whether it has found a place, or is waiting for one. */
    private boolean replace(GroupModel group, NodeModel leaving) {
        Targets targets = new Targets(model, group, leaving);
        NodeModel target = targets.bestEffort();
        if (target != null && isWorthWaiting(group, leaving, target, targets)) return true;
        if (target != null && isStopgap(group, leaving, target))
            target = targets.bestWorthTrying(node -> suitsRepair(group, leaving, node));
        if (target == null && leaving.liveness == Liveness.DEAD) target = lastResort(group, leaving);
        if (target == null) return false;
        model.replace(group, leaving, target);
        steps--;
        return true;
    }

    private void makeRoom(GroupModel shard, NodeModel leaving) {
        Targets targets = new Targets(model, shard, leaving);
        List<MemberMove> moves = targets.nodes().anyMatch(targets::hasRoom) ? null : roomFor(model, shard, leaving);
        if (moves == null) return;
        isMakingRoom = true;
        for (MemberMove move : moves) {
            if (steps == 0 || !move.to().canTake(move.shard())) continue;
            model.replace(move.shard(), move.from(), move.to());
            steps--;
        }
    }

    /** None is made for a repair that only lasts out an outage. */
    private static @Nullable List<MemberMove> roomFor(PlacementModel model, GroupModel group, NodeModel leaving) {
        if (group.id == Refs.DIRECTORY || (mayReturn(leaving) && leaving.zone.isDown())) return null;
        return RoomMaker.moves(model, group, leaving, node -> !isStopgap(group, leaving, node));
    }

    /** It goes only to a disk with more room, so that it can't go to and fro between two that refuse it. */
    private void moveRefused(GroupModel shard) {
        if (!shard.open || !shard.isLed() || shard.moved || steps == 0) return;
        NodeModel full =
                first(shard, node -> node.liveness == Liveness.UP && model.seen.hasRefused(node.id(), shard.id));
        if (full == null) return;
        Predicate<NodeModel> suits = node -> shard.votes(node)
                || (node.isWorthTrying(shard) && node.room.freeDiskBytes() > full.room.freeDiskBytes());
        NodeModel target = new Targets(model, shard, full).bestEver(suits);
        if (target == null || !target.mayTry(shard)) return;
        model.replace(shard, full, target);
        steps--;
    }

    /** Whether a shard's member would leave a zone that is wholly down, or join another in one. */
    private static boolean isStopgap(GroupModel group, NodeModel leaving, NodeModel target) {
        return group.id != Refs.DIRECTORY
                && mayReturn(leaving)
                && target.zone != leaving.zone
                && (leaving.zone.isDown() || group.membersIn(target.zone) >= group.membersIn(leaving.zone));
    }

    private static boolean mayReturn(NodeModel node) {
        return node.liveness == Liveness.DEAD && !node.isGivenUp;
    }

    /**
     * Whether a node on a better host is only busy with copies; or, in a drain, has only just fallen silent.
     */
    private boolean isWorthWaiting(GroupModel group, NodeModel leaving, NodeModel target, Targets targets) {
        int sharing = group.sharing(target, leaving);
        return sharing > 0
                && model.nodes.stream()
                        .filter(node -> leaving.liveness == Liveness.DEAD ? node.isUsable() : !node.isLeaving())
                        .anyMatch(node -> targets.admits(node)
                                && group.sharing(node, leaving) < sharing
                                && targets.hasRoom(node));
    }

    /** A node that has come back with less memory than its members take gives them up, the largest first. */
    private void shed(NodeModel node) {
        if (node.fill(0) <= MAX_FILL) return;
        List<GroupModel> largestFirst = new ArrayList<>(node.shards);
        largestFirst.sort(Comparator.comparingLong(shard -> -shard.bytes));
        for (GroupModel shard : largestFirst) {
            if (steps == 0 || node.fill(0) <= 1) return;
            boolean canMove = shard.isAtRest() || shard.lacksOnly(node);
            NodeModel target =
                    canMove && shard.bytes > 0 ? new Targets(model, shard, node).bestWorthTrying(_ -> true) : null;
            if (target == null || shard.sharing(target, node) > shard.sharing(node, node)) continue;
            model.replace(shard, node, target);
            steps--;
        }
    }

    private @Nullable NodeModel lastResort(GroupModel group, NodeModel leaving) {
        return lastResorts(model, group, leaving)
                .filter(node -> node.mayTry(group))
                .min(Comparator.comparing(node -> !node.canTake(group)))
                .orElse(null);
    }

    /** A drain is allowed only while three other nodes are left. If they no longer are, a third copy matters more. */
    private static Stream<NodeModel> lastResorts(PlacementModel model, GroupModel group, NodeModel leaving) {
        if (model.usable.size() >= REPLICATION_FACTOR || group.members.size() > REPLICATION_FACTOR)
            return Stream.empty();
        if (!group.members.containsAll(model.usable)) return Stream.empty();
        Targets targets = new Targets(model, group, leaving);
        return model.nodes.stream().filter(node -> node.liveness == Liveness.UP && targets.admits(node));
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

    private void repairDirectory() {
        GroupModel directory = model.directory;
        List<NodeModel> stuck = repair(directory);
        if (directory.members.size() <= REPLICATION_FACTOR) return;
        // After a power cut a group waits for all its members (R4), so a dead one is worse than none. But the last in
        // a third domain stays, since it can come back and make up for the loss of another.
        stuck.stream()
                .filter(member ->
                        new Targets(model, directory, member).nodes().findAny().isEmpty())
                .filter(member -> model.separation.canDoWithout(directory, member))
                .findFirst()
                .ifPresent(member -> model.remove(directory, member));
    }

    /** Three members in three domains outlive any one of them, and five don't if three must share one. */
    private boolean suitsFullDirectory() {
        return model.usable.size() >= DIRECTORY_MEMBERS
                && model.separation.levels().stream().allMatch(level -> directoryPlaces(level) >= DIRECTORY_MEMBERS);
    }

    private long directoryPlaces(Site.Level level) {
        return model.usable.stream()
                .collect(Collectors.groupingBy(node -> node.domain(level), Collectors.counting()))
                .values()
                .stream()
                .mapToLong(nodes -> Math.min(nodes, DIRECTORY_MEMBERS / 2))
                .sum();
    }

    private void resizeDirectory() {
        GroupModel directory = model.directory;
        if (!directory.isAtRest()) return;
        int size = directory.members.size();
        int wanted = suitsFullDirectory() ? DIRECTORY_MEMBERS : REPLICATION_FACTOR;
        // The data that a cluster is founded on may list more members than a group should have.
        if (size > DIRECTORY_MEMBERS || (size > wanted && model.separation.needOneDomain(directory.members)))
            shrink(directory);
        if (size >= wanted) return;
        new Targets(model, directory, null)
                .nodes()
                .min(Comparator.comparingInt(node -> directory.sharing(node, null)))
                .ifPresent(target -> model.add(directory, target));
    }

    /** Takes out the member that shares the most with the others. */
    private void shrink(GroupModel group) {
        group.members.reversed().stream()
                .filter(member -> model.separation.canDoWithout(group, member))
                .max(Comparator.comparingInt(member -> group.sharing(member, member)))
                .ifPresent(member -> model.remove(group, member));
    }

    /** A recovery or a founding makes do with whatever nodes there are, which may not come to three. */
    private void resize(GroupModel shard) {
        if (shard.members.size() == REPLICATION_FACTOR || !shard.isAtRest()) return;
        if (shard.members.size() > REPLICATION_FACTOR) {
            shrink(shard);
            return;
        }
        NodeModel target = new Targets(model, shard, null).bestEffort();
        if (target != null) model.add(shard, target);
    }

    /** Returns whether the cluster now has all the shards that it should. */
    private boolean placeNewShards() {
        int usable = model.usable.size();
        int places = model.separation.places(model.usable);
        if (usable < REPLICATION_FACTOR || places < 2) return true;
        // R15. While a third domain is away, a shard is made only if the heap needs it, and begins with two members.
        boolean canWait = places < REPLICATION_FACTOR && model.base.rootShard() != 0;
        int wanted = Math.max(canWait ? 0 : usable * shardsPerNode, model.shards.size() + outgrown());
        int fairLoad = Math.ceilDiv(wanted * REPLICATION_FACTOR, usable);
        steps -= steps % REPLICATION_FACTOR; // Stop between trios rather than in the middle of one.
        while (model.shards.size() < wanted && model.hasShardIds()) {
            if (steps == 0) return false;
            steps--;
            GroupModel shard = model.newShard(bestHome(fairLoad));
            model.fill(shard, asFollower(shard, fairLoad));
        }
        return true;
    }

    /**
     * How many more shards the heap needs. When all that a node leads are nearing the cap or their last slot, and it has memory that
     * they leave unused, every node gets one more: growing together keeps the members even without any copying. A node that missed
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
        double crampedFill = isAnyAway ? 7.0 / 8 : 3.0 / 4;
        for (NodeModel node : model.usable) {
            if (node.homes == 0 || node.homes > perNode) continue;
            long shareBytes = node.entry.memoryLimitBytes() / node.load();
            boolean cramped = node.shards.stream()
                    .filter(shard -> shard.home() == node)
                    .allMatch(shard ->
                            shard.fill(cap) >= crampedFill && shareBytes >= 9.0 / 8 * shard.bytes / shard.fill(cap));
            if (cramped) return node.homes < perNode ? 1 : (perNode + 1) * usable - model.shards.size();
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
    private static Comparator<NodeModel> asFollower(GroupModel shard, int fairLoad) {
        return Comparator.<NodeModel, Boolean>comparing(node -> node.load() >= fairLoad)
                .thenComparing(node -> !shard.home().isPartnerOf(node))
                .thenComparingInt(NodeModel::load)
                .thenComparingInt(node -> -spare(node, fairLoad));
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

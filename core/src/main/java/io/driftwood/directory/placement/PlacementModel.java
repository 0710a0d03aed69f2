package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Fullness;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A map that can be edited, joined with what has been observed: the planner's working copy. */
final class PlacementModel {
    static final List<Function<NodeModel, FailureDomain>> LEVELS =
            List.of(node -> node.zone, node -> node.rack, node -> node.host);

    private static final int MAX_SHARDS_FOR_LOOPS = 64;

    /** The most groups that are copied to one node at once. */
    private static final int MAX_INCOMING = 2;

    /** A node. */
    static final class NodeModel {
        final NodeEntry entry;
        final Liveness liveness;

        /** An operator has drained it or called it gone, so nothing waits for it to come back. */
        final boolean isGivenUp;

        final long incarnation;
        final int loopsForShards;
        final NodeRoom room;
        final FailureDomain zone;
        final FailureDomain rack;
        final FailureDomain host;
        final List<GroupModel> shards = new ArrayList<>(REPLICATION_FACTOR + 1);
        /** The shards that are leaving it, and take its memory until they have. */
        final List<GroupModel> outgoing = new ArrayList<>(0);
        /** How many of its shards it should lead. */
        int homes;
        /** How many groups are being copied to it. */
        int incoming;

        private NodeModel(NodeEntry entry, Function<Site.Level, FailureDomain> domains, NodeObservations seen) {
            this.entry = entry;
            zone = domains.apply(Site.Level.ZONE);
            rack = domains.apply(Site.Level.RACK);
            host = domains.apply(Site.Level.HOST);
            liveness = seen.stateOf(entry.id());
            isGivenUp = entry.draining() || seen.isGone(entry.id());
            incarnation = seen.incarnation(entry.id());
            loopsForShards = seen.loopsForShards(entry.id());
            room = NodeRoom.of(entry, seen);
        }

        int id() {
            return entry.id();
        }

        FailureDomain domain(Site.Level level) {
            return switch (level) {
                case ZONE -> zone;
                case RACK -> rack;
                case HOST -> host;
            };
        }

        int load() {
            return shards.size();
        }

        /** Whether it may be given members. */
        boolean isUsable() {
            return liveness == Liveness.UP && !entry.draining();
        }

        /** Whether its members should go elsewhere. */
        boolean isLeaving() {
            return liveness == Liveness.DEAD || entry.draining();
        }

        boolean canTake(GroupModel group) {
            if (group.fresh || group.votes(this)) return true;
            return incoming < MAX_INCOMING && hasRoomFor(group);
        }

        /** As {@link #canTake}, whatever its disk has. */
        boolean mayTry(GroupModel group) {
            return canTake(group) || (incoming < MAX_INCOMING && hasMemoryFor(group));
        }

        boolean hasRoomFor(GroupModel group) {
            return hasMemoryFor(group) && room.hasDiskFor(bytesOf(held()), group.bytes);
        }

        /** Its disk need not be sure to hold the member, but is not sure to refuse it either. */
        boolean isWorthTrying(GroupModel group) {
            if (canTake(group) || hasRoomFor(group)) return true;
            return hasMemoryFor(group)
                    && room.mayHaveDiskFor(
                            heldWith(group).mapToLong(shard -> shard.bytes).summaryStatistics());
        }

        boolean hasMemoryFor(GroupModel group) {
            if (group.id == Refs.DIRECTORY) return true;
            return (group.bytes == 0 || freeBytes() >= group.bytes) && hasJavaHeapFor(group);
        }

        boolean hasJavaHeapFor(GroupModel group) {
            return room.hasJavaHeapFor(
                    heldWith(group).mapToLong(shard -> shard.tableBytes).toArray());
        }

        private Stream<GroupModel> heldWith(GroupModel group) {
            return Stream.concat(held().stream(), Stream.of(group));
        }

        long memoryBytes() {
            return Math.max(1, entry.memoryLimitBytes());
        }

        /** Its shards, and those that have yet to leave. */
        List<GroupModel> held() {
            if (outgoing.isEmpty()) return shards;
            List<GroupModel> all = new ArrayList<>(shards);
            all.addAll(outgoing);
            return all;
        }

        long freeBytes() {
            return memoryBytes() - bytesOf(held());
        }

        /** The part of its memory that its shards would take, with so much more. */
        double fill(long extraBytes) {
            return (double) (bytesOf(shards) + extraBytes) / memoryBytes();
        }

        long ledBytes() {
            return bytesOf(shards.stream().filter(shard -> shard.home() == this).toList());
        }

        private static long bytesOf(List<GroupModel> groups) {
            long bytes = 0;
            for (GroupModel shard : groups) bytes += shard.bytes;
            return bytes;
        }

        /**
         * What its n-th member weighs on it. Giving each to the node on which it weighs least shares them out in
         * proportion to memory (Sainte-Lague's method).
         */
        double burden(int nth) {
            return (2.0 * nth - 1) / memoryBytes();
        }

        /** How often its other shards put it beside the group's members, leaving one of those out. In a trio it is at its highest. */
        int ties(GroupModel group, @Nullable NodeModel replaced) {
            int ties = 0;
            for (GroupModel shard : shards) {
                if (shard == group) continue;
                for (NodeModel partner : shard.members)
                    if (partner != this && partner != replaced && group.members.contains(partner)) ties++;
            }
            return ties;
        }

        boolean isPartnerOf(NodeModel other) {
            for (GroupModel shard : shards) {
                if (shard.members.contains(other)) return true;
            }
            return false;
        }
    }

    /** The nodes that share a label, and so may fail together. */
    static final class FailureDomain {
        int nodes;
        int usableNodes;
        long usableBytes;
        int members;

        /** Of a host of a trial cluster: the levels at which its nodes have different labels. */
        private final Set<Site.Level> spanned = EnumSet.noneOf(Site.Level.class);

        boolean isDown() {
            return usableNodes == 0 && nodes > 1;
        }
    }

    /** A group. Its first member is its home, which should lead it. */
    static final class GroupModel {
        final int id;
        final List<NodeModel> members = new ArrayList<>(REPLICATION_FACTOR);
        int[] voters = {};
        boolean open;
        /** Made by this plan, so nobody has heard of it and its members can be changed for nothing. */
        boolean fresh;
        /** Changed by this plan. */
        boolean moved;

        /** In the list of shards, as {@link MemoryShares} last found it. */
        int index;

        Fullness fullness = Fullness.ROOMY;
        int epoch;
        int heir;
        long bytes;
        long objects;
        long tableBytes;
        long requestsPerSecond;
        long limitBytes;

        /** M5. The most that it can come to hold unless its limit is raised, whatever it has gained since it was last heard. */
        long reachBytes;

        /** See {@link NodeObservations#isLeaderless}. */
        boolean leaderless;

        long[] founders = {};
        int[] suspended = {};

        private GroupModel(int id) {
            this.id = id;
        }

        NodeModel home() {
            return members.getFirst();
        }

        /** The part of that limit which it has used, or of its slots, which small objects use up first. */
        double fill(long limitBytes) {
            return Math.max(bytes >= limitBytes ? 1 : (double) bytes / limitBytes, (double) objects / Refs.MAX_SLOTS);
        }

        boolean votes(NodeModel node) {
            for (int voter : voters) {
                if (voter == node.id()) return true;
            }
            return false;
        }

        /** Whether it has a leader, and so a live majority that can change its members. */
        boolean isLed() {
            return voters.length > 0;
        }

        /** Whether it is in use, but has no leader to say how large it is. */
        boolean isUnheard() {
            return open && !isLed();
        }

        /** Whether it is at full strength with no change under way, so that a move which can wait may start. */
        boolean isAtRest() {
            if (fresh) return true;
            if (!open || moved || voters.length != members.size()) return false;
            for (NodeModel member : members) {
                if (!member.isUsable() || !votes(member)) return false;
            }
            return true;
        }

        /** The same, but for the member on a node that has not rejoined, as when it has no memory to load it. */
        boolean lacksOnly(NodeModel absent) {
            if (!open || moved || votes(absent) || voters.length != members.size() - 1) return false;
            return members.stream().allMatch(member -> member == absent || (member.isUsable() && votes(member)));
        }

        /**
         * How near the node is to the members, not counting the one that it would replace; 0 if it shares nothing with them. One member
         * in its zone outweighs any number in its rack, and one in its rack any number on its host.
         */
        int sharing(NodeModel node, @Nullable NodeModel replaced) {
            int sharing = 0;
            for (NodeModel member : members) {
                if (member == replaced) continue;
                if (member.zone == node.zone || shareUnlabelled(member, node, Site.Level.ZONE)) sharing += 1 << 16;
                if (member.rack == node.rack || shareUnlabelled(member, node, Site.Level.RACK)) sharing += 1 << 8;
                if (member.host == node.host) sharing++;
            }
            return sharing;
        }

        /** A host is in one rack and one zone, even if a node on it has not been told which, unless it stands for several in a trial. */
        private static boolean shareUnlabelled(NodeModel one, NodeModel other, Site.Level level) {
            return one.host == other.host
                    && (one.entry.site().label(level).isEmpty()
                            || other.entry.site().label(level).isEmpty())
                    && !one.host.spanned.contains(level);
        }

        long membersIn(FailureDomain zone) {
            return members.stream().filter(member -> member.zone == zone).count();
        }

        ShardEntry toEntry() {
            int[] ids = new int[members.size()];
            for (int i = 0; i < ids.length; i++) ids[i] = members.get(i).id();
            if (fresh)
                founders = members.stream().mapToLong(node -> node.incarnation).toArray();
            return new ShardEntry(id, ids, open, limitBytes, epoch, heir, founders, fullness, suspended);
        }
    }

    final List<NodeModel> nodes = new ArrayList<>();
    final List<NodeModel> usable = new ArrayList<>();
    final List<GroupModel> shards = new ArrayList<>();
    final GroupModel directory;
    final NodeObservations seen;
    private final Map<Integer, NodeModel> byId = new HashMap<>();
    final ClusterMap base;
    final Separation separation;
    final long heapBytes;
    long usableBytes;
    private int highestShard;

    PlacementModel(ClusterMap map, NodeObservations seen) {
        base = map;
        this.seen = seen;
        highestShard = map.highestShard();
        Map<String, FailureDomain> domains = new HashMap<>();
        Map<String, String> labelsOfHosts = new HashMap<>();
        // With enough hosts to keep members apart, a stray label, such as a dead node's, must not let two share one.
        boolean isTrial =
                map.nodes().stream().map(node -> node.site().host()).distinct().count() < REPLICATION_FACTOR;
        for (NodeEntry listed : map.nodes()) {
            NodeModel node = new NodeModel(
                    listed,
                    level -> domains.computeIfAbsent(level + listed.site().domain(level), _ -> new FailureDomain()),
                    seen);
            nodes.add(node);
            byId.put(listed.id(), node);
            if (isTrial) noteLabels(node, labelsOfHosts);
            node.zone.nodes++;
            if (!node.isUsable()) continue;
            usable.add(node);
            node.zone.usableNodes++;
            usableBytes += node.memoryBytes();
            node.zone.usableBytes += node.memoryBytes();
        }

        directory = load(map.directoryGroup());
        for (ShardEntry entry : map.shards()) shards.add(load(entry));
        heapBytes = NodeModel.bytesOf(shards);
        separation = new Separation(nodes, directory);
    }

    private static void noteLabels(NodeModel node, Map<String, String> labelsOfHosts) {
        Site site = node.entry.site();
        for (Site.Level level : List.of(Site.Level.ZONE, Site.Level.RACK)) {
            String label = site.label(level);
            String other = label.isEmpty() ? null : labelsOfHosts.put(level + site.host(), label);
            if (other != null && !other.equals(label)) node.host.spanned.add(level);
        }
    }

    private GroupModel load(ShardEntry entry) {
        GroupModel group = new GroupModel(entry.id());
        group.voters = seen.voters(entry);
        group.open = entry.open();
        group.leaderless = group.isUnheard() && seen.isLeaderless(entry);
        group.epoch = entry.epoch();
        group.heir = entry.heir();
        group.bytes = seen.bytes(entry.id());
        group.objects = seen.objects(entry.id());
        group.tableBytes = seen.tableBytes(entry);
        group.requestsPerSecond = seen.requestsPerSecond(entry.id());
        group.limitBytes = entry.limitBytes();
        group.reachBytes = Math.max(group.bytes, Math.max(entry.limitBytes(), seen.limitBytes(entry)));
        group.fullness = entry.fullness();
        group.suspended = entry.suspended();
        // R4: founders that stayed named once the group is in use could take a lost disk for a new one.
        if (!group.open) group.founders = entry.founders();
        for (int node : entry.nodes()) add(group, Objects.requireNonNull(byId.get(node)));
        for (int voter : group.voters) {
            NodeModel node = byId.get(voter);
            if (node != null && !group.members.contains(node)) noteOutgoing(group, node);
        }
        return group;
    }

    private static void noteOutgoing(GroupModel group, NodeModel node) {
        if (group.id != Refs.DIRECTORY && group.open && group.votes(node) && node.liveness == Liveness.UP)
            node.outgoing.add(group);
    }

    /** Whether no shard is opening and no member is on its way, so that sizes and counts are as they will stay. */
    boolean isStill() {
        return shards.stream().allMatch(shard -> shard.open && !shard.moved)
                && usable.stream().allMatch(node -> node.incoming == 0 && node.outgoing.isEmpty());
    }

    /**
     * Keeps an empty node out of this plan for each that may turn out to be dead. It can take all that node's members;
     * were it given others first, the room that they left might be on nodes that are in the same groups already.
     */
    void setSparesAside() {
        long doubtful = nodes.stream()
                .filter(node -> node.liveness == Liveness.SUSPECT && node.load() > 0)
                .count();
        usable.removeAll(
                usable.stream().filter(node -> node.load() == 0).limit(doubtful).toList());
    }

    /** A copy in which every move that is under way is over. */
    PlacementModel whenSettled() {
        PlacementModel copy =
                new PlacementModel(toMap(), seen instanceof SettledObservations ? seen : new SettledObservations(seen));
        copy.setSparesAside();
        return copy;
    }

    /** The least that it is for a given heap is when every node is as full as the others. */
    double unevenness() {
        return usable.stream()
                .mapToDouble(node -> node.fill(0) * node.fill(0) * node.memoryBytes())
                .sum();
    }

    /** Where nodes have no zone, their racks or hosts count as zones. */
    long usableZones() {
        return usable.stream().map(node -> node.zone).distinct().count();
    }

    /** Members are then where they are only until the zone is back, and to even them out would break up the trios. */
    boolean isMakingDoWithoutAZone() {
        return usableZones() < REPLICATION_FACTOR
                && nodes.stream().anyMatch(node -> node.zone.isDown() && !node.entry.draining());
    }

    /** Whether the node has fewer members than its memory entitles it to, so that one more would not have to leave again. */
    boolean isShortOfMembers(NodeModel node) {
        return (node.load() + 1.0) * usableBytes <= (double) REPLICATION_FACTOR * shards.size() * node.memoryBytes();
    }

    NodeModel node(int id) {
        return Objects.requireNonNull(byId.get(id));
    }

    /** Those that should have a member, and any other listed node that still votes. */
    List<NodeModel> membersAndVoters(GroupModel group) {
        return Stream.concat(
                        group.members.stream(),
                        IntStream.of(group.voters).mapToObj(byId::get).filter(Objects::nonNull))
                .distinct()
                .toList();
    }

    GroupModel shard(int id) {
        return shards.stream().filter(shard -> shard.id == id).findFirst().orElseThrow();
    }

    /** None while lost maps may yet turn up, since nobody knows which ids they gave out. */
    boolean hasShardIds() {
        return highestShard < Refs.MAX_SHARD;
    }

    /**
     * How many shards each node should lead: one for each loop of the smallest node, and no fewer than the setting. Each shard has its
     * own entries, marks and sessions, so a large cluster gets none for its loops' sake (journal/node-loops.md).
     */
    int shardsPerNode(DirectorySettings settings) {
        int loops = MAX_SHARDS_FOR_LOOPS / Math.max(1, nodes.size());
        for (NodeModel node : nodes) if (!node.isLeaving()) loops = Math.min(loops, node.loopsForShards);
        return Math.max(settings.shardsPerNode(), loops);
    }

    int nextShardId() {
        return highestShard + 1;
    }

    GroupModel newShard(NodeModel home) {
        GroupModel shard = new GroupModel(++highestShard);
        shard.fresh = true;
        shards.add(shard);
        add(shard, home);
        return shard;
    }

    /**
     * Gives a new shard the rest of its members, each as far from the others as can be, and then the first in that order. It must have
     * two, and gets a third only where R15 allows.
     */
    void fill(GroupModel shard, Comparator<NodeModel> order) {
        while (shard.members.size() < REPLICATION_FACTOR) {
            Predicate<NodeModel> admitted = separation.admits(shard, null);
            NodeModel next = usable.stream()
                    .filter(node -> !shard.members.contains(node))
                    .min(Comparator.<NodeModel, Boolean>comparing(node -> !admitted.test(node))
                            .thenComparingInt(node -> shard.sharing(node, null))
                            .thenComparing(order))
                    .orElse(null);
            if (next == null || (shard.members.size() > 1 && !admitted.test(next))) return;
            add(shard, next);
        }
    }

    void add(GroupModel group, NodeModel node) {
        check(!group.members.contains(node), "a node has at most one member of a group");
        group.members.add(node);
        if (group.isLed() && !group.votes(node)) node.incoming++;
        if (group.id == Refs.DIRECTORY) return;
        node.outgoing.remove(group);
        node.shards.add(group);
        node.zone.members++;
        if (group.members.size() == 1) node.homes++;
    }

    void remove(GroupModel group, NodeModel node) {
        boolean wasHome = group.home() == node;
        group.members.remove(node);
        group.moved = true;
        if (group.id == Refs.DIRECTORY) return;
        noteOutgoing(group, node);
        node.shards.remove(group);
        node.zone.members--;
        if (!wasHome) return;
        node.homes--;
        if (!group.members.isEmpty()) group.home().homes++;
    }

    /** The new member goes last: it has nothing yet, so it is the worst choice to lead. */
    void replace(GroupModel group, NodeModel old, NodeModel target) {
        remove(group, old);
        add(group, target);
    }

    /** Moves a member only to see what the limits would be. It must be moved back in the same way. */
    void suppose(GroupModel shard, NodeModel from, NodeModel to) {
        shard.members.set(shard.members.indexOf(from), to);
        from.shards.remove(shard);
        to.shards.add(shard);
    }

    void makeHome(GroupModel shard, NodeModel node) {
        shard.home().homes--;
        shard.members.remove(node);
        shard.members.addFirst(node);
        node.homes++;
    }

    void drop(GroupModel shard) {
        check(!shard.open, "only a shard that holds nothing is given up");
        while (!shard.members.isEmpty()) remove(shard, shard.members.getLast());
        shards.remove(shard);
    }

    /** The map as it is drawn now, under the version of the one that it came from. */
    ClusterMap toMap() {
        return base.withDirectory(directory.toEntry())
                .withShards(shards.stream().map(GroupModel::toEntry).toList(), highestShard);
    }
}

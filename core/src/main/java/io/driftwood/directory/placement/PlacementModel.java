package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A map that can be edited, joined with what has been observed: the planner's working copy. */
final class PlacementModel {
    /** A node. */
    static final class NodeModel {
        final NodeEntry entry;
        final Liveness liveness;
        final long incarnation;
        final FailureDomain host;
        final List<GroupModel> shards = new ArrayList<>(REPLICATION_FACTOR + 1);
        /** How many of its shards it should lead. */
        int homes;
        /** How many groups are being copied to it. */
        int incoming;

        private NodeModel(NodeEntry entry, FailureDomain host, NodeObservations seen) {
            this.entry = entry;
            this.host = host;
            liveness = seen.stateOf(entry.id());
            incarnation = seen.incarnation(entry.id());
        }

        int id() {
            return entry.id();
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

        long freeBytes() {
            long free = entry.memoryLimitBytes();
            for (GroupModel shard : shards) free -= shard.bytes;
            return free;
        }

        boolean isPartnerOf(NodeModel other) {
            for (GroupModel shard : shards) {
                if (shard.members.contains(other)) return true;
            }
            return false;
        }
    }

    /** The nodes that share a host label, and so may fail together. */
    static final class FailureDomain {
        int usableNodes;
        int members;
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

        int epoch;
        long bytes;
        long limitBytes;
        long[] founders = {};

        private GroupModel(int id) {
            this.id = id;
        }

        NodeModel home() {
            return members.getFirst();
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

        /** Whether it is at full strength with no change under way, so that a move which can wait may start. */
        boolean isAtRest() {
            if (fresh) return true;
            if (!open || moved || voters.length != members.size()) return false;
            for (NodeModel member : members) {
                if (!member.isUsable() || !votes(member)) return false;
            }
            return true;
        }

        /** How many members share a host with the node, not counting the one that it would replace. */
        int sharingHost(NodeModel node, @Nullable NodeModel replaced) {
            int sharing = 0;
            for (NodeModel member : members) {
                if (member != replaced && member.host == node.host) sharing++;
            }
            return sharing;
        }

        ShardEntry toEntry() {
            int[] ids = new int[members.size()];
            for (int i = 0; i < ids.length; i++) ids[i] = members.get(i).id();
            if (fresh)
                founders = members.stream().mapToLong(node -> node.incarnation).toArray();
            return new ShardEntry(id, ids, open, limitBytes, epoch, founders);
        }
    }

    final List<NodeModel> nodes = new ArrayList<>();
    final List<NodeModel> usable = new ArrayList<>();
    final List<GroupModel> shards = new ArrayList<>();
    final GroupModel directory;
    private final ClusterMap base;
    private int highestShard;

    PlacementModel(ClusterMap map, NodeObservations seen) {
        base = map;
        highestShard = map.highestShard();
        Map<String, FailureDomain> hosts = new HashMap<>();
        Map<Integer, NodeModel> byId = new HashMap<>();
        for (NodeEntry listed : map.nodes()) {
            NodeModel node =
                    new NodeModel(listed, hosts.computeIfAbsent(listed.host(), name -> new FailureDomain()), seen);
            nodes.add(node);
            byId.put(listed.id(), node);
            if (!node.isUsable()) continue;
            usable.add(node);
            node.host.usableNodes++;
        }
        directory = load(map.directoryGroup(), byId, seen);
        for (ShardEntry entry : map.shards()) shards.add(load(entry, byId, seen));
    }

    private GroupModel load(ShardEntry entry, Map<Integer, NodeModel> byId, NodeObservations seen) {
        GroupModel group = new GroupModel(entry.id());
        group.voters = seen.voters(entry);
        group.open = entry.open();
        group.epoch = entry.epoch();
        group.bytes = seen.bytes(entry.id());
        group.limitBytes = entry.limitBytes();
        // R4: founders that stayed named once the group is in use could take a lost disk for a new one.
        if (!group.open || !group.isLed()) group.founders = entry.founders();
        for (int node : entry.nodes()) add(group, Objects.requireNonNull(byId.get(node)));
        return group;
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

    boolean hasShardIds() {
        return highestShard < Refs.MAX_SHARD;
    }

    GroupModel newShard(NodeModel home) {
        GroupModel shard = new GroupModel(++highestShard);
        shard.fresh = true;
        shards.add(shard);
        add(shard, home);
        return shard;
    }

    void add(GroupModel group, NodeModel node) {
        check(!group.members.contains(node), "a node has at most one member of a group");
        group.members.add(node);
        if (group.isLed() && !group.votes(node)) node.incoming++;
        if (group.id == Refs.DIRECTORY) return;
        node.shards.add(group);
        node.host.members++;
        if (group.members.size() == 1) node.homes++;
    }

    void remove(GroupModel group, NodeModel node) {
        boolean wasHome = group.home() == node;
        group.members.remove(node);
        group.moved = true;
        if (group.id == Refs.DIRECTORY) return;
        node.shards.remove(group);
        node.host.members--;
        if (!wasHome) return;
        node.homes--;
        if (!group.members.isEmpty()) group.home().homes++;
    }

    /** The new member goes last: it has nothing yet, so it is the worst choice to lead. */
    void replace(GroupModel group, NodeModel old, NodeModel target) {
        remove(group, old);
        add(group, target);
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

package io.driftwood.directory;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;
import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.Observations.Liveness;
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

/** A map that can be edited, joined with what has been observed: the planner's drawing board. */
final class Layout {
    /** A node. */
    static final class Site {
        final NodeEntry entry;
        final Liveness liveness;
        final long incarnation;
        final Machine host;
        final List<Placed> shards = new ArrayList<>(REPLICATION_FACTOR + 1);
        /** How many of its shards it should lead. */
        int homes;
        /** How many groups are being copied to it. */
        int incoming;

        private Site(NodeEntry entry, Machine host, Observations seen) {
            this.entry = entry;
            this.host = host;
            liveness = seen.liveness(entry.id());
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
            for (Placed shard : shards) free -= shard.bytes;
            return free;
        }

        boolean isPartnerOf(Site other) {
            for (Placed shard : shards) {
                if (shard.members.contains(other)) return true;
            }
            return false;
        }
    }

    /** The nodes that share a host label, and so may fail together. */
    static final class Machine {
        int usableNodes;
        int members;
    }

    /** A group. Its first member is its home, which should lead it. */
    static final class Placed {
        final int id;
        final List<Site> members = new ArrayList<>(REPLICATION_FACTOR);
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

        private Placed(int id) {
            this.id = id;
        }

        Site home() {
            return members.getFirst();
        }

        boolean votes(Site site) {
            for (int voter : voters) {
                if (voter == site.id()) return true;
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
            for (Site member : members) {
                if (!member.isUsable() || !votes(member)) return false;
            }
            return true;
        }

        /** How many members share a host with the site, not counting the one that it would replace. */
        int sharingHost(Site site, @Nullable Site replaced) {
            int sharing = 0;
            for (Site member : members) {
                if (member != replaced && member.host == site.host) sharing++;
            }
            return sharing;
        }

        ShardEntry toEntry() {
            int[] nodes = new int[members.size()];
            for (int i = 0; i < nodes.length; i++) nodes[i] = members.get(i).id();
            if (fresh)
                founders = members.stream().mapToLong(site -> site.incarnation).toArray();
            return new ShardEntry(id, nodes, open, limitBytes, epoch, founders);
        }
    }

    final List<Site> sites = new ArrayList<>();
    final List<Site> usable = new ArrayList<>();
    final List<Placed> shards = new ArrayList<>();
    final Placed directory;
    private final ClusterMap base;
    private int highestShard;

    Layout(ClusterMap map, Observations seen) {
        base = map;
        highestShard = map.highestShard();
        Map<String, Machine> hosts = new HashMap<>();
        Map<Integer, Site> byId = new HashMap<>();
        for (NodeEntry node : map.nodes()) {
            Site site = new Site(node, hosts.computeIfAbsent(node.host(), name -> new Machine()), seen);
            sites.add(site);
            byId.put(node.id(), site);
            if (!site.isUsable()) continue;
            usable.add(site);
            site.host.usableNodes++;
        }
        directory = load(map.directoryGroup(), byId, seen);
        for (ShardEntry entry : map.shards()) shards.add(load(entry, byId, seen));
    }

    private Placed load(ShardEntry entry, Map<Integer, Site> byId, Observations seen) {
        Placed group = new Placed(entry.id());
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
        long doubtful = sites.stream()
                .filter(site -> site.liveness == Liveness.DOUBTFUL && site.load() > 0)
                .count();
        usable.removeAll(
                usable.stream().filter(site -> site.load() == 0).limit(doubtful).toList());
    }

    boolean hasShardIds() {
        return highestShard < Refs.MAX_SHARD;
    }

    Placed newShard(Site home) {
        Placed shard = new Placed(++highestShard);
        shard.fresh = true;
        shards.add(shard);
        add(shard, home);
        return shard;
    }

    void add(Placed group, Site site) {
        check(!group.members.contains(site), "a node has at most one member of a group");
        group.members.add(site);
        if (group.isLed() && !group.votes(site)) site.incoming++;
        if (group.id == Refs.DIRECTORY) return;
        site.shards.add(group);
        site.host.members++;
        if (group.members.size() == 1) site.homes++;
    }

    void remove(Placed group, Site site) {
        boolean wasHome = group.home() == site;
        group.members.remove(site);
        group.moved = true;
        if (group.id == Refs.DIRECTORY) return;
        site.shards.remove(group);
        site.host.members--;
        if (!wasHome) return;
        site.homes--;
        if (!group.members.isEmpty()) group.home().homes++;
    }

    /** The newcomer goes last: it has nothing yet, so it is the worst choice to lead. */
    void replace(Placed group, Site old, Site newcomer) {
        remove(group, old);
        add(group, newcomer);
    }

    void makeHome(Placed shard, Site site) {
        shard.home().homes--;
        shard.members.remove(site);
        shard.members.addFirst(site);
        site.homes++;
    }

    void giveUp(Placed shard) {
        check(!shard.open, "only a shard that holds nothing is given up");
        while (!shard.members.isEmpty()) remove(shard, shard.members.getLast());
        shards.remove(shard);
    }

    /** The map as it is drawn now, under the version of the one that it came from. */
    ClusterMap toMap() {
        return base.withDirectory(directory.toEntry())
                .withShards(shards.stream().map(Placed::toEntry).toList(), highestShard);
    }
}

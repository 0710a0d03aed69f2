package io.driftwood.simulator.check;

import io.driftwood.directory.Placements;
import io.driftwood.node.ServerNode;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog.EntryId;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * R13. Whatever a serving leader has applied, and so may have confirmed, has been synced in two domains, at each level at which no
 * domain has a majority of the placement. It goes by the members' disks, and not by what the leader was told of them.
 */
public final class DomainCheck {
    private final World world;

    /** By group, and then by site: the latest entry that a log there has had on its disk. */
    private final Map<GroupOf, Map<Site, EntryId>> synced = new HashMap<>();

    /** A salvage makes a new cluster, which may use a term or an index again. */
    private record GroupOf(long cluster, int group) {}

    /**
     * @param levels those at which a member's placement is spread
     * @param sinceIndex what it knew to be committed when they last changed, which it may have judged by the former ones
     * @param lacksASite whether the levels must be worked out again, though the placement stays the same
     */
    private record Demand(GroupPlacement placement, List<Site.Level> levels, long sinceIndex, boolean lacksASite) {}

    /** The ends only ever advance, so to note or judge the same entry again would change nothing. */
    private static final class Replica {
        final long cluster;
        final Map<Site, EntryId> ends;

        @Nullable
        Demand demand;

        @Nullable
        EntryId noted;

        @Nullable
        EntryId judged;

        Replica(long cluster, Map<Site, EntryId> ends) {
            this.cluster = cluster;
            this.ends = ends;
        }
    }

    public DomainCheck(World world) {
        this.world = world;
    }

    /** R15. No plan turns R13 off for a group, while three domains have members on nodes that are neither drained nor destroyed. */
    public void mapChanged(ClusterMap before, ClusterMap after, Predicate<NodeEntry> isGone) {
        if (after.version() != before.version() + 1 || after.cluster() != before.cluster()) return;
        after.groups().forEach(group -> {
            ShardEntry former = group.id() == Refs.DIRECTORY ? before.directoryGroup() : before.shard(group.id());
            if (former == null || Arrays.equals(former.nodes(), group.nodes())) return;
            List<Site.Level> lost = new ArrayList<>(spreadLevels(Placements.of(former, after), after));
            lost.removeAll(spreadLevels(Placements.of(group, after), after));
            for (Site.Level level : lost) {
                long domains = after.nodes().stream()
                        .filter(node -> !node.draining() && !isGone.test(node))
                        .filter(node -> before.groups().anyMatch(any -> any.isOn(node.id())))
                        .map(node -> node.site().domain(level))
                        .distinct()
                        .count();
                if (domains >= 3)
                    world.fail(
                            "a plan gives one domain a majority",
                            "group " + group.id() + " goes from " + Arrays.toString(former.nodes()) + " to "
                                    + Arrays.toString(group.nodes()));
            }
        });
    }

    public Life started(ServerNode node, Site site) {
        return new Life(node, site);
    }

    /** One process. */
    public final class Life {
        private final ServerNode node;
        private final Site site;
        private final List<Storage> logs;
        private final Int2ObjectHashMap<Replica> members = new Int2ObjectHashMap<>();

        private Life(ServerNode node, Site site) {
            this.node = node;
            this.site = site;
            logs = node.logs();
        }

        public void afterTurn() {
            noteSynced();
            for (Storage log : logs) for (GroupLog group : log.groups()) look(group.id());
        }

        /** Call it also in the middle of a turn, wherever an acknowledgement may leave. */
        public void noteSynced() {
            // A member can acknowledge entries before its node's map has its group.
            for (Storage log : logs) for (GroupLog group : log.groups()) noteSynced(group.id());
        }

        private void noteSynced(int id) {
            Replication replication = node.replication(id);
            if (replication == null || replication.group(id) == null) return;
            Replica member = member(id);
            EntryId end = replication.synced(id);
            if (end.equals(member.noted)) return;
            member.noted = end;
            member.ends.merge(site, end, (one, other) -> covers(one, other) ? one : other);
        }

        private Replica member(int id) {
            long cluster = node.map().cluster();
            Replica known = members.get(id);
            if (known != null && known.cluster == cluster) return known;
            var member = new Replica(cluster, synced.computeIfAbsent(new GroupOf(cluster, id), _ -> new HashMap<>()));
            if (known != null) member.demand = known.demand;
            members.put(id, member);
            return member;
        }

        private void look(int id) {
            Replication replication = node.replication(id);
            Group group = replication == null ? null : replication.group(id);
            if (replication == null || group == null) return;
            GroupPlacement placement = replication.placement(id);
            if (placement == null) {
                if (group.isLeading()) world.fail("a leader serves with no placement", site + ", group " + id);
                return;
            }
            Replica member = member(id);
            Demand demand = member.demand;
            if (demand == null || demand.placement != placement || demand.lacksASite) {
                List<Site.Level> levels = spreadLevels(placement, node.map());
                long sinceIndex = demand != null && demand.levels.equals(levels)
                        ? demand.sinceIndex
                        : group.committed().index();
                demand = new Demand(placement, levels, sinceIndex, lacksASite(placement, node.map()));
                member.demand = demand;
                member.judged = null;
            }
            if (group.isLeading()) judge(Objects.requireNonNull(replication.status(id)), demand, member);
        }

        private void judge(MemberStatus leader, Demand demand, Replica member) {
            if (leader.problem().contains("confirms nothing")) world.count("domains: a leader waits for another");
            if (leader.appliedIndex() <= demand.sinceIndex) return;
            // A leader serves only once it has applied an entry of its own term.
            var applied = new EntryId(Terms.raftTerm(leader.term()), leader.appliedIndex());
            if (applied.equals(member.judged)) return;
            member.judged = applied;
            for (Site.Level level : demand.levels) {
                TreeSet<String> domains = new TreeSet<>();
                member.ends.forEach((where, end) -> {
                    if (covers(end, applied)) domains.add(where.domain(level));
                });
                if (domains.size() < 2)
                    world.fail(
                            "a write is confirmed from one domain",
                            site + ", group " + leader.group() + ": " + applied + " is only in " + domains);
            }
        }
    }

    /** A log with an entry of a later term, or a later one of the same term, has every entry that was committed up to there. */
    private static boolean covers(EntryId end, EntryId committed) {
        return end.term() != committed.term() ? end.term() > committed.term() : end.index() >= committed.index();
    }

    /** The plan of a restore lists each node with no memory and on a host of its own, until it has described itself. */
    private static boolean lacksASite(GroupPlacement placement, ClusterMap map) {
        return map.ancestry().isFounding() && nodesOf(placement, map).anyMatch(node -> node.memoryLimitBytes() == 0);
    }

    private static Stream<NodeEntry> nodesOf(GroupPlacement placement, ClusterMap map) {
        return placement.nodes().stream().flatMap(node -> Stream.ofNullable(map.node(node)));
    }

    private static List<Site.Level> spreadLevels(GroupPlacement placement, ClusterMap map) {
        if (lacksASite(placement, map)) return List.of();
        List<Site> sites = nodesOf(placement, map).map(NodeEntry::site).toList();
        return Stream.of(Site.Level.values())
                .filter(level -> {
                    List<String> names =
                            sites.stream().map(site -> site.domain(level)).toList();
                    return !names.isEmpty()
                            && names.stream().allMatch(name -> 2 * Collections.frequency(names, name) <= names.size());
                })
                .toList();
    }
}

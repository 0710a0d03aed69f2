package io.driftwood.simulator.check;

import io.driftwood.node.ServerNode;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog.EntryId;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Site;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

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
     */
    private record Demand(GroupPlacement placement, List<Site.Level> levels, long sinceIndex) {}

    public DomainCheck(World world) {
        this.world = world;
    }

    /** The check that follows each turn of one process. */
    public Runnable started(ServerNode node, Site site) {
        Map<Integer, Demand> demands = new HashMap<>();
        // A member can acknowledge entries before its node's map has its group.
        return () -> {
            noteSynced(node, site);
            node.logs().forEach(log -> log.groups().forEach(group -> look(node, site, group.id(), demands)));
        };
    }

    /** Call it also in the middle of a turn, wherever an acknowledgement may leave. */
    public void noteSynced(ServerNode node, Site site) {
        node.logs()
                .forEach(log -> log.groups().forEach(group -> {
                    Replication members = node.replication(group.id());
                    if (members != null && members.group(group.id()) != null)
                        ends(node, group.id())
                                .merge(
                                        site,
                                        members.synced(group.id()),
                                        (one, other) -> covers(one, other) ? one : other);
                }));
    }

    private Map<Site, EntryId> ends(ServerNode node, int group) {
        return synced.computeIfAbsent(new GroupOf(node.map().cluster(), group), _ -> new HashMap<>());
    }

    private void look(ServerNode node, Site site, int id, Map<Integer, Demand> demands) {
        Replication members = node.replication(id);
        Group group = members == null ? null : members.group(id);
        if (members == null || group == null) return;
        GroupPlacement placement = members.placement(id);
        if (placement == null) {
            if (group.isLeading()) world.fail("a leader serves with no placement", site + ", group " + id);
            return;
        }
        Demand demand = demands.get(id);
        if (demand == null || demand.placement != placement) {
            List<Site.Level> levels = spreadLevels(placement, node.map());
            long sinceIndex = demand != null && demand.levels.equals(levels)
                    ? demand.sinceIndex
                    : group.committed().index();
            demand = new Demand(placement, levels, sinceIndex);
            demands.put(id, demand);
        }
        if (group.isLeading()) judge(Objects.requireNonNull(members.status(id)), demand, ends(node, id), site);
    }

    private void judge(MemberStatus leader, Demand demand, Map<Site, EntryId> ends, Site site) {
        if (leader.problem().contains("confirms nothing")) world.count("domains: a leader waits for another");
        if (leader.appliedIndex() <= demand.sinceIndex) return;
        // A leader serves only once it has applied an entry of its own term.
        var applied = new EntryId(Terms.raftTerm(leader.term()), leader.appliedIndex());
        for (Site.Level level : demand.levels) {
            TreeSet<String> domains = new TreeSet<>();
            ends.forEach((where, end) -> {
                if (covers(end, applied)) domains.add(where.domain(level));
            });
            if (domains.size() < 2)
                world.fail(
                        "a write is confirmed from one domain",
                        site + ", group " + leader.group() + ": " + applied + " is only in " + domains);
        }
    }

    /** A log with an entry of a later term, or a later one of the same term, has every entry that was committed up to there. */
    private static boolean covers(EntryId end, EntryId committed) {
        return end.term() != committed.term() ? end.term() > committed.term() : end.index() >= committed.index();
    }

    private static List<Site.Level> spreadLevels(GroupPlacement placement, ClusterMap map) {
        List<Site> sites = placement.nodes().stream()
                .flatMap(node -> Stream.ofNullable(map.node(node)))
                .map(ClusterMap.NodeEntry::site)
                .toList();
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

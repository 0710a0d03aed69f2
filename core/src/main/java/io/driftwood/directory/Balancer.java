package io.driftwood.directory;

import io.driftwood.directory.Layout.Placed;
import io.driftwood.directory.Layout.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The moves that can wait: members apart on hosts, then members and leaders even over nodes. Each one strictly lessens
 * the sharing of hosts, or else the unevenness, so they come to an end. Only groups at full strength are touched.
 */
final class Balancer {
    private final Layout layout;
    private int steps;

    Balancer(Layout layout, int steps) {
        this.layout = layout;
        this.steps = steps;
    }

    void balance() {
        long hosts =
                layout.usable.stream().map(site -> site.entry.host()).distinct().count();
        separate(layout.directory, hosts);
        for (Placed shard : layout.shards) separate(shard, hosts);
        evenMembers();
        evenLeaders();
    }

    private void separate(Placed group, long hosts) {
        for (Site member : List.copyOf(group.members.reversed())) {
            if (group.sharingHost(member, member) == 0 || steps == 0 || !group.isAtRest()) continue;
            if (group.members.stream().map(site -> site.entry.host()).distinct().count() >= hosts) return;
            Site newcomer = Planner.bestNewcomer(layout, group, member);
            if (newcomer == null || group.sharingHost(newcomer, member) > 0) return;
            layout.replace(group, member, newcomer);
            steps--;
        }
    }

    private void evenMembers() {
        List<Site> idlestFirst = new ArrayList<>(layout.usable);
        idlestFirst.sort(Comparator.comparingInt(Site::load));
        int most = idlestFirst.isEmpty() ? 0 : idlestFirst.getLast().load();
        for (Site site : idlestFirst) {
            while (steps > 0 && site.load() + 2 <= most && takeMember(site)) steps--;
        }
    }

    private record Move(Placed shard, Site from) {}

    /** Brings the site a member from a node that has at least two more. */
    private boolean takeMember(Site site) {
        Comparator<Move> best = Comparator.<Move>comparingInt(move -> -move.from.load())
                .thenComparing(move -> !move.shard.fresh)
                .thenComparing(move -> move.shard.home() == move.from)
                .thenComparing(move -> !site.isPartnerOf(move.shard.home()))
                .thenComparingLong(move -> move.shard.bytes);
        Move chosen = null;
        for (Site from : layout.usable) {
            if (from.load() < site.load() + 2) continue;
            for (Placed shard : from.shards) {
                if (shard.members.contains(site) || !shard.isAtRest() || !Planner.canTake(site, shard)) continue;
                if (shard.sharingHost(site, from) > shard.sharingHost(from, from)) continue;
                Move move = new Move(shard, from);
                if (chosen == null || best.compare(move, chosen) < 0) chosen = move;
            }
        }
        if (chosen != null) layout.replace(chosen.shard, chosen.from, site);
        return chosen != null;
    }

    private void evenLeaders() {
        int fewest = layout.usable.stream().mapToInt(site -> site.homes).min().orElse(0);
        for (Site site : layout.usable) {
            while (steps > 0 && site.homes >= fewest + 2 && shedLeadership(site)) steps--;
        }
    }

    /**
     * Finds the shortest chain of shards, each handed to another of its members, that ends at a node leading at least
     * two fewer. The nodes in between lead as many as before. No data moves.
     */
    private boolean shedLeadership(Site start) {
        Map<Integer, Placed> reachedBy = new HashMap<>();
        Site end = search(start, reachedBy);
        if (end == null) return false;
        for (Site site = end; site != start; ) {
            Placed shard = Objects.requireNonNull(reachedBy.get(site.id()));
            Site former = shard.home();
            layout.makeHome(shard, site);
            site = former;
        }
        return true;
    }

    private static @Nullable Site search(Site start, Map<Integer, Placed> reachedBy) {
        ArrayDeque<Site> queue = new ArrayDeque<>(List.of(start));
        for (Site site; (site = queue.poll()) != null; ) {
            for (Placed shard : site.shards) {
                if (shard.home() != site || !shard.isAtRest()) continue;
                for (Site member : shard.members) {
                    if (member == site || member == start || reachedBy.putIfAbsent(member.id(), shard) != null)
                        continue;
                    if (member.homes + 2 <= start.homes) return member;
                    queue.add(member);
                }
            }
        }
        return null;
    }
}

package io.driftwood.directory;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.Layout.Placed;
import io.driftwood.directory.Layout.Site;
import io.driftwood.directory.Observations.Liveness;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where members should be (R3): a pure function from a map and some observations to a better map. It takes a
 * few steps at a time and remembers nothing, so a new coordinator simply carries on.
 */
final class Planner {
    /** The most groups that are copied to one node at once. */
    static final int MAX_INCOMING = 2;

    /** Each step looks at every node. This bounds the looks in one plan, and so the length of that turn. */
    private static final int LOOKS = 32_000;

    private static final int MOST_NEW_SHARDS = 192;
    private static final int DIRECTORY_MEMBERS = 5;

    private final Layout layout;
    private final DirectorySettings settings;
    private int steps;

    private Planner(Layout layout, DirectorySettings settings) {
        this.layout = layout;
        this.settings = settings;
        steps = Math.clamp(LOOKS / Math.max(1, layout.sites.size()), REPLICATION_FACTOR, MOST_NEW_SHARDS);
    }

    /** @param calm false while nodes are still arriving: then only repairs are made, as the rest would be redone */
    static ClusterMap plan(ClusterMap map, Observations seen, DirectorySettings settings, boolean calm) {
        Layout layout = new Layout(map, seen);
        Planner planner = new Planner(layout, settings);
        planner.giveUpOrphans();
        planner.repairDirectory();
        for (Placed shard : layout.shards) planner.repair(shard);
        if (calm) {
            layout.setSparesAside();
            planner.growDirectory();
            for (Placed shard : layout.shards) planner.resize(shard);
            boolean allPlaced = planner.placeNewShards();
            // Balancing before every new shard has its place would copy members to nodes that are about to fill.
            if (allPlaced) new Balancer(layout, planner.steps).balance();
        }
        MemoryShares.assign(layout, settings.shardCapBytes());
        return layout.toMap();
    }

    /** The shards that could replace a dead or draining member, if any node could take one. */
    static int[] strandedShards(ClusterMap map, Observations seen) {
        Layout layout = new Layout(map, seen);
        return layout.shards.stream()
                .filter(shard ->
                        shard.open && shard.isLed() && shard.members.stream().anyMatch(Site::isLeaving))
                .filter(shard -> layout.usable.stream()
                        .noneMatch(site -> !shard.members.contains(site) && site.freeBytes() >= shard.bytes))
                .mapToInt(shard -> shard.id)
                .toArray();
    }

    /** The nodes for a group that is forced on: every survivor, so that it can compare their logs, and others to make three. */
    static int[] placeRecovered(ClusterMap map, List<Integer> survivors, Observations seen) {
        Layout layout = new Layout(map, seen);
        List<Site> chosen = new ArrayList<>();
        for (int survivor : survivors)
            layout.sites.stream().filter(site -> site.id() == survivor).forEach(chosen::add);
        Comparator<Site> best = Comparator.<Site, Boolean>comparing(
                        site -> chosen.stream().anyMatch(other -> other.host == site.host))
                .thenComparingInt(Site::load);
        while (chosen.size() < REPLICATION_FACTOR) {
            Site next = layout.usable.stream()
                    .filter(site -> !chosen.contains(site))
                    .min(best)
                    .orElse(null);
            if (next == null) break;
            chosen.add(next);
        }
        return chosen.stream().mapToInt(Site::id).toArray();
    }

    static boolean areSame(ClusterMap one, ClusterMap other) {
        return Arrays.equals(encode(one), encode(other));
    }

    private static byte[] encode(ClusterMap map) {
        Writer out = new Writer(128 * map.nodes().size());
        map.write(out);
        return out.toArray();
    }

    /** A shard that has not opened holds nothing, so it is dropped rather than repaired. Its id is never used again. */
    private void giveUpOrphans() {
        for (Placed shard : List.copyOf(layout.shards)) {
            if (!shard.open && hasLostFounder(shard)) layout.giveUp(shard);
        }
    }

    private static boolean hasLostFounder(Placed shard) {
        for (int i = 0; i < shard.members.size(); i++) {
            Site site = shard.members.get(i);
            if (site.isLeaving() || (site.incarnation != 0 && site.incarnation != shard.founders[i])) return true;
        }
        return false;
    }

    /** Replaces one member that is dead or draining. Returns it if it found nowhere to put it. */
    private @Nullable Site repair(Placed group) {
        // Without a leader the group can't change its members, and naming others would only hide where its data is.
        if (!group.open || !group.isLed() || steps == 0) return null;
        Site leaving = first(group, site -> site.liveness == Liveness.DEAD);
        if (leaving == null && isCopied(group)) leaving = first(group, Site::isLeaving);
        if (leaving == null) return null;
        Site newcomer = bestNewcomer(layout, group, leaving);
        if (newcomer == null && leaving.liveness == Liveness.DEAD) newcomer = lastResort(group);
        if (newcomer == null) return leaving;
        layout.replace(group, leaving, newcomer);
        steps--;
        return null;
    }

    /** A drain is allowed only while three other nodes are left. If they no longer are, a third copy matters more. */
    private @Nullable Site lastResort(Placed group) {
        if (layout.usable.size() >= REPLICATION_FACTOR || group.members.size() > REPLICATION_FACTOR) return null;
        if (!group.members.containsAll(layout.usable)) return null;
        return layout.sites.stream()
                .filter(site -> site.liveness == Liveness.UP && !group.members.contains(site) && canTake(site, group))
                .findFirst()
                .orElse(null);
    }

    /** Whether every member is up and votes. A draining member waits for that: it is a good copy meanwhile. */
    private static boolean isCopied(Placed group) {
        return group.members.stream().allMatch(site -> site.liveness == Liveness.UP && group.votes(site));
    }

    private static @Nullable Site first(Placed group, Predicate<Site> wanted) {
        for (Site member : group.members) {
            if (wanted.test(member)) return member;
        }
        return null;
    }

    /** The best node to join the group, in a member's place or not, if any has room and is not busy with copies. */
    static @Nullable Site bestNewcomer(Layout layout, Placed group, @Nullable Site replaced) {
        return layout.usable.stream()
                .filter(site -> !group.members.contains(site) && canTake(site, group))
                .min(Comparator.<Site>comparingInt(site -> group.sharingHost(site, replaced))
                        .thenComparing(site -> !group.votes(site)) // It was on its way out, and has the data still.
                        .thenComparingInt(Site::load)
                        .thenComparing(site -> !site.isPartnerOf(group.home())))
                .orElse(null);
    }

    static boolean canTake(Site site, Placed group) {
        if (group.fresh || group.votes(site)) return true;
        return site.incoming < MAX_INCOMING && (group.bytes == 0 || site.freeBytes() >= group.bytes);
    }

    private void repairDirectory() {
        Placed directory = layout.directory;
        Site stuck = repair(directory);
        // After a power cut a group waits for all its members (R4), so a dead one is worse than none.
        boolean nobodyElse = directory.members.containsAll(layout.usable);
        if (stuck != null && nobodyElse && directory.members.size() > REPLICATION_FACTOR)
            layout.remove(directory, stuck);
    }

    private void growDirectory() {
        Placed directory = layout.directory;
        int wanted = layout.usable.size() >= DIRECTORY_MEMBERS ? DIRECTORY_MEMBERS : REPLICATION_FACTOR;
        if (directory.members.size() >= wanted || !directory.isAtRest()) return;
        Site newcomer = layout.usable.stream()
                .filter(site -> !directory.members.contains(site))
                .min(Comparator.comparingInt(site -> directory.sharingHost(site, null)))
                .orElse(null);
        if (newcomer == null) return;
        layout.add(directory, newcomer);
    }

    /** A forced recovery takes every survivor and whatever nodes there are, which may not come to three. */
    private void resize(Placed shard) {
        if (shard.members.size() == REPLICATION_FACTOR || !shard.isAtRest()) return;
        if (shard.members.size() > REPLICATION_FACTOR) {
            layout.remove(shard, shard.members.getLast());
            return;
        }
        Site newcomer = bestNewcomer(layout, shard, null);
        if (newcomer != null) layout.add(shard, newcomer);
    }

    /** Returns whether the cluster now has all the shards that it should. */
    private boolean placeNewShards() {
        int nodes = layout.usable.size();
        if (nodes < REPLICATION_FACTOR) return true;
        int wanted = Math.max(nodes * settings.shardsPerNode(), layout.shards.size() + outgrown());
        int fairLoad = Math.ceilDiv(wanted * REPLICATION_FACTOR, nodes);
        steps -= steps % REPLICATION_FACTOR; // Stop between trios rather than in the middle of one.
        while (layout.shards.size() < wanted && layout.hasShardIds()) {
            if (steps == 0) return false;
            steps--;
            Placed shard = layout.newShard(bestHome(fairLoad));
            while (shard.members.size() < REPLICATION_FACTOR) layout.add(shard, bestFollower(shard, fairLoad));
        }
        return true;
    }

    /**
     * How many more shards the heap needs. When all that a node leads are nearing the cap, and it has memory that the
     * cap leaves unused, every node gets one more: growing together keeps the members even without any copying.
     */
    private int outgrown() {
        long cap = settings.shardCapBytes();
        int nodes = layout.usable.size();
        int perNode = layout.shards.size() / nodes;
        for (Site site : layout.usable) {
            if (site.homes == 0 || site.homes > perNode) continue;
            boolean cramped = site.shards.stream()
                    .filter(shard -> shard.home() == site)
                    .allMatch(shard -> shard.bytes >= cap - cap / 4);
            if (cramped && site.entry.memoryLimitBytes() / site.load() >= cap + cap / 8)
                return (perNode + 1) * nodes - layout.shards.size();
        }
        return 0;
    }

    private Site bestHome(int fairLoad) {
        return layout.usable.stream()
                .min(Comparator.<Site>comparingInt(site -> site.homes)
                        .thenComparing(site -> site.load() >= fairLoad)
                        .thenComparingInt(site -> -site.load()) // Finish a trio before starting another.
                        .thenComparingInt(site -> -spare(site, fairLoad)))
                .orElseThrow();
    }

    /**
     * Partners come before idler nodes, so that new nodes fall into trios that hold the same three shards: each then
     * replicates to just two others, and its groups share their packets and fsyncs.
     */
    private Site bestFollower(Placed shard, int fairLoad) {
        return layout.usable.stream()
                .filter(site -> !shard.members.contains(site))
                .min(Comparator.<Site>comparingInt(site -> shard.sharingHost(site, null))
                        .thenComparing(site -> site.load() >= fairLoad)
                        .thenComparing(site -> !shard.home().isPartnerOf(site))
                        .thenComparingInt(Site::load)
                        .thenComparingInt(site -> -spare(site, fairLoad)))
                .orElseThrow();
    }

    /** Room left on the site's host. Filling the emptiest hosts first leaves the last trio three hosts to be on. */
    private static int spare(Site site, int fairLoad) {
        return site.host.usableNodes * fairLoad - site.host.members;
    }
}

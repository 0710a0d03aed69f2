package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.log.RaftLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R13. How far a leader may confirm: up to the latest committed entry that is synced in two zones, two racks and two hosts, at each
 * of those levels at which no domain has a majority of the placement. A majority of the voters usually is. But a move beside a
 * repair, or a recovery, can leave most of the voters in one domain, and its loss would then lose what they had confirmed.
 *
 * <p>This limits what the leader applies, and never what it commits. So such voters can still add a learner elsewhere, whose
 * acknowledgements count here (journal/two-domains.md).
 */
final class DomainQuorum {
    private static final int UNKNOWN = -1;

    /**
     * The domains of one level, of the leader and then of each follower.
     *
     * @param names null for a node that the map does not list
     * @param numbers equal where the names are, so that an entry costs no comparison of strings
     */
    private record Domains(List<@Nullable String> names, int[] numbers) {
        static Domains of(List<@Nullable String> names) {
            return new Domains(
                    names,
                    names.stream()
                            .mapToInt(name -> name == null ? UNKNOWN : names.indexOf(name))
                            .toArray());
        }
    }

    private final MemberContext member;
    private final RaftContext context;
    private final RaftLog log;

    // What the levels were worked out from. Each is replaced when it changes, and never edited.
    private List<Progress> followers = List.of();
    private @Nullable GroupPlacement placement;
    private @Nullable IntFunction<@Nullable List<String>> sites;

    /** Null while the map does not say where the group should be. Levels that divide the members alike are here once. */
    private Domains @Nullable [] levels;

    private long confirmableIndex;
    private long keptUpNs;

    DomainQuorum(MemberContext member) {
        this.member = member;
        context = member.context();
        log = member.log();
        keptUpNs = context.nowNs();
    }

    /** It never falls, so an entry that has been applied in part can be finished. */
    long confirmableIndex() {
        return confirmableIndex;
    }

    /** Whether it lags the commit index, and has not moved for an election timeout. */
    boolean isStuck() {
        return confirmableIndex < log.commitIndex()
                && context.clock().silenceNs(keptUpNs) >= context.settings().electionNs();
    }

    /** Takes account of what has been committed and synced by now. It allocates only if the members or the map have changed. */
    void advance(List<Progress> current) {
        long index = log.commitIndex();
        if (index > confirmableIndex) {
            if (current != followers
                    || member.placement() != placement
                    || context.sites().get() != sites) survey(current);
            if (levels == null) return;
            for (Domains level : levels) index = Math.min(index, syncedInTwo(level.numbers));
            if (index <= confirmableIndex) return;
            confirmableIndex = index;
        }
        keptUpNs = context.nowNs();
    }

    /** The highest index that is synced outside the domain which has the most. */
    private long syncedInTwo(int[] domains) {
        int leading = UNKNOWN;
        long most = 0;
        long mostElsewhere = 0;
        for (int place = 0; place < domains.length; place++) {
            if (domains[place] == UNKNOWN) continue;
            long synced = syncedIndex(place);
            if (domains[place] != leading) mostElsewhere = Math.max(mostElsewhere, Math.min(synced, most));
            if (synced > most) {
                most = synced;
                leading = domains[place];
            }
        }
        return mostElsewhere;
    }

    private long syncedIndex(int place) {
        return place == 0 ? log.durableIndex() : followers.get(place - 1).matchIndex();
    }

    private void survey(List<Progress> current) {
        followers = current;
        placement = member.placement();
        sites = context.sites().get();
        levels = null;
        if (placement == null || placement.nodes().isEmpty()) return;
        List<String> first = sites.apply(placement.nodes().getFirst());
        if (first == null) return;
        List<Integer> members = Stream.concat(
                        Stream.of(context.node()),
                        current.stream().map(follower -> follower.to().node()))
                .toList();
        List<Domains> found = new ArrayList<>();
        for (int level = 0; level < first.size(); level++) {
            List<@Nullable String> placed = names(placement.nodes(), level);
            if (placed.contains(null)) return;
            if (!GroupPlacement.isSpread(placed)) continue;
            Domains next = Domains.of(names(members, level));
            if (found.stream().noneMatch(other -> Arrays.equals(other.numbers, next.numbers))) found.add(next);
        }
        levels = found.toArray(Domains[]::new);
    }

    private List<@Nullable String> names(List<Integer> nodes, int level) {
        List<@Nullable String> names = new ArrayList<>();
        for (int node : nodes) {
            List<String> site = Objects.requireNonNull(sites).apply(node);
            names.add(site == null ? null : site.get(level));
        }
        return names;
    }

    /** What it waits for, given that it is stuck. */
    String problem() {
        for (Domains level : levels == null ? new Domains[0] : levels) {
            if (syncedInTwo(level.numbers) > confirmableIndex) continue;
            for (int place = 0; place < level.numbers.length; place++) {
                if (level.numbers[place] != UNKNOWN && syncedIndex(place) > confirmableIndex)
                    return "it confirms nothing until a member outside " + level.names.get(place) + " has caught up";
            }
        }
        return "it confirms nothing until its node's map says where the members are";
    }
}

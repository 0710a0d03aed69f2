package io.driftwood.directory.coordinator;

import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.NodeSelector;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Site;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says whether nodes may stop. Each answer is why not, or empty. It waits until every node has reported since the question came, or
 * is absent, since a node that was stopped a moment ago still looks well.
 */
public final class StopChecks {
    private static final int MAX_WAITING = 4096;
    private static final int MAX_ANSWERS_PER_TICK = 64;
    private static final int MAX_GROUPS_NAMED = 8;

    /** A report that comes so soon after a question may have been on its way from a node that had already died. */
    private static final long REPORT_TRANSIT_NS = 20_000_000;

    private record Question(long askedNs, Runnable answer) {}

    private final DirectoryState state;
    private final NodeLiveness liveness;
    private final LongSupplier clockNs;
    private final ArrayDeque<Question> waiting = new ArrayDeque<>();

    StopChecks(DirectoryState state, NodeLiveness liveness, LongSupplier clockNs) {
        this.state = state;
        this.liveness = liveness;
        this.clockNs = clockNs;
    }

    /** Whether every group would go on serving if all these nodes stopped now. Anyone may ask, so it gets half of the queue. */
    public void askIfSafe(NodeSelector selector, Consumer<String> answer) {
        if (waiting.size() < MAX_WAITING / 2) enqueue(() -> answer.accept(whyUnsafe(selector)));
    }

    /** R9. The node will stop in any case. This says whether its groups have yet dropped the members that its restart would wait for. */
    public void announceStop(int node, long incarnation, Consumer<String> answer) {
        liveness.noteStopping(node, incarnation);
        if (waiting.size() < MAX_WAITING)
            enqueue(() -> answer.accept(name(
                    group -> group.isOn(node) && hasYetToDrop(group), "An absent member has yet to be dropped from ")));
    }

    private void enqueue(Runnable answer) {
        waiting.add(new Question(clockNs.getAsLong(), answer));
    }

    void tick() {
        if (waiting.isEmpty()) return;
        long stalestNs = state.map().nodes().stream()
                .filter(node -> !liveness.isAbsent(node.id()))
                .mapToLong(node -> liveness.report(node.id()) == null ? Long.MAX_VALUE : liveness.silentNs(node.id()))
                .max()
                .orElse(0);
        for (int left = MAX_ANSWERS_PER_TICK; left > 0 && !waiting.isEmpty(); left--) {
            if (clockNs.getAsLong() - waiting.element().askedNs - REPORT_TRANSIT_NS <= stalestNs) return;
            waiting.remove().answer.run();
        }
    }

    private String whyUnsafe(NodeSelector selector) {
        List<Integer> stopping = selector.in(state.map());
        if (stopping.isEmpty()) return selector.whyEmpty();
        return name(
                group -> !outlives(group, stopping),
                "Without " + selector + ", too few members would be in service in ");
    }

    private boolean outlives(ShardEntry group, List<Integer> stopping) {
        MemberReport leader = liveness.leader(group);
        if (leader == null) return stopping.stream().noneMatch(node -> group.isOn(node) && !liveness.isAbsent(node));
        List<Integer> voters = leader.status().voters();
        // A move that is under way may end at any moment, so the voters that it will leave must do too.
        List<Integer> placed = IntStream.of(group.nodes())
                .filter(node -> !group.suspends(node))
                .boxed()
                .toList();
        return keepsMajority(group, voters, stopping)
                && keepsMajority(group, placed, stopping)
                && keepsTwoDomains(group, leader.status().members(), stopping);
    }

    /** R13. In a move, a majority of the voters may be in one domain, where it can confirm nothing. */
    private boolean keepsTwoDomains(ShardEntry group, List<Integer> members, List<Integer> stopping) {
        if (members.stream().noneMatch(stopping::contains)) return true;
        List<Integer> placed = IntStream.of(group.nodes()).boxed().toList();
        List<Integer> serving = serving(group, members, stopping);
        return Stream.of(Site.Level.values())
                .filter(level -> GroupPlacement.isSpread(domains(placed, level)))
                .allMatch(level -> Set.copyOf(domains(serving, level)).size() >= 2);
    }

    private List<String> domains(List<Integer> nodes, Site.Level level) {
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(state.map().node(node)))
                .map(node -> node.site().domain(level))
                .toList();
    }

    private boolean keepsMajority(ShardEntry group, List<Integer> voters, List<Integer> stopping) {
        if (voters.stream().noneMatch(stopping::contains)) return true;
        return hearEachOther(serving(group, voters, stopping), voters.size() / 2 + 1);
    }

    private List<Integer> serving(ShardEntry group, List<Integer> members, List<Integer> stopping) {
        return liveness.members(group.id()).stream()
                .filter(member -> member.status().caughtUp())
                .map(MemberReport::node)
                .filter(node -> members.contains(node) && !stopping.contains(node))
                .filter(node -> liveness.stateOf(node) == Liveness.UP && !liveness.isStopping(node))
                .toList();
    }

    /** Whether so many of the nodes all do. One that hears the rest is not enough: its log may be too short to be elected. */
    private boolean hearEachOther(List<Integer> nodes, int count) {
        if (count == 0) return true;
        if (nodes.size() < count) return false;
        List<Integer> rest = nodes.subList(1, nodes.size());
        List<Integer> reached = rest.stream()
                .filter(node -> !liveness.isLinkInDoubt(nodes.getFirst(), node))
                .toList();
        return hearEachOther(reached, count - 1) || hearEachOther(rest, count);
    }

    private boolean hasYetToDrop(ShardEntry group) {
        MemberReport leader = liveness.leader(group);
        // The stopping node may be between handing the lead over and its successor's first report.
        List<Integer> members = leader == null
                ? IntStream.of(group.nodes()).boxed().toList()
                : leader.status().members();
        long present = members.stream().filter(node -> !liveness.isAbsent(node)).count();
        return present >= 2 && members.stream().anyMatch(group::suspends);
    }

    private String name(Predicate<ShardEntry> which, String opening) {
        List<ShardEntry> groups =
                state.map().groups().filter(ShardEntry::open).filter(which).toList();
        if (groups.isEmpty()) return "";
        String more = groups.size() > MAX_GROUPS_NAMED ? " and " + (groups.size() - MAX_GROUPS_NAMED) + " more." : ".";
        return groups.stream()
                .limit(MAX_GROUPS_NAMED)
                .map(group -> StatusFormat.group(group.id()))
                .collect(Collectors.joining(", ", opening, more));
    }
}

package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Fork;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the reports of a group with no leader say must happen (R4). The argument for each rule is in
 * journal/restart-safety.md.
 *
 * @param best the latest log that has been found
 * @param needed the nodes that must all take part in a full-restart recovery
 * @param missing those of them that have not reported
 * @param obstacle why there can be no full-restart recovery even with all of them, or empty
 * @param forced an operator has raised the epoch above that of the best log
 */
record RecoveryDecision(
        RecoveryReport best, SortedSet<Integer> needed, List<Integer> missing, String obstacle, boolean forced) {
    static RecoveryDecision of(Map<Integer, RecoveryReport> reports, int epoch, @Nullable GroupPlacement placement) {
        RecoveryReport best = Collections.max(
                reports.values(), RecoveryReport.BY_LOG.thenComparing(RecoveryReport::node, Comparator.reverseOrder()));
        boolean forced = best.configuration().epoch() < epoch;
        SortedSet<Integer> needed = new TreeSet<>(List.of(best.node()));
        String obstacle;
        LogPosition committed = committed(reports);
        if (committed.isAfter(best.end()) && committed.configuration().epoch() >= epoch) {
            needed.addAll(Configuration.nodes(committed.configuration().members()));
            obstacle = "entry " + committed.index() + " was committed, and no member that has answered has it."
                    + " Unless a disk that has it comes back, only an operator can make it go on";
        } else if (!forced) {
            obstacle = ordinaryObstacle(reports, best, needed);
        } else if (placement == null || placement.epoch() != epoch) {
            obstacle = "waiting to hear where epoch " + epoch + " is placed";
        } else {
            needed.addAll(placement.nodes());
            obstacle = forcedObstacle(reports, best, placement);
        }
        List<Integer> missing =
                needed.stream().filter(node -> !reports.containsKey(node)).toList();
        return new RecoveryDecision(best, needed, missing, obstacle, forced);
    }

    private static LogPosition committed(Map<Integer, RecoveryReport> reports) {
        return reports.values().stream()
                .map(RecoveryReport::committed)
                .max(LogPosition.ORDER)
                .orElseThrow();
    }

    private static String forcedObstacle(
            Map<Integer, RecoveryReport> reports, RecoveryReport best, GroupPlacement placement) {
        List<RecoveryReport> placed = placement.nodes().stream()
                .filter(reports::containsKey)
                .map(reports::get)
                .toList();
        // Starting empty takes the very disks that the operator's command named, so it can't happen twice.
        boolean mayStart = !best.isEmpty() || placed.stream().allMatch(report -> report.isKeptFor(placement.epoch()));
        if (!mayStart || placement.nodes().size() < 2) return "no member has any of its data";
        // An order stays in the map, but is good only once. A lost disk may have had the epoch's log, and forgets that
        // too. So only one that has been kept since the order was given is taken at its word that it has not.
        List<Integer> lost = placed.stream()
                .filter(report -> !report.isWhole() && !report.isKeptFor(placement.epoch()))
                .map(RecoveryReport::node)
                .toList();
        return lost.isEmpty() ? "" : askingForOperator(lost);
    }

    /** Adds the nodes that an ordinary full-restart recovery needs, and says what else stands in its way. */
    private static String ordinaryObstacle(
            Map<Integer, RecoveryReport> reports, RecoveryReport best, SortedSet<Integer> needed) {
        if (best.isEmpty()) return "no member that has answered has any of its data";
        needed.addAll(best.possibleMembers());
        for (int node : best.possibleMembers()) {
            RecoveryReport report = reports.get(node);
            if (report == null || !report.isEmpty()) continue;
            GroupPlacement placement = report.placement();
            if (placement == null) return "node " + node + " has no data, and has not heard where the group is placed";
            // It may have left the group long ago, and then lost its tombstone with its disk.
            needed.addAll(placement.nodes());
        }
        LostCopies lost = lostCopies(reports, best);
        if (lost.areMajority())
            return "nodes " + lost.nodes() + " " + FullRestartRecovery.LOST_ITS_DATA
                    + ", so only an operator can make it go on";
        // A copy that is known to be old is itself the old disk that is allowed for.
        if (lost.nodes().stream().map(reports::get).allMatch(RecoveryReport::isOldCopy)) return "";
        boolean isVouchedFor = lost.nodes().stream().map(reports::get).anyMatch(RecoveryReport::vouchedFor);
        return lost.areMajorityWithAnOldDisk() && !isVouchedFor ? askingForOperator(lost.nodes()) : "";
    }

    private static String askingForOperator(List<Integer> lost) {
        return "nodes " + lost + " " + FullRestartRecovery.NO_WHOLE_COPY
                + ", so the rest can't tell whether it went on without them."
                + " Start every node that has been in the cluster. If it still waits, only an operator can make it go"
                + " on: that loses nothing, unless a second disk is lost, or was put back from a copy";
    }

    private static LostCopies lostCopies(Map<Integer, RecoveryReport> reports, RecoveryReport best) {
        return LostCopies.of(reports, best, committed(reports).configuration());
    }

    /**
     * Nodes of which two synced the first committed entry that the best log lacks, if there is one. That entry may promote a
     * learner, but of four voters or more it takes three to commit it.
     */
    List<Integer> witnesses(Map<Integer, RecoveryReport> reports) {
        Configuration committed = committed(reports).configuration();
        SortedSet<Integer> nodes = new TreeSet<>();
        for (Configuration each : List.of(best.configuration(), committed)) {
            if (each.epoch() == best.configuration().epoch())
                nodes.addAll(Configuration.nodes(each.voters().size() > 2 ? each.voters() : each.members()));
        }
        nodes.removeIf(node -> reports.containsKey(node) && LostCopies.hasNeverCounted(reports.get(node), committed));
        return List.copyOf(nodes);
    }

    /** Whether some member could still win an ordinary election, so that no full-restart recovery is needed. */
    static boolean canElect(Map<Integer, RecoveryReport> reports) {
        for (RecoveryReport candidate : reports.values()) {
            if (candidate.isRecovering() || !candidate.configuration().voters().contains(candidate.from())) continue;
            int votes = 0;
            for (Identity voter : candidate.configuration().voters()) {
                RecoveryReport report = reports.get(voter.node());
                if (report != null
                        && report.from().equals(voter)
                        && RecoveryReport.BY_LOG.compare(report, candidate) <= 0) votes++;
            }
            if (votes >= candidate.configuration().majority()) return true;
        }
        return false;
    }

    /** The configuration that the group goes on with: the same nodes in the same parts, under the identities that reported. */
    Configuration configuration(Map<Integer, RecoveryReport> reports, int epoch, boolean hasMetOtherPast) {
        Configuration old = best.configuration();
        List<Integer> voters = forced ? List.copyOf(needed) : Configuration.nodes(old.voters());
        var recovery = Lineage.Recovery.after(best.end().index(), best.from());
        Configuration next = new Configuration(
                epoch,
                List.of(),
                List.of(),
                forced ? loss(reports) : old.loss(),
                old.lineage().after(recovery),
                forced
                        ? Stream.concat(old.forks().stream(), Stream.of(fork(reports, hasMetOtherPast)))
                                .toList()
                        : old.forks());
        for (int node : voters)
            next = next.withVoter(Objects.requireNonNull(reports.get(node)).from());
        for (int node : forced ? List.<Integer>of() : Configuration.nodes(old.learners()))
            next = next.withLearner(Objects.requireNonNull(reports.get(node)).from());
        return voters.contains(best.node()) ? next : next.withVoter(best.from());
    }

    private Fork fork(Map<Integer, RecoveryReport> reports, boolean hasMetOtherPast) {
        long absent = witnesses(reports).stream()
                .map(reports::get)
                .filter(report -> report == null || !report.isWhole() || report.endInDoubt())
                .count();
        boolean hadEveryWitness = !best.isEmpty()
                && !hasMetOtherPast
                && absent < 2
                && !committed(reports).isAfter(best.end());
        return new Fork(
                best.configuration().epoch(),
                best.end().term(),
                best.end().index(),
                best.configuration().lineage(),
                hadEveryWitness);
    }

    private String loss(Map<Integer, RecoveryReport> reports) {
        if (best.isEmpty()) return "It was started again empty: all that it held is lost.";
        List<Integer> lost = lostCopies(reports, best).nodes();
        List<Integer> gone = Configuration.nodes(best.configuration().voters()).stream()
                .filter(node -> !reports.containsKey(node) || lost.contains(node))
                .toList();
        String from = "It went on from entry " + best.end().index() + " of term "
                + best.end().term() + ", on node " + best.node() + ". ";
        LogPosition committed = committed(reports);
        if (committed.isAfter(best.end()))
            return from + "Later writes, up to entry " + committed.index()
                    + " at least, were acknowledged and are lost.";
        return gone.size() < best.configuration().majority()
                ? from + "Too few voters were gone to have acknowledged a later write, so unless a disk was old, none"
                        + " was lost."
                : from + "Any later writes, acknowledged by nodes " + gone + " alone, are lost.";
    }
}

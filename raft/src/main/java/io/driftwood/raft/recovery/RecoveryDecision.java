package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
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
            obstacle = "entry " + committed.index() + " was committed, and no member that has answered has it";
        } else if (!forced) {
            obstacle = ordinaryObstacle(reports, best, needed);
        } else if (placement == null || placement.epoch() != epoch) {
            obstacle = "waiting to hear where epoch " + epoch + " is placed";
        } else {
            needed.addAll(placement.nodes());
            // Starting empty takes the very processes that the operator's command named, so it can't happen twice.
            boolean mayStart = !best.isEmpty()
                    || placement.nodes().stream()
                            .map(reports::get)
                            .allMatch(report -> report == null || report.founder());
            obstacle = mayStart && placement.nodes().size() >= 2 ? "" : "no member has any of its data";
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

    /** Adds the nodes that an ordinary full-restart recovery needs, and says what else stands in its way. */
    private static String ordinaryObstacle(
            Map<Integer, RecoveryReport> reports, RecoveryReport best, SortedSet<Integer> needed) {
        if (best.isEmpty()) return "no member that has answered has any of its data";
        needed.addAll(best.possibleMembers());
        List<Integer> empty = new ArrayList<>();
        for (int node : best.possibleMembers()) {
            RecoveryReport report = reports.get(node);
            if (report == null || !report.isEmpty()) continue;
            GroupPlacement placement = report.placement();
            if (placement == null) return "node " + node + " has no data, and has not heard where the group is placed";
            // It may have left the group long ago, and then lost its tombstone with its disk.
            needed.addAll(placement.nodes());
            if (placement.founders().isEmpty()) empty.add(node);
        }
        // A forced recovery that was cut short leaves new voters that never had anything.
        boolean begun =
                best.committed().configuration().epoch() == best.configuration().epoch();
        // The latest configuration may be a deposed leader's, which drops one of the very two that went on without it.
        boolean mayHaveLost = isMajority(empty, best.configuration())
                || isMajority(empty, committed(reports).configuration());
        return mayHaveLost && begun
                ? "nodes " + empty + " have lost its data, so only an operator can make it go on"
                : "";
    }

    private static boolean isMajority(List<Integer> nodes, Configuration configuration) {
        return Configuration.nodes(configuration.voters()).stream()
                        .filter(nodes::contains)
                        .count()
                >= configuration.majority();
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
    Configuration configuration(Map<Integer, RecoveryReport> reports, int epoch) {
        Configuration old = best.configuration();
        List<Integer> voters = forced ? List.copyOf(needed) : Configuration.nodes(old.voters());
        Configuration next = new Configuration(epoch, List.of(), List.of(), forced ? loss(reports) : old.loss());
        for (int node : voters)
            next = next.withVoter(Objects.requireNonNull(reports.get(node)).from());
        for (int node : forced ? List.<Integer>of() : Configuration.nodes(old.learners()))
            next = next.withLearner(Objects.requireNonNull(reports.get(node)).from());
        return voters.contains(best.node()) ? next : next.withVoter(best.from());
    }

    private String loss(Map<Integer, RecoveryReport> reports) {
        if (best.isEmpty()) return "It was started again empty: all that it held is lost.";
        List<Integer> gone = Configuration.nodes(best.configuration().voters()).stream()
                .filter(node -> !reports.containsKey(node) || reports.get(node).isEmpty())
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

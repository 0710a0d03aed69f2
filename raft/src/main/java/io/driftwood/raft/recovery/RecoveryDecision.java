package io.driftwood.raft.recovery;

import static io.driftwood.wire.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.Excuse;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.Testimony;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the reports of a group with no leader say must happen (R4). The steps are in this package's description, and the
 * argument for each is in journal/restart-safety.md.
 *
 * @param best the latest log that has been found
 * @param needed the nodes that must all take part in a full-restart recovery
 * @param missing those of them that have not reported
 * @param obstacle why there can be no full-restart recovery even with all of them, or empty
 */
public record RecoveryDecision(
        RecoveryReport best, SortedSet<Integer> needed, List<Integer> missing, String obstacle, Outlook outlook) {

    /** @param epoch the highest that has been heard of */
    public static RecoveryDecision of(
            Map<Integer, RecoveryReport> reports, int epoch, @Nullable GroupPlacement placement) {
        return of(reports, Map.of(), epoch, placement);
    }

    /** The same, of members that are running, and so can testify (R10). */
    static RecoveryDecision of(
            Map<Integer, RecoveryReport> reports,
            Map<Integer, Testimony> testimonies,
            int epoch,
            @Nullable GroupPlacement placement) {
        RecoveryReport best = Collections.max(
                reports.values(), RecoveryReport.BY_LOG.thenComparing(RecoveryReport::node, Comparator.reverseOrder()));
        return new Inquiry(reports, best, epoch, placement).decide(testimonies);
    }

    boolean isReady() {
        return missing.isEmpty() && obstacle.isEmpty();
    }

    /** Whether some member could still win an ordinary election, so that no full-restart recovery is needed. */
    static boolean canElect(Map<Integer, RecoveryReport> reports, int epoch) {
        for (RecoveryReport candidate : reports.values()) {
            if (candidate.isRecovering()
                    || Terms.epoch(candidate.term()) < epoch
                    || !candidate.configuration().voters().contains(candidate.from())) continue;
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

    /** The configuration that the group goes on with. Call it only if the decision {@link #isReady}. */
    Configuration configuration(Map<Integer, RecoveryReport> reports, int epoch, @Nullable GroupPlacement placement) {
        Configuration next = new Inquiry(reports, best, epoch, placement).successor();
        check(next != null, "a recovery that is ready has voters enough");
        var recovery = Lineage.Recovery.after(best.end().index(), best.from());
        return requireNonNull(next).withLineage(best.configuration().lineage().after(recovery));
    }

    private record Inquiry(
            Map<Integer, RecoveryReport> reports,
            RecoveryReport best,
            int epoch,
            @Nullable GroupPlacement placement) {

        RecoveryDecision decide(Map<Integer, Testimony> testimonies) {
            SortedSet<Integer> needed = needed();
            List<Integer> silent =
                    needed.stream().filter(node -> !reports.containsKey(node)).toList();
            LostCopies lost = LostCopies.of(reports, best, committedConfiguration());
            String obstacle = obstacle(lost);
            if ((silent.isEmpty() && obstacle.isEmpty()) || canElect(reports, epoch))
                return new RecoveryDecision(best, needed, silent, obstacle, Outlook.NEEDS_NOTHING);
            List<Integer> proven =
                    new ProvenCopies(testimonies, lost.configurations()).among(reports.values(), best.end());
            String doubt = doubt(lost, proven);
            if (!doubt.isEmpty()) return new RecoveryDecision(best, needed, silent, obstacle, Outlook.mayLose(doubt));
            String unknown = unknownPlacement();
            if (!unknown.isEmpty()) return new RecoveryDecision(best, needed, silent, unknown, Outlook.NEEDS_NOTHING);
            if (successor() == null) return new RecoveryDecision(best, needed, silent, obstacle, Outlook.NEEDS_EPOCH);
            boolean isProved = obstacle.isEmpty() && suffice(proven, lost);
            if (!isProved && needed.stream().noneMatch(node -> excuses(node, silent)))
                return new RecoveryDecision(best, needed, silent, obstacle, Outlook.NEEDS_EXCUSE);
            needed.removeAll(silent);
            return new RecoveryDecision(best, needed, List.of(), "", Outlook.NEEDS_NOTHING);
        }

        /** R10. Whether nothing can have been committed without one of these, whatever has become of the other disks. */
        private boolean suffice(List<Integer> proven, LostCopies lost) {
            List<Integer> others = best.possibleMembers().stream()
                    .filter(node -> !proven.contains(node))
                    .toList();
            return !lost.with(others).areMajority();
        }

        /** The excuse counts only if its identity takes part, since the recovery then needs that identity's vote. */
        private boolean excuses(int node, List<Integer> silent) {
            RecoveryReport report = reports.get(node);
            Excuse excuse = report == null ? null : report.excuse();
            return excuse != null && excuse.gone().containsAll(silent);
        }

        private SortedSet<Integer> needed() {
            SortedSet<Integer> needed = new TreeSet<>(best.possibleMembers());
            needed.add(best.node());
            if (lacksCommitted())
                needed.addAll(Configuration.nodes(committed().configuration().members()));
            for (int node : best.possibleMembers()) {
                RecoveryReport report = reports.get(node);
                // It may have left the group long ago, and then lost its tombstone with its disk.
                GroupPlacement known = report != null && report.isEmpty() ? report.placement() : null;
                if (known != null) needed.addAll(known.nodes());
            }
            if (isOfOlderEpoch() && placement != null) {
                needed.addAll(placement.nodes());
                if (placement.heir() != 0) needed.add(placement.heir());
            }
            return needed;
        }

        /** Why the group can't go on by itself, even if every node answers; or empty. */
        private String obstacle(LostCopies lost) {
            if (lacksCommitted())
                return "entry " + committed().index() + " was committed, and no member that has answered has it."
                        + " Unless a disk that has it comes back, only an operator can make it go on";
            if (best.isEmpty()) return "no member that has answered has any of its data";
            if (best.hasOnlyFoundingState()) return "waiting to hear from a node whose log names the members";
            String unknown = unknownPlacement();
            if (!unknown.isEmpty()) return unknown;
            if (isOfOlderEpoch()) return "epoch " + epoch + " has yet to begin, and only an operator can make it go on";
            if (lost.areMajority())
                return "nodes " + lost.nodes() + " " + FullRestartRecovery.LOST_ITS_DATA
                        + ", so only an operator can make it go on";
            // A copy that is known to be old is itself the old disk that is allowed for.
            if (lost.nodes().stream().map(reports::get).allMatch(RecoveryReport::isOldCopy)) return "";
            if (!lost.areMajorityWithAnOldDisk()) return "";
            return "nodes " + lost.nodes() + " " + FullRestartRecovery.NO_WHOLE_COPY
                    + ", so the rest can't tell whether it went on without them."
                    + " Start every node that has been in the cluster. If it still waits, only an operator can make it"
                    + " go on";
        }

        private String unknownPlacement() {
            if (isOfOlderEpoch() && (placement == null || placement.epoch() != epoch))
                return "waiting to hear where epoch " + epoch + " is placed";
            for (int node : best.possibleMembers()) {
                RecoveryReport report = reports.get(node);
                if (report != null && report.isEmpty() && report.placement() == null)
                    return "node " + node + " has no data, and has not heard where the group is placed";
            }
            return "";
        }

        /** Why the best log may lack a committed entry, though no disk is old; or empty, if it is proved not to. */
        private String doubt(LostCopies lost, List<Integer> proven) {
            if (best.isEmpty()) return Outlook.NO_DATA.doubt();
            if (best.hasOnlyFoundingState())
                return "The nodes that are left have only the state that it was founded on.";
            if (lacksCommitted())
                return "Entry " + committed().index() + " was committed, and the best log that is left ends at entry "
                        + best.end().index() + ".";
            if (isOfOlderEpoch() && placement != null && placement.epoch() == epoch && !isHeirUntouched(placement))
                return "The logs that are left are of epoch " + best.end().epoch()
                        + ", and it may have gone on in epoch " + epoch + ".";
            List<Integer> doubted = best.possibleMembers().stream()
                    .filter(node -> !proven.contains(node))
                    .filter(node ->
                            reports.containsKey(node) && reports.get(node).endInDoubt())
                    .toList();
            List<Integer> absent = best.possibleMembers().stream()
                    .filter(node -> !reports.containsKey(node) || lost.nodes().contains(node) || doubted.contains(node))
                    .toList();
            if (!lost.with(absent).areMajority()) return "";
            return "Nodes " + absent + " may have confirmed writes after entry "
                    + best.end().index()
                    + ", where the best log that is left ends."
                    + (doubted.isEmpty()
                            ? ""
                            : " The last write to the disks of nodes " + doubted + " can't be read. If a power cut tore"
                                    + " it, it was never confirmed. If the files were damaged, it may have been.");
        }

        /**
         * The first entry of an epoch is committed only once its heir has it. So a whole log on the heir that ends in the
         * epoch before shows that the later one has committed nothing, and no other log can show that.
         */
        private boolean isHeirUntouched(GroupPlacement placed) {
            RecoveryReport heir = reports.get(placed.heir());
            return heir != null
                    && heir.isWhole()
                    && !heir.endInDoubt()
                    && heir.end().epoch() == epoch - 1;
        }

        /** The members to go on with, under the identities that have reported; or null if too few of them could vote. */
        @Nullable
        Configuration successor() {
            if (isOfOlderEpoch()) return placement == null ? null : firstOfEpoch(placement);
            // A node that is gone stays a member until the leader replaces it, since to drop it here would be a change
            // of voters on top of one that may not be committed.
            Configuration old = best.configuration();
            Configuration next = new Configuration(epoch, List.of(), List.of(), old.lineage());
            for (Identity voter : old.voters()) next = next.withVoter(latest(voter));
            for (Identity learner : old.learners()) next = next.withLearner(latest(learner));
            if (hasMajority(next)) return next.voters().contains(best.from()) ? next : next.withVoter(best.from());
            // One of two voters is gone. A third may take its part only if the gone one is sure to know of that third,
            // or it could come back and take itself for the last possible member.
            List<Integer> known = Configuration.nodes(committedConfiguration().members());
            for (int node : known) {
                RecoveryReport report = reports.get(node);
                if (report == null) continue;
                Configuration promoted = next.withVoter(report.from());
                if (hasMajority(promoted) && promoted.voters().contains(best.from())) return promoted;
            }
            return null;
        }

        /** It has two voters, of which the heir is one: see {@link #isHeirUntouched}. */
        private @Nullable Configuration firstOfEpoch(GroupPlacement placed) {
            List<Identity> members = Stream.concat(Stream.of(placed.heir(), best.node()), placed.nodes().stream())
                    .distinct()
                    .filter(reports::containsKey)
                    .map(node -> requireNonNull(reports.get(node)).from())
                    .toList();
            if (members.size() < 2) return null;
            return new Configuration(
                    epoch,
                    members.subList(0, 2),
                    members.subList(2, members.size()),
                    best.configuration().lineage());
        }

        private Identity latest(Identity member) {
            RecoveryReport report = reports.get(member.node());
            return report == null ? member : report.from();
        }

        private boolean hasMajority(Configuration next) {
            return next.voters().stream()
                            .filter(voter -> reports.containsKey(voter.node()))
                            .count()
                    >= next.majority();
        }

        private boolean isOfOlderEpoch() {
            return best.end().epoch() < epoch;
        }

        private boolean lacksCommitted() {
            return committed().isAfter(best.end());
        }

        private LogPosition committed() {
            return reports.values().stream()
                    .map(RecoveryReport::committed)
                    .max(LogPosition.ORDER)
                    .orElseThrow();
        }

        /** The members of an earlier epoch can commit nothing in a later one, so they no longer count. */
        private Configuration committedConfiguration() {
            LogPosition committed = committed();
            return committed.epoch() < best.end().epoch() ? best.configuration() : committed.configuration();
        }
    }
}
